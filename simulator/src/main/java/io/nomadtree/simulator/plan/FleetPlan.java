package io.nomadtree.simulator.plan;

import io.nomadtree.simulator.workload.BackOfficeSettings;
import io.nomadtree.simulator.workload.FleetSettings;
import io.nomadtree.simulator.workload.Workload;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Derives each device's profile and arrival from the workload alone. Arrivals are independent draws
 * from the arrival curve, so they depend on nothing that happens in the run. Immutable.
 */
public final class FleetPlan {
  private static final double MICROS_PER_SECOND = 1e6;

  private final Workload workload;
  private final FleetSettings fleet;
  private final BitSet sqliteDevices;
  private final List<BitSet> repsByKeyAccount;
  private final Distribution offlineDurations;
  private final Distribution links;
  private final Distribution arrivalIntervals;

  public FleetPlan(Workload workload) {
    this.workload = workload;
    fleet = workload.fleet();
    RandomGenerator random = RandomStream.ROLES.createRandom(workload.seed(), 0);
    sqliteDevices = sampleDevices(fleet.sqliteDeviceCount(), random);
    repsByKeyAccount =
        workload.tree().keyAccounts().stream()
            .map(keyAccount -> sampleDevices(keyAccount.repCount(), random))
            .toList();
    offlineDurations =
        Distribution.ofWeights(fleet.offline(), FleetSettings.OfflineDuration::weight);
    links = Distribution.ofWeights(fleet.links(), FleetSettings.Link::weight);
    arrivalIntervals = Distribution.ofWeights(workload.storm().arrivalCurve(), Double::doubleValue);
  }

  /** Returns the number of devices, the first-sync ones included. */
  public int getDeviceCount() {
    return fleet.deviceCount() + fleet.firstSyncDeviceCount();
  }

  /** Returns the devices of one device process. */
  public List<DeviceProfile> getProfiles(int processIndex) {
    Region region = new Region(processIndex, fleet.processCount());
    return Stream.concat(
            region.listIndexes(fleet.deviceCount()).stream().map(this::getProfile),
            IntStream.range(fleet.deviceCount(), getDeviceCount())
                .mapToObj(this::getProfile)
                .filter(
                    profile ->
                        region.containsIndex(
                            profile.territories().getFirst(), workload.tree().territoryCount())))
        .toList();
  }

  public DeviceProfile getProfile(int index) {
    RandomGenerator random = RandomStream.PROFILE.createRandom(workload.seed(), index);
    DeviceProfile.Kind kind = getKind(index);
    int territoryCount = workload.tree().territoryCount();
    int firstTerritory =
        kind == DeviceProfile.Kind.FIRST_SYNC
            ? random.nextInt(territoryCount)
            : (int) ((long) index * territoryCount / fleet.deviceCount());
    List<Integer> keyAccounts =
        IntStream.range(0, repsByKeyAccount.size())
            .filter(keyAccount -> repsByKeyAccount.get(keyAccount).get(index))
            .boxed()
            .toList();
    int offlineHours = fleet.offline().get(offlineDurations.sampleIndex(random)).hours();
    return new DeviceProfile(
        index,
        kind,
        IntStream.range(0, fleet.territoriesPerDevice())
            .mapToObj(offset -> (firstTerritory + offset) % territoryCount)
            .toList(),
        workload.tree().getWarehouse(firstTerritory),
        keyAccounts,
        offlineHours,
        getLastSyncStep(offlineHours),
        fleet.links().get(links.sampleIndex(random)),
        (long)
            (sampleArrivalSeconds(getBurstSeconds(kind, keyAccounts), random) * MICROS_PER_SECOND),
        kind == DeviceProfile.Kind.COMPACT && random.nextDouble() < fleet.restoredShare(),
        kind == DeviceProfile.Kind.COMPACT && random.nextDouble() < fleet.concurrentResendShare());
  }

  private DeviceProfile.Kind getKind(int index) {
    if (index >= fleet.deviceCount()) {
      return DeviceProfile.Kind.FIRST_SYNC;
    }
    return sqliteDevices.get(index) ? DeviceProfile.Kind.SQLITE : DeviceProfile.Kind.COMPACT;
  }

  /** Rounds down, so that a device misses at least {@code offlineHours} of the history. */
  private int getLastSyncStep(int offlineHours) {
    BackOfficeSettings office = workload.backOffice();
    return (office.historyHours() - offlineHours)
        * office.historyStepCount()
        / office.historyHours();
  }

  /** Returns the length of the burst in mid-storm in which a device arrives, or 0 for none. */
  private double getBurstSeconds(DeviceProfile.Kind kind, List<Integer> keyAccounts) {
    return kind == DeviceProfile.Kind.FIRST_SYNC
        ? fleet.firstSyncArrivalSeconds()
        : keyAccounts.stream()
            .mapToDouble(index -> workload.tree().keyAccounts().get(index).arrivalSeconds())
            .filter(seconds -> seconds > 0)
            .findFirst()
            .orElse(0);
  }

  private double sampleArrivalSeconds(double burstSeconds, RandomGenerator random) {
    int stormSeconds = workload.storm().seconds();
    if (burstSeconds > 0) {
      return stormSeconds / 2.0 + (random.nextDouble() - 0.5) * burstSeconds;
    }
    double interval = arrivalIntervals.sampleIndex(random) + random.nextDouble();
    return interval * stormSeconds / workload.storm().arrivalCurve().size();
  }

  private BitSet sampleDevices(int count, RandomGenerator random) {
    BitSet devices = new BitSet();
    Arrays.stream(Distribution.sampleDistinct(count, fleet.deviceCount(), random))
        .forEach(devices::set);
    return devices;
  }
}
