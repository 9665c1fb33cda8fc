package io.nomadtree.server.shard;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.ReferenceWrite;
import io.nomadtree.server.proto.SinceQuery;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.tree.TreeReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the references to several targets that a {@link ListSelection} asks for. Besides the
 * selected marks, it holds at most twice the selection's count.
 */
final class ReferenceSelector {
  private static final Comparator<StoredWriter> ORDER =
      Comparator.comparingLong(StoredWriter::getTimestamp)
          .thenComparingInt(StoredWriter::getOperationIndex);

  private final TreeReader reader;
  private final long since;
  private final ListSelection selection;
  private final IntConsumer byteCounter;
  private final List<ReferenceWrite> references = new ArrayList<>(0);
  private int markCount;
  private @Nullable StoredWriter newestOmitted;

  /** {@code byteCounter} gets each change of the collected size, and throws past a limit. */
  ReferenceSelector(TreeReader reader, SinceQuery query, IntConsumer byteCounter) {
    this.reader = reader;
    this.byteCounter = byteCounter;
    since = query.getSince();
    selection = ListSelection.decode(query);
  }

  void addTarget(NodeId target) {
    if (selection.referenceCount() == 0) {
      return;
    }
    for (Iterator<ReferenceWrite> stored = reader.iterateReferences(target, since);
        stored.hasNext(); ) {
      ReferenceWrite reference = stored.next();
      boolean isMark = isSelectedMark(reference);
      if (isMark || !isOmitted(reference)) {
        byteCounter.accept(reference.getSerializedSize());
        references.add(reference);
        markCount += isMark ? 1 : 0;
        if (references.size() - markCount > 2L * selection.referenceCount()) {
          omitOldest();
        }
      } else if (reference.getWriter().getTimestamp() <= selection.marksSince()) {
        return;
      }
    }
  }

  /** Returns them in the order of the targets, and for each from the newest. */
  List<ReferenceWrite> getReferences() {
    return references;
  }

  /** Every reference after the result has been collected. */
  Optional<StoredWriter> getNewestOmitted() {
    return Optional.ofNullable(newestOmitted);
  }

  private void omitOldest() {
    newestOmitted =
        references.stream()
            .filter(reference -> !isSelectedMark(reference))
            .map(ReferenceWrite::getWriter)
            .sorted(ORDER.reversed())
            .skip(selection.referenceCount())
            .findFirst()
            .orElseThrow();
    int previousBytes = countBytes();
    references.removeIf(reference -> isOmitted(reference) && !isSelectedMark(reference));
    byteCounter.accept(countBytes() - previousBytes);
  }

  private int countBytes() {
    return references.stream().mapToInt(ReferenceWrite::getSerializedSize).sum();
  }

  private boolean isOmitted(ReferenceWrite reference) {
    return newestOmitted != null && ORDER.compare(reference.getWriter(), newestOmitted) <= 0;
  }

  /** It also accepts a node's own reference to itself. */
  private boolean isSelectedMark(ReferenceWrite reference) {
    return reference.getWriter().getTimestamp() > selection.marksSince()
        && (reference.getIsNameLookup()
            || reference.getSourcesList().contains(reference.getTarget()));
  }
}
