package io.nomadtree.server.validation;

import io.nomadtree.core.FieldRules;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.shard.CommutingRuns;
import io.nomadtree.server.shard.WriterSummaryQuery;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.FieldVersion;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Finds the possible successors among the writers of a field. A busy counter has more versions
 * since a restore than a commit can load, so its shard summarizes them, and {@link CommutingRuns}
 * keeps the summary for the next addition.
 */
record StampedFieldWriters(TreeFacts tree, Chain chain, CommutingRuns runs) {
  /** A shorter history is read again. */
  private static final int MIN_SUMMARIZED_VERSION_COUNT = 8;

  /** The shard summarizes the older ones. This many arrive in the second page of a field. */
  private static final int MAX_LOADED_VERSION_COUNT = 16;

  /**
   * Returns writers of {@code cell} that do not commute with {@code kind}. If one above {@code
   * since} is a successor of the current work, so is one of the result.
   *
   * @throws Failure if a version above {@code since} can have been pruned
   */
  List<Writer> listConflicting(Cell cell, OperationKind kind, long since) {
    if (!FieldRules.isRelative(kind)) {
      long homeKey = Objects.requireNonNull(chain.getRecoveredWork()).stamp().getHomeKey();
      return listWriters(cell, since, OperationKind.OPERATION_KIND_UNSPECIFIED, homeKey);
    }
    CommutingRuns.Key key = new CommutingRuns.Key(since, cell, kind);
    CommutingRuns.Summary known =
        Objects.requireNonNullElse(
            runs.findSummary(key), new CommutingRuns.Summary(since, List.of()));
    List<Writer> writers = new ArrayList<>(known.otherWriters());
    List<Writer> recent = listWriters(cell, known.through(), kind, WriterSummaryQuery.ALL_STORES);
    recent.stream()
        .filter(writer -> writer.kind() != kind && writer.stamp() != null)
        .forEach(writers::add);

    // Writes of another kind have a conflicting lock, so none can still commit below a stored
    // version.
    long chunkTimestamp = chain.getLink(0).timestamp;
    recent.removeIf(writer -> writer.timestamp() >= chunkTimestamp);
    if (recent.size() >= MIN_SUMMARIZED_VERSION_COUNT) {
      runs.putSummary(
          key,
          new CommutingRuns.Summary(
              recent.getFirst().timestamp(),
              writers.stream().filter(writer -> writer.timestamp() < chunkTimestamp).toList()));
    }
    return writers;
  }

  /**
   * Returns the newest writers above {@code since}, newest first, and then the answer to a {@link
   * WriterSummaryQuery} for the others.
   */
  private List<Writer> listWriters(Cell cell, long since, OperationKind omittedKind, long homeKey) {
    long chunkTimestamp = chain.getLink(0).timestamp;
    List<Writer> writers = new ArrayList<>();
    int storedCount = 0;
    FieldVersion version = tree.findVersion(cell, 0);
    while (version != null && version.writer().timestamp() > since) {
      Writer writer = version.writer();
      writers.add(writer);
      checkRetained(writer, cell);
      if (writer.timestamp() < chunkTimestamp && ++storedCount == MAX_LOADED_VERSION_COUNT) {
        List<Writer> older =
            tree.summarizeWriters(
                new WriterSummaryQuery(cell, since, writer.timestamp(), omittedKind, homeKey));
        older.forEach(each -> checkRetained(each, cell));
        writers.addAll(older);
        break;
      }
      version = tree.findVersion(cell, writers.size());
    }
    return writers;
  }

  private void checkRetained(Writer writer, Cell cell) {
    if (writer.timestamp() <= tree.getHorizon() && writer.kind() != OperationKind.INSERT) {
      throw Failure.createPrunedSuccessorConflict(cell.node());
    }
  }
}
