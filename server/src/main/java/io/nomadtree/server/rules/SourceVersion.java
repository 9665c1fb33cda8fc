package io.nomadtree.server.rules;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.rules.RuleTree;
import io.nomadtree.server.proto.SourceHistory;
import io.nomadtree.server.proto.SourceInterval;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The states of one source field over time, as a linked list from the newest. Immutable. */
record SourceVersion(
    long firstTimestamp,
    long lastTimestamp,
    RuleTree.Source source,
    @Nullable SourceVersion older) {
  static SourceVersion decode(SourceHistory history) {
    SourceVersion newest = null;
    for (SourceInterval interval : history.getIntervalsList().reversed()) {
      RuleTree.Position position =
          interval.getParent().isEmpty()
              ? null
              : new RuleTree.Position(NodeId.of(interval.getParent()), interval.getName());
      newest =
          new SourceVersion(
              interval.getFirstTimestamp(),
              interval.getLastTimestamp(),
              new RuleTree.Source(position, interval.getValue()),
              newest);
    }
    return Objects.requireNonNull(newest);
  }

  /** Returns null if no version covers {@code timestamp}, which must be final. */
  RuleTree.@Nullable Source findAt(long timestamp) {
    for (SourceVersion version = this; version != null; version = version.older) {
      if (version.firstTimestamp <= timestamp && timestamp <= version.lastTimestamp) {
        return version.source;
      }
    }
    return null;
  }
}
