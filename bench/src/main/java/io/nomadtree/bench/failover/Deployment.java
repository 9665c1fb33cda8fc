package io.nomadtree.bench.failover;

/** A cluster, and the nodes that a drill takes from it. Each has its own saturated rate. */
enum Deployment {
  THREE_NODES(3, 0, 0, 96),
  TWO_OF_THREE_NODES(3, 0, 1, 96),
  TWO_OF_THREE_REGIONS(3, 30, 1, 256),
  THREE_DISTANT_REGIONS(3, 80, 0, 512),

  /** Without a majority a closed loop stalls, so all twelve nodes run while it is measured. */
  TEN_OF_TWELVE_NODES(12, 0, 2, 192);

  final int nodeCount;
  final int roundTripMillis;
  final int lostNodeCount;
  final int saturatingSyncCount;

  Deployment(int nodeCount, int roundTripMillis, int lostNodeCount, int saturatingSyncCount) {
    this.nodeCount = nodeCount;
    this.roundTripMillis = roundTripMillis;
    this.lostNodeCount = lostNodeCount;
    this.saturatingSyncCount = saturatingSyncCount;
  }

  int getShardCount() {
    return Math.max(6, nodeCount);
  }
}
