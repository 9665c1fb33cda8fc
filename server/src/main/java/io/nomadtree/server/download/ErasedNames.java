package io.nomadtree.server.download;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.ScanRequest;
import io.nomadtree.server.tree.Edge;
import io.nomadtree.server.tree.TreeReader;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/**
 * A delta resolves the names of a device's previous scope at the device's watermark. An erasure
 * replaces names in that history, so a delta that misses a name could leave the erased subtree on
 * the device. A page of a snapshot read continues after a name, so it could skip or repeat a
 * renamed node. Thread-safe.
 *
 * @param timestampFinder returns the timestamp of the last erasure that can have replaced the name
 *     of an edge in the partition with the given placement key, or 0
 * @param rewriteFinder returns a timestamp after which none of those erasures renames an edge
 */
public record ErasedNames(LongUnaryOperator timestampFinder, LongUnaryOperator rewriteFinder) {
  /** Returns whether {@code task} resolves a name at {@code from} that an erasure can have had. */
  boolean canAffect(ScanTask task, long from) {
    return from != 0
        && !listPreviousNames(task).isEmpty()
        && timestampFinder.applyAsLong(task.node().placementKey()) > from;
  }

  /**
   * Throws {@code HISTORY_PRUNED} unless the result that {@code task} has just yielded is valid.
   */
  void checkResult(ScanTask task, TreeReader reader, long from) {
    if (!canAffect(task, from)) {
      return;
    }
    for (String name : listPreviousNames(task)) {
      if (reader.getEdges().find(task.node(), name, from, from).stream()
          .noneMatch(Edge::isPresent)) {
        throw new NomadtreeException(
            ErrorCode.HISTORY_PRUNED,
            "an erasure can have removed a name in the subscriptions from the history");
      }
    }
  }

  /** Call it after the step of a snapshot read, because a rewrite can begin at any time. */
  void checkPosition(ScanTask task, ScanRequest request) {
    long placementKey = task.node().placementKey();
    if (request.getReadStartedAt() != 0
        && task.position() != null
        && timestampFinder.applyAsLong(placementKey) > request.getTo()
        && rewriteFinder.applyAsLong(placementKey) >= request.getReadStartedAt()) {
      throw new NomadtreeException(
          ErrorCode.HISTORY_PRUNED,
          "an erasure can have changed the order of this snapshot's nodes since its first page; start the read again");
    }
  }

  private static Set<String> listPreviousNames(ScanTask task) {
    if (task.kind() == ScanTask.Kind.EDGE_CHECK) {
      return Set.of(Objects.requireNonNull(task.position()).toStringUtf8());
    }
    return task.previous() == null ? Set.of() : task.previous().namedChildren().keySet();
  }
}
