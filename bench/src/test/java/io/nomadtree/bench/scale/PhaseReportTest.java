package io.nomadtree.bench.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PhaseReportTest {
  @TempDir private Path directory;
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final PrintStream output = new PrintStream(bytes, true, StandardCharsets.UTF_8);

  @Test
  void findsWhenEachServerBecameIdle() throws IOException {
    writeServer("early", 10);
    writeServer("late", 20);

    new PhaseReport(directory, "import", output).printReport();

    assertThat(bytes.toString(StandardCharsets.UTF_8))
        .contains("It took 30.0 s", "| Servers | 11.0 | 21.0 | 21.0 |", "30 s of node CPU");
  }

  @Test
  void dividesAWaitIntoItsStages() throws IOException {
    Path log =
        Files.writeString(
            directory.resolve("syncs.csv"),
            """
            device,kind,arrivalUnixMillis,startDelayMicros,waitMicros,requestCount
            rep-1,COMPACT,0,1000,50000,1
            rep-2,FIRST_SYNC,0,0,9000000,1
            """);
    SyncBreakdown breakdown = new SyncBreakdown(log);

    breakdown.addStages(
        List.of(
            new Stage("server", "sync", "rep-1", 0, 0, 30),
            new Stage("server", "prepare", "rep-1", 0, 0, 4),
            new Stage("server", "prepare", "rep-1", 0, 0, 3),
            new Stage("server", "prepare", "clerk", 0, 0, 500)));
    breakdown.printWaits(output);

    assertThat(bytes.toString(StandardCharsets.UTF_8))
        .contains("| The whole wait | 50.0 |", "backoff | 19.0 |", "| Prepare | 7.0 |");
  }

  /** The server's node uses one core for {@code busySeconds} of a phase of 30 s. */
  private void writeServer(String host, int busySeconds) throws IOException {
    Path phase = Files.createDirectories(directory.resolve(host).resolve("import"));
    Files.writeString(phase.resolve("run.json"), "{\"servers\": [\"early\", \"late\"]}");
    Files.writeString(phase.resolve("steps.csv"), "import,1000,1030\n");
    StringBuilder rows =
        new StringBuilder(
            "unixSeconds,coreCount,nodeTicks,userTicks,kernelTicks,idleTicks,ioWaitTicks,stolenTicks,cpuStallMicros,"
                + "readCount,readSectors,readMillis,writeSectors,sentBytes,receivedBytes,sentPackets\n");
    for (int second = 0; second <= 30; second++) {
      int ticks = 100 * Math.min(second, busySeconds);
      rows.append("%d,1,%d,%d%s\n".formatted(1000 + second, ticks, ticks, ",0".repeat(12)));
    }
    Files.writeString(phase.resolve("counters.csv"), rows);
  }
}
