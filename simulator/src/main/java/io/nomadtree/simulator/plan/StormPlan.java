package io.nomadtree.simulator.plan;

import io.nomadtree.simulator.workload.StormSettings;
import io.nomadtree.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One of a workload's storms. Every process derives the same ones.
 *
 * @param workload the run's workload, with the settings of this storm
 * @param deviceShare of the devices that work offline
 */
public record StormPlan(int index, Workload workload, double deviceShare, boolean isLast) {
  /** Returns the earlier storms, and then the one of the report. */
  public static List<StormPlan> listStorms(Workload workload) {
    List<StormPlan> storms = new ArrayList<>();
    for (StormSettings.EarlierStorm earlier : workload.storm().earlierStorms()) {
      Workload variant = workload.withStorm(workload.storm().deriveSettings(earlier));
      storms.add(new StormPlan(storms.size(), variant, earlier.deviceShare(), false));
    }
    storms.add(new StormPlan(storms.size(), workload, 1, true));
    return storms;
  }

  /** Returns a name that is unique to this storm. */
  public String qualifyName(String name) {
    return isLast ? name : name + "-" + (index + 1);
  }

  /** Returns the devices of one device process that sync in this storm. */
  public List<DeviceProfile> listProfiles(int processIndex) {
    return new FleetPlan(workload)
        .getProfiles(processIndex).stream()
            .filter(profile -> includesDevice(profile.index()))
            .toList();
  }

  /** Returns when each device of this storm arrives. */
  public long[] listArrivalMicros() {
    FleetPlan plan = new FleetPlan(workload);
    return IntStream.range(0, plan.getDeviceCount())
        .filter(this::includesDevice)
        .mapToLong(deviceIndex -> plan.getProfile(deviceIndex).arrivalMicros())
        .toArray();
  }

  /** The devices are evenly spaced, so each region has its share. All first syncs take part. */
  private boolean includesDevice(int deviceIndex) {
    return deviceIndex >= workload.fleet().deviceCount()
        || (long) ((deviceIndex + 1) * deviceShare) > (long) (deviceIndex * deviceShare);
  }
}
