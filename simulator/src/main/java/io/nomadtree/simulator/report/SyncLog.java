package io.nomadtree.simulator.report;

import io.nomadtree.simulator.plan.DeviceProfile;
import io.nomadtree.simulator.plan.FleetPlan;
import io.nomadtree.simulator.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes each sync of a storm as a CSV row, for comparison with events outside the simulator. */
public final class SyncLog {
  private static final String HEADER =
      "device,kind,keyAccountCount,arrivalUnixMillis,startDelayMicros,waitMicros,verdictWaitMicros,requestCount,isComplete,uploadBytes,downloadBytes";

  private SyncLog() {}

  public static void write(
      Path file, Workload workload, Instant startTime, List<DeviceOutcome> outcomes)
      throws IOException {
    FleetPlan plan = new FleetPlan(workload);
    List<String> lines = new ArrayList<>(List.of(HEADER));
    for (DeviceOutcome outcome : outcomes) {
      DeviceProfile profile = plan.getProfile(outcome.deviceIndex());
      SyncTiming timing = outcome.timing();
      lines.add(
          Stream.<Object>of(
                  profile.getName(),
                  profile.kind(),
                  profile.keyAccounts().size(),
                  startTime.toEpochMilli() + profile.arrivalMicros() / 1000,
                  timing.startDelayMicros(),
                  timing.waitMicros(),
                  timing.verdictWaitMicros(),
                  timing.requestCount(),
                  outcome.error().isEmpty(),
                  timing.uploadByteCount(),
                  timing.downloadByteCount())
              .map(String::valueOf)
              .collect(Collectors.joining(",")));
    }
    Files.write(file, lines);
  }
}
