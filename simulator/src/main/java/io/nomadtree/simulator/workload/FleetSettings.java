package io.nomadtree.simulator.workload;

import static io.nomadtree.simulator.workload.Checks.checkAtLeast;
import static io.nomadtree.simulator.workload.Checks.checkAtMost;
import static io.nomadtree.simulator.workload.Checks.checkShare;
import static io.nomadtree.simulator.workload.Checks.checkWeights;

import java.util.List;

/**
 * The reps' devices.
 *
 * @param deviceCount the devices that work offline
 * @param sqliteDeviceCount how many of them use the SQLite store, and not the compact one
 * @param firstSyncDeviceCount further devices, whose first sync arrives in the storm
 * @param firstSyncArrivalSeconds they arrive within this time in mid-storm; 0 follows the curve
 * @param restoredShare of the compact stores: restored from a backup whose outbox was uploaded
 * @param concurrentResendShare of the compact stores: a copy syncs at the same time in the storm
 * @param territoriesPerDevice consecutive territories, so that neighboring devices overlap
 */
public record FleetSettings(
    int deviceCount,
    int sqliteDeviceCount,
    int firstSyncDeviceCount,
    int firstSyncArrivalSeconds,
    double restoredShare,
    double concurrentResendShare,
    int processCount,
    int territoriesPerDevice,
    List<OfflineDuration> offline,
    List<Link> links) {

  /** Each device can hold a socket, and a process commonly has 20,000 file descriptors. */
  private static final int MAX_DEVICES_PER_PROCESS = 15_000;

  public FleetSettings {
    checkAtLeast("deviceCount", deviceCount, 1);
    checkAtLeast("sqliteDeviceCount", sqliteDeviceCount, 0);
    checkAtMost("sqliteDeviceCount", sqliteDeviceCount, "deviceCount", deviceCount);
    checkAtLeast("firstSyncDeviceCount", firstSyncDeviceCount, 0);
    checkAtLeast("firstSyncArrivalSeconds", firstSyncArrivalSeconds, 0);
    checkShare("restoredShare", restoredShare);
    checkShare("concurrentResendShare", concurrentResendShare);
    checkAtLeast(
        "processCount",
        processCount,
        Math.ceilDiv(deviceCount + firstSyncDeviceCount, MAX_DEVICES_PER_PROCESS));
    checkAtMost("processCount", processCount, "deviceCount", deviceCount);
    checkAtLeast("territoriesPerDevice", territoriesPerDevice, 1);
    checkWeights("offline", offline, OfflineDuration::weight);
    checkWeights("links", links, Link::weight);
  }

  /** The time since the last sync of a weighted share of the devices. */
  public record OfflineDuration(int hours, double weight) {
    public OfflineDuration {
      checkAtLeast("hours", hours, 0);
    }
  }

  /**
   * The network link, during the storm, of a weighted share of the devices.
   *
   * @param dropProbability that a reply is cut off before its end
   */
  public record Link(
      int uploadKilobitsPerSecond,
      int downloadKilobitsPerSecond,
      double dropProbability,
      double weight) {
    public Link {
      checkAtLeast("uploadKilobitsPerSecond", uploadKilobitsPerSecond, 1);
      checkAtLeast("downloadKilobitsPerSecond", downloadKilobitsPerSecond, 1);
      checkShare("dropProbability", dropProbability);
    }
  }
}
