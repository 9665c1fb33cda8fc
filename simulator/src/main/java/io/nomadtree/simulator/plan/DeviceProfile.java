package io.nomadtree.simulator.plan;

import io.nomadtree.simulator.workload.FleetSettings.Link;
import java.util.List;

/**
 * What the seed decides about one rep's device.
 *
 * @param keyAccounts indexes into the workload's key accounts
 * @param lastSyncStep how many history steps have run when the device goes offline
 * @param arrivalMicros when it reconnects, from the start of the storm
 * @param isRestored its store is replaced by a backup before the storm
 * @param hasConcurrentResend a copy of its store syncs at the same time in the storm
 */
public record DeviceProfile(
    int index,
    Kind kind,
    List<Integer> territories,
    int warehouse,
    List<Integer> keyAccounts,
    int offlineHours,
    int lastSyncStep,
    Link link,
    long arrivalMicros,
    boolean isRestored,
    boolean hasConcurrentResend) {

  /** The store of a device, and whether it has synced before the storm. */
  public enum Kind {
    COMPACT,
    SQLITE,
    /** Has an empty compact store when it arrives. */
    FIRST_SYNC
  }

  /** Returns the subject of the device's token. */
  public String getName() {
    return "rep-" + index;
  }
}
