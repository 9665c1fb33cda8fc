package io.nomadtree.server.download;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.tree.Edge;
import io.nomadtree.server.tree.TreeReader;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/**
 * A delta resolves the names of a device's previous scope at the device's watermark. An erasure
 * replaces names in that history, so a delta that misses a name could leave the erased subtree on
 * the device. Thread-safe.
 *
 * @param timestampFinder returns the timestamp of the last erasure that can have replaced the name
 *     of an edge in the partition with the given placement key, or 0
 */
public record ErasedNames(LongUnaryOperator timestampFinder) {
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

  private static Set<String> listPreviousNames(ScanTask task) {
    if (task.kind() == ScanTask.Kind.EDGE_CHECK) {
      return Set.of(Objects.requireNonNull(task.position()).toStringUtf8());
    }
    return task.previous() == null ? Set.of() : task.previous().namedChildren().keySet();
  }
}
