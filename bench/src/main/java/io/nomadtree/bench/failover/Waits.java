package io.nomadtree.bench.failover;

import io.nomadtree.simulator.plan.DeviceProfile;
import io.nomadtree.simulator.plan.FleetPlan;
import io.nomadtree.simulator.report.DeviceOutcome;
import io.nomadtree.simulator.report.Percentiles;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Some syncs of a storm. Times are seconds from its start. */
record Waits(List<Sync> syncs) {
  record Sync(DeviceProfile device, long waitMicros) {
    double getArrival() {
      return device.arrivalMicros() / 1e6;
    }

    double getEnd() {
      return (device.arrivalMicros() + waitMicros) / 1e6;
    }
  }

  static Waits of(FleetPlan plan, List<DeviceOutcome> outcomes) {
    return new Waits(
        outcomes.stream()
            .map(each -> new Sync(plan.getProfile(each.deviceIndex()), each.timing().waitMicros()))
            .toList());
  }

  Waits filterDevices(Predicate<DeviceProfile> isSelected) {
    return filterSyncs(sync -> isSelected.test(sync.device));
  }

  /** Returns the syncs that were in progress at some time of the interval. */
  Waits filterOverlapping(double start, double end) {
    return filterSyncs(sync -> sync.getEnd() >= start && sync.getArrival() < end);
  }

  Waits filterSyncs(Predicate<Sync> isSelected) {
    return new Waits(syncs.stream().filter(isSelected).toList());
  }

  long countEnded(double start, double end) {
    return syncs.stream().filter(sync -> sync.getEnd() >= start && sync.getEnd() < end).count();
  }

  Percentiles computePercentiles() {
    return Percentiles.ofMicros(syncs.stream().mapToLong(Sync::waitMicros));
  }

  String formatPercentiles() {
    Percentiles waits = computePercentiles();
    return String.format(
        Locale.ROOT, "p50=%.0f p99=%.0f max=%.0f", waits.p50(), waits.p99(), waits.max());
  }

  /** Returns the longest wait among the arrivals of each second, in milliseconds. */
  String formatTimeline(int seconds) {
    return IntStream.range(0, seconds)
        .mapToObj(second -> filterSyncs(sync -> (int) sync.getArrival() == second))
        .map(waits -> Long.toString(Math.round(waits.computePercentiles().max())))
        .collect(Collectors.joining(" "));
  }
}
