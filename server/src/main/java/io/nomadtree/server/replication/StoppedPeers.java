package io.nomadtree.server.replication;

import java.util.HashMap;
import java.util.Map;

/**
 * The members that have just begun a clean stop, which their request for vouchers shows. Only the
 * group's availability depends on it. Owned by the group's scheduler.
 */
final class StoppedPeers {
  /** The nodes of a planned full stop get their signals within this time. */
  private static final long RECENT_STOP_MILLIS = 60_000;

  private record Stop(long runNumber, long millis) {}

  private final ReplicaContext context;
  private final Map<Integer, Stop> stopsByNodeId = new HashMap<>();

  StoppedPeers(ReplicaContext context) {
    this.context = context;
  }

  void recordStop(int nodeId) {
    stopsByNodeId.put(
        nodeId, new Stop(context.stamps().getPeerRunNumber(nodeId), context.getMonotonicMillis()));
  }

  /** Returns false once the node has started again. */
  boolean hasStoppedRecently(int nodeId) {
    Stop stop = stopsByNodeId.get(nodeId);
    return stop != null
        && stop.runNumber == context.stamps().getPeerRunNumber(nodeId)
        && context.getMonotonicMillis() - stop.millis < RECENT_STOP_MILLIS;
  }
}
