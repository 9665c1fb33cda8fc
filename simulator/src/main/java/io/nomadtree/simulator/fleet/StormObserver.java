package io.nomadtree.simulator.fleet;

import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.simulator.report.SyncTiming;
import java.io.IOException;

/** Lets a benchmark measure the nodes during a storm. */
public interface StormObserver {
  StormObserver NONE = new StormObserver() {};

  /** Runs before the first arrival is scheduled. */
  default void onStormStart(LocalCluster cluster) throws IOException, InterruptedException {}

  /** Runs, on one of several threads, when the servers have done their part of a sync. */
  default void onReply(SyncTiming timing) {}

  /** Runs when the nodes have done all work of the storm, before deferred replies are applied. */
  default void onStormEnd() throws IOException, InterruptedException {}
}
