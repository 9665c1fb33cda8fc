package io.nomadtree.simulator.fleet;

import io.nomadtree.server.auth.Principal;
import io.nomadtree.simulator.control.ControlChannel;
import io.nomadtree.simulator.control.Message;
import io.nomadtree.simulator.device.Parallel;
import io.nomadtree.simulator.plan.FleetPlan;
import io.nomadtree.simulator.plan.Region;
import io.nomadtree.simulator.report.DeviceOutcome;
import io.nomadtree.simulator.report.SyncTiming;
import io.nomadtree.simulator.wholesale.BackOffice;
import io.nomadtree.simulator.wholesale.OfficeCounts;
import io.nomadtree.simulator.wholesale.OfficeRound;
import io.nomadtree.simulator.wholesale.TreeLayout;
import io.nomadtree.simulator.wholesale.TreeLoader;
import io.nomadtree.simulator.workload.Workload;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The coordinator's handle on the device processes. Each method runs one phase in all of them, and
 * returns when all have finished it. One thread at a time calls the methods.
 */
final class Fleet {
  private final List<ControlChannel> processes;
  private final LongSummaryStatistics readingIntervalNanos = new LongSummaryStatistics();

  private interface ReplyHandler {
    void handleReply(int processIndex, Message reply) throws IOException;
  }

  Fleet(List<ControlChannel> processes) {
    this.processes = processes;
  }

  /**
   * Sends each process the workload, the cluster's addresses and its tokens. It loads its region.
   */
  void loadRegions(Testbed testbed, boolean isRemote) throws IOException, InterruptedException {
    Path caFile = testbed.cluster().getEndpoint().caFile();
    String caCertificate = caFile == null ? "" : Files.readString(caFile);
    runPhase(
        index ->
            new Message.Assignment(
                testbed.workload(),
                index,
                testbed.cluster().getUrls(),
                caCertificate,
                issueTokens(testbed, index),
                isRemote),
        (_, _) -> {});
  }

  void runRound(OfficeRound round) throws InterruptedException {
    runPhase(_ -> new Message.RunRound(round), (_, _) -> {});
  }

  /**
   * Adds the counts of each region's back office to {@code counts}, and returns the lowest stock.
   */
  long auditRegions(List<Long> pastTimestamps, OfficeCounts counts) throws InterruptedException {
    LongAccumulator lowestStock = new LongAccumulator(Math::min, Long.MAX_VALUE);
    runPhase(
        _ -> new Message.Audit(pastTimestamps),
        (_, reply) -> {
          Message.Audited audited = (Message.Audited) reply;
          lowestStock.accumulate(audited.lowestStock());
          counts.addAll(audited.officeCounts());
        });
    return lowestStock.get();
  }

  void goOffline(int step) throws InterruptedException {
    runPhase(_ -> new Message.GoOffline(step), (_, _) -> {});
  }

  void prepareStorm(int stormIndex) throws InterruptedException {
    runPhase(_ -> new Message.PrepareStorm(stormIndex), (_, _) -> {});
  }

  void runMorning() throws InterruptedException {
    runPhase(_ -> new Message.RunMorning(), (_, _) -> {});
  }

  /**
   * Passes on each reply's timing and each outcome that is not deferred, from several threads, and
   * returns the processes' CPU seconds.
   */
  double runStorm(
      int stormIndex,
      int delayMillis,
      Consumer<SyncTiming> replyConsumer,
      Consumer<DeviceOutcome> outcomeConsumer)
      throws InterruptedException {
    return runPhase(
        _ -> new Message.StartStorm(stormIndex, delayMillis),
        (_, reply) -> {
          if (reply instanceof Message.Replied(SyncTiming timing)) {
            replyConsumer.accept(timing);
          } else {
            outcomeConsumer.accept(((Message.Synced) reply).outcome());
          }
        });
  }

  /** Passes on the outcome of each deferred sync, from several threads. */
  void applyReplies(Consumer<DeviceOutcome> consumer) throws InterruptedException {
    runPhase(
        _ -> new Message.ApplyReplies(),
        (_, reply) -> consumer.accept(((Message.Synced) reply).outcome()));
  }

  /** Copies each process's history into {@code workspace}, which ends the process. */
  List<Path> fetchHistories(Workspace workspace) throws IOException, InterruptedException {
    List<Path> files =
        IntStream.range(0, processes.size())
            .mapToObj(index -> workspace.resolve("devices-" + index + ".history"))
            .toList();
    for (Path file : files) {
      Files.createFile(file);
    }
    runPhase(
        _ -> new Message.SendHistory(),
        (index, reply) ->
            Files.write(
                files.get(index),
                ((Message.HistoryPart) reply).bytes(),
                StandardOpenOption.APPEND));
    return files;
  }

  private double runPhase(IntFunction<Message> createMessage, ReplyHandler handler)
      throws InterruptedException {
    DoubleAdder cpuSeconds = new DoubleAdder();
    Parallel.runAll(
        IntStream.range(0, processes.size())
            .<Parallel.Task>mapToObj(
                index -> () -> cpuSeconds.add(exchange(index, createMessage.apply(index), handler)))
            .toList());
    return cpuSeconds.sum();
  }

  private double exchange(int index, Message message, ReplyHandler handler) throws IOException {
    try {
      processes.get(index).send(message);
      OptionalLong lastReadingNanos = OptionalLong.empty();
      while (true) {
        switch (processes.get(index).receive()) {
          case Message.PhaseEnd(double cpuSeconds) -> {
            return cpuSeconds;
          }
          case Message.ReadClock() -> {
            long nanos = System.nanoTime();
            processes.get(index).send(new Message.ClockReading(nanos));
            lastReadingNanos.ifPresent(last -> addReadingInterval(nanos - last));
            lastReadingNanos = OptionalLong.of(nanos);
          }
          case Message.Failure(String description) ->
              throw new IOException("device process " + index + " failed: " + description);
          case Message reply -> handler.handleReply(index, reply);
        }
      }
    } catch (EOFException | SocketException e) {
      throw new IOException(
          "device process " + index + " ended unexpectedly; --work-dir keeps its log", e);
    }
  }

  private synchronized void addReadingInterval(long nanos) {
    readingIntervalNanos.accept(nanos);
  }

  /** Describes how precisely the events of remote processes can be ordered. */
  synchronized String describeClockReadings() {
    return "the device processes read this machine's clock every %.1f ms on average, and %.0f ms at most"
        .formatted(readingIntervalNanos.getAverage() / 1e6, readingIntervalNanos.getMax() / 1e6);
  }

  private static Map<String, String> issueTokens(Testbed testbed, int processIndex) {
    TreeLayout layout = new TreeLayout(testbed.workload().tree());
    Workload workload = testbed.workload();
    Region region = new Region(processIndex, workload.fleet().processCount());
    int officeCount = Math.max(TreeLoader.LOADER_COUNT, BackOffice.countDevices(workload));
    return Stream.of(
            List.of(layout.getTemplatePrincipal()),
            layout.listOfficePrincipals(region, officeCount),
            new FleetPlan(workload)
                .getProfiles(processIndex).stream().map(layout::getRepPrincipal).toList())
        .flatMap(List::stream)
        .collect(Collectors.toMap(Principal::subject, testbed::issueToken));
  }
}
