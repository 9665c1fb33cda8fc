package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.inspection.NodePositions;
import io.nomadtree.server.tree.Header;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The locations that the events of one page share: each node's last one, from the time at which its
 * path last changed. Not thread-safe.
 */
final class StableLocations {
  private record Entry(@Nullable Location location, long sinceTimestamp) {}

  private record Step(NodeId node, Header header) {}

  /** Of a node that has ended, or does not exist. */
  private static final Entry UNSTABLE = new Entry(null, Long.MAX_VALUE);

  private final NodePositions positions;
  private final long lastTimestamp;
  private final List<String> subtree;
  private final Map<NodeId, Entry> entries = new HashMap<>();

  /** {@code positions} is loaded up to {@code lastTimestamp}. */
  StableLocations(NodePositions positions, long lastTimestamp, List<String> subtree) {
    this.positions = positions;
    this.lastTimestamp = lastTimestamp;
    this.subtree = subtree;
    entries.put(NodeId.ROOT, new Entry(Location.ofRoot(subtree), 0));
  }

  NodePositions getPositions() {
    return positions;
  }

  List<String> getSubtree() {
    return subtree;
  }

  /** Returns null unless {@code node} is live, and keeps its path from {@code timestamp} on. */
  @Nullable Location findLocation(NodeId node, long timestamp) {
    Entry entry = entries.get(node);
    if (entry == null) {
      entry = addEntries(node);
    }
    return entry.sinceTimestamp <= timestamp ? entry.location : null;
  }

  private Entry addEntries(NodeId node) {
    List<Step> steps = new ArrayList<>(2);
    NodeId current = node;
    Entry entry;
    while ((entry = entries.get(current)) == null) {
      // This also ends a cycle, which half of a lost move can leave.
      entries.put(current, UNSTABLE);
      Header header = positions.findHeader(current, lastTimestamp);
      if (header != null && !header.isTombstone() && !isEndedByRecreation(header)) {
        steps.add(new Step(current, header));
        current = header.parent();
      }
    }
    for (Step step : steps.reversed()) {
      if (entry.location != null) {
        entry =
            new Entry(
                entry.location.createChild(step.node, step.header.name(), subtree),
                Math.max(entry.sinceTimestamp, step.header.writer().timestamp()));
      }
      entries.put(step.node, entry);
    }
    return entry;
  }

  private boolean isEndedByRecreation(Header header) {
    return header.parent().isEnsured()
        && positions.getHistory(header.parent()).findCreationAfter(header.writer()) != null;
  }
}
