package io.nomadtree.simulator.fleet;

import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.report.DeviceOutcome;
import io.nomadtree.simulator.report.SyncTiming;
import java.io.IOException;
import java.util.List;

/** Lets a benchmark measure the nodes during a storm. */
public interface StormObserver {
  StormObserver NONE = new StormObserver() {};

  /** Runs before {@link #onStormStart}. The checker verifies the clients of {@code devices}. */
  default void prepareDevices(DeviceFactory devices) throws IOException, InterruptedException {}

  /** Runs before the first arrival is scheduled. */
  default void onStormStart(LocalCluster cluster) throws IOException, InterruptedException {}

  /** Runs beside the storm, which waits for it. {@code startNanos} is from System.nanoTime. */
  default void runBesideStorm(long startNanos) throws Exception {}

  /** Runs, on one of several threads, when the servers have done their part of a sync. */
  default void onReply(SyncTiming timing) {}

  /** Runs when the nodes have done all work of the storm, before deferred replies are applied. */
  default void onStormEnd() throws IOException, InterruptedException {}

  /** Runs when all replies are applied. */
  default void onOutcomes(List<DeviceOutcome> outcomes) {}
}
