package io.nomadtree.simulator.fleet;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where a simulation runs.
 *
 * @param clusterDirectory a running cluster with nothing at the tree's root, or null to start one
 * @param workDirectory keeps the cluster, stores, logs and histories; null uses a temporary one
 * @param remoteDevices null starts the device processes on this machine
 * @param syncLogFile receives a CSV row for each sync of the storm, unless it is null
 */
public record SimulationOptions(
    @Nullable Path clusterDirectory,
    @Nullable Path workDirectory,
    @Nullable RemoteDevices remoteDevices,
    Hooks hooks,
    @Nullable Path syncLogFile,
    StormObserver observer) {

  /** Shell commands that the run waits for between its phases. Null means none. */
  public record Hooks(
      @Nullable String afterLoad, @Nullable String beforeStorm, @Nullable String afterStorm) {
    public static final Hooks NONE = new Hooks(null, null, null);
  }

  /** Makes the coordinator wait for device processes that the user starts. */
  public record RemoteDevices(InetSocketAddress listenAddress, String joinKey) {}
}
