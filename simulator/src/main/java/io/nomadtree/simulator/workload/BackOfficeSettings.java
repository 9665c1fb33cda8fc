package io.nomadtree.simulator.workload;

import static io.nomadtree.simulator.workload.Checks.checkAtLeast;
import static io.nomadtree.simulator.workload.Checks.checkShare;

/**
 * What the online users do.
 *
 * @param historyStepCount the history runs in this many steps, and devices go offline between them
 * @param clerkCount the back-office devices that work on accounts concurrently
 * @param useMerge false makes the office delete a duplicate account after moving its children
 * @param history spread evenly over the steps
 * @param overnight after the last device has gone offline, so that no device has seen it
 * @param storm spread evenly over the storm
 * @param midStorm all at once, in the middle of the storm
 */
public record BackOfficeSettings(
    int historyHours,
    int historyStepCount,
    int clerkCount,
    boolean useMerge,
    Activity history,
    Activity overnight,
    Activity storm,
    Activity midStorm) {

  public BackOfficeSettings {
    checkAtLeast("historyHours", historyHours, 1);
    checkAtLeast("historyStepCount", historyStepCount, 1);
    checkAtLeast("clerkCount", clerkCount, 1);
  }

  /**
   * The volume of one period. {@code repricedShare} is of all products, {@code soldOutShare} of the
   * stocked products, and the other shares are of all accounts.
   */
  public record Activity(
      int onlineOrderCount,
      double repricedShare,
      double soldOutShare,
      double reassignedShare,
      double mergedShare,
      double archivedShare,
      double creditHoldShare) {
    public static final Activity NONE = new Activity(0, 0, 0, 0, 0, 0, 0);

    public Activity {
      checkAtLeast("onlineOrderCount", onlineOrderCount, 0);
      checkShare("repricedShare", repricedShare);
      checkShare("soldOutShare", soldOutShare);
      checkShare("reassignedShare", reassignedShare);
      checkShare("mergedShare", mergedShare);
      checkShare("archivedShare", archivedShare);
      checkShare("creditHoldShare", creditHoldShare);
    }
  }
}
