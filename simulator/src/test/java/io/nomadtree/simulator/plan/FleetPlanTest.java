package io.nomadtree.simulator.plan;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.simulator.workload.Workload;
import io.nomadtree.simulator.workload.Workloads;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FleetPlanTest {
  private static final Workload WORKLOAD =
      Workloads.parse(
          """
          {'tree': {'territoryCount': 4000, 'keyAccounts':
              [{'repCount': 50, 'orderCount': 0, 'transactionShare': 1, 'arrivalSeconds': 2}]},
           'fleet': {'deviceCount': 4000, 'sqliteDeviceCount': 30, 'firstSyncDeviceCount': 7,
                     'processCount': 3},
           'storm': {'seconds': 30, 'arrivalCurve': [1, 0, 3]}}
          """);

  private final List<DeviceProfile> profiles = listProfiles();

  @Test
  void schedulesFirstSyncsInMidStorm() {
    Workload workload =
        Workloads.parse(
            "{'fleet': {'firstSyncDeviceCount': 7, 'firstSyncArrivalSeconds': 1}, 'storm': {'seconds': 30}}");
    assertThat(new FleetPlan(workload).getProfiles(0))
        .filteredOn(profile -> profile.kind() == DeviceProfile.Kind.FIRST_SYNC)
        .hasSize(7)
        .allSatisfy(
            profile -> assertThat(profile.arrivalMicros()).isBetween(14_500_000L, 15_500_000L));
  }

  @Test
  void derivesTheSameFleetEveryTime() {
    assertThat(listProfiles()).isEqualTo(profiles);
  }

  @Test
  void assignsEachDeviceToOneProcessAndEachRoleExactly() {
    assertThat(profiles).extracting(DeviceProfile::index).doesNotHaveDuplicates().hasSize(4007);
    assertThat(profiles.stream().collect(groupingBy(DeviceProfile::kind, counting())))
        .containsEntry(DeviceProfile.Kind.SQLITE, 30L)
        .containsEntry(DeviceProfile.Kind.FIRST_SYNC, 7L);
  }

  @Test
  void sharesEachTerritoryBetweenTwoReps() {
    assertThat(
            profiles.stream()
                .filter(profile -> profile.kind() != DeviceProfile.Kind.FIRST_SYNC)
                .flatMap(profile -> profile.territories().stream())
                .collect(groupingBy(Function.identity(), counting()))
                .values())
        .hasSize(4000)
        .containsOnly(2L);
  }

  @Test
  void takesDevicesOfflineAtTheStepOfTheirDuration() {
    assertThat(profiles.stream().map(p -> List.of(p.offlineHours(), p.lastSyncStep())).distinct())
        .containsExactlyInAnyOrder(List.of(72, 0), List.of(48, 2), List.of(24, 4));
  }

  @Test
  void followsTheArrivalCurveExceptForTheKeyAccountWindow() {
    var countsByInterval =
        profiles.stream()
            .filter(profile -> profile.keyAccounts().isEmpty())
            .collect(groupingBy(profile -> profile.arrivalMicros() / 10_000_000, counting()));

    assertThat(countsByInterval).containsOnlyKeys(0L, 2L);
    assertThat(countsByInterval.get(0L)).isBetween(900L, 1100L);
    assertThat(profiles)
        .filteredOn(profile -> !profile.keyAccounts().isEmpty())
        .hasSize(50)
        .allSatisfy(
            profile -> assertThat(profile.arrivalMicros()).isBetween(14_000_000L, 16_000_000L));
  }

  private static List<DeviceProfile> listProfiles() {
    return IntStream.range(0, 3)
        .boxed()
        .flatMap(process -> new FleetPlan(WORKLOAD).getProfiles(process).stream())
        .toList();
  }
}
