package io.nomadtree.server.download;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.server.proto.ChangePosition;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.EncodedVersion;
import io.nomadtree.server.tree.FieldVersion;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NetChanges;
import io.nomadtree.server.tree.TreeReader;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Runs a {@code FIELDS} task: one page of a busy partition's {@link NetChanges}, in cell order. */
final class FieldScanner {
  /** A patch can repeat fields of its page, up to the page's size divided by this. */
  private static final int REPEATED_BYTES_DIVISOR = 8;

  private final TreeReader reader;
  private final NetChanges summary;
  private final ScanTask task;
  private final ChangePosition position;
  private final long since;
  private final long to;
  private final KeptNodes kept;
  private final boolean hasHeaderChanges;
  private final boolean keepsAll;

  /** {@code summary} covers the changes from the task's position up to {@code to}. */
  FieldScanner(TreeReader reader, NetChanges summary, ScanTask task, long to) {
    this.reader = reader;
    this.summary = summary;
    this.task = task;
    this.to = to;
    position = task.getChangePosition();
    since = position.getSince();
    kept = new KeptNodes(reader, task.node(), task.scope(), since, to);
    hasHeaderChanges = summary.hasHeaderChanges(since, to);
    keepsAll =
        !hasHeaderChanges && task.scope().carriesWholeSubtree() && reader.isOnlyTop(task.node());
    if (keepsAll) {
      kept.keepWholePartition();
    }
  }

  /** Adds the page to {@code output}, and returns its last cell, or null if no page follows. */
  @Nullable Cell readPage(StepOutput output) {
    LongPredicate isNeeded = timestamp -> timestamp > since;
    NetChanges.Listing listing =
        summary.copyFields(
            isNeeded,
            getPreviousCell(),
            null,
            output.getMaxBytes(),
            keepsAll ? to : 0,
            output.getChanges());
    output.addWork(Math.min(summary.getFieldCount(), output.getMaxBytes()));
    listing.changes().forEach(change -> addChange(change, isNeeded, output));
    addNextTask(listing.lastCell(), output);
    return listing.lastCell();
  }

  /**
   * Adds to {@code output} what a device needs after {@code page}, which covers a part of the
   * task's range of timestamps. Returns false, and adds nothing, if the page is not usable or saves
   * little.
   */
  boolean readPatch(FieldPage page, StepOutput output) {
    // Otherwise the page can have been computed for another set of kept nodes.
    if (page.since() == since ? summary.hasHeaderChanges(page.to(), to) : hasHeaderChanges) {
      return false;
    }
    LongPredicate isNeeded =
        timestamp -> timestamp > page.to() || (timestamp > since && timestamp <= page.since());
    List<NetChanges.FieldChange> changes =
        summary.listFields(isNeeded, getPreviousCell(), page.lastCell(), page.rawByteCount());
    if (countBytes(changes, 0) >= page.rawByteCount()
        || countBytes(changes, page.to()) > page.rawByteCount() / REPEATED_BYTES_DIVISOR) {
      return false;
    }
    changes.forEach(change -> addChange(change, isNeeded, output));
    addNextTask(page.lastCell(), output);
    return true;
  }

  private @Nullable Cell getPreviousCell() {
    return position.getNode().isEmpty()
        ? null
        : new Cell(NodeId.of(position.getNode()), position.getField());
  }

  private static long countBytes(List<NetChanges.FieldChange> changes, long afterTimestamp) {
    long byteCount = 0;
    for (NetChanges.FieldChange change : changes) {
      byteCount += change.timestamp() > afterTimestamp ? change.update().length : 0;
    }
    return byteCount;
  }

  private void addNextTask(@Nullable Cell lastCell, StepOutput output) {
    if (lastCell != null) {
      ChangePosition.Builder next =
          position.toBuilder().setNode(lastCell.node().toBytes()).setField(lastCell.name());
      output.addTask(task.continueAs(ScanTask.Kind.FIELDS, next.build().toByteString()));
    }
  }

  private void addChange(NetChanges.FieldChange change, LongPredicate isNeeded, StepOutput output) {
    NodeId node = change.cell().node();
    if (change.timestamp() <= to) {
      // Without header changes the node is where it was when it changed, which saves its lookup.
      Header header = change.header();
      Scope scope =
          header == null || hasHeaderChanges || node.equals(task.node()) || node.isRoot()
              ? kept.getScope(node)
              : kept.getChildScope(header.parent(), header.name());
      if (scope != null && scope.carriesFields()) {
        output.getChanges().addContent(change.update(), 0, change.update().length);
      }
      return;
    }
    reader.forEachVersion(
        change.cell(),
        to,
        1,
        0,
        bytes -> {
          if (isNeeded.test(FieldVersion.readTimestamp(bytes)) && kept.carriesFields(node)) {
            NetChanges.writeUpdate(
                output.getChanges(), change.cell(), new EncodedVersion(bytes).getValue());
          }
        });
  }
}
