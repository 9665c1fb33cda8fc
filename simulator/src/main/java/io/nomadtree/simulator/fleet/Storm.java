package io.nomadtree.simulator.fleet;

import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.device.Parallel;
import io.nomadtree.simulator.plan.StormPlan;
import io.nomadtree.simulator.report.DeviceOutcome;
import io.nomadtree.simulator.report.InjectedFault;
import io.nomadtree.simulator.report.Interval;
import io.nomadtree.simulator.report.Report;
import io.nomadtree.simulator.report.StormResult;
import io.nomadtree.simulator.report.SyncTiming;
import io.nomadtree.simulator.wholesale.OfficeRound;
import io.nomadtree.simulator.wholesale.PriceOffice;
import io.nomadtree.simulator.workload.Fault;
import io.nomadtree.simulator.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** The measured phase: the fleet reconnects while the back office works and nodes fail. */
final class Storm {
  private static final int START_DELAY_MILLIS = 1000;

  private final StormPlan plan;
  private final Workload workload;
  private final LocalCluster cluster;
  private final Progress progress;
  private final long[] arrivalMicros;
  private final List<DeviceOutcome> outcomes = Collections.synchronizedList(new ArrayList<>());
  private final List<InjectedFault> faults = Collections.synchronizedList(new ArrayList<>());
  private final CountDownLatch drained = new CountDownLatch(1);
  private final SlowReaders readers;
  private final StormObserver observer;
  private final AtomicInteger replyCount = new AtomicInteger();
  private long startNanos;
  private double deviceCpuSeconds;

  Storm(
      StormPlan plan,
      Testbed testbed,
      DeviceFactory devices,
      Progress progress,
      StormObserver observer) {
    this.observer = observer;
    this.plan = plan;
    workload = plan.workload();
    readers = new SlowReaders(testbed, devices, drained);
    cluster = testbed.cluster();
    this.progress = progress;
    arrivalMicros = plan.listArrivalMicros();
  }

  /** Returns when every sync and round has ended, and every failed node answers again. */
  StormResult run(Fleet fleet, PriceOffice office) throws IOException, InterruptedException {
    List<Parallel.Task> tasks = new ArrayList<>();
    tasks.add(() -> runFleet(fleet));
    tasks.add(() -> runOfficeRounds(plan, startNanos, office::runRound));
    if (plan.isLast()) {
      tasks.add(() -> readers.runReaders(startNanos));
    }
    tasks.add(() -> observer.runBesideStorm(startNanos));
    tasks.add(this::showProgress);
    workload.storm().faults().forEach(fault -> tasks.add(() -> injectFault(fault)));
    FeedConsumer feed =
        workload.storm().hasFeedConsumer() ? new FeedConsumer(cluster.getEndpoint()) : null;
    if (feed != null) {
      tasks.add(() -> feed.readEvents(drained));
    }
    observer.onStormStart(cluster);
    double startCpuSeconds = cluster.getServerCpuSeconds();
    startNanos = System.nanoTime() + Duration.ofMillis(START_DELAY_MILLIS).toNanos();
    Parallel.runAll(tasks);
    double serverCpuSeconds = cluster.getServerCpuSeconds() - startCpuSeconds;
    observer.onStormEnd();
    if (workload.storm().defersReplies()) {
      progress.startPhase("apply", "the devices apply their replies");
      fleet.applyReplies(outcomes::add);
    }
    return new StormResult(
        List.copyOf(outcomes),
        List.copyOf(faults),
        readers.getResult(),
        feed == null ? Report.Feed.NONE : feed.getResult(),
        serverCpuSeconds,
        deviceCpuSeconds);
  }

  /** Returns the wall-clock time from which {@link #run} counted the arrivals. */
  Instant getStartTime() {
    return Instant.now().minusNanos(System.nanoTime() - startNanos);
  }

  private void runFleet(Fleet fleet) throws InterruptedException {
    deviceCpuSeconds =
        fleet.runStorm(plan.index(), START_DELAY_MILLIS, this::countReply, outcomes::add);
    drained.countDown();
  }

  private void countReply(SyncTiming timing) {
    replyCount.incrementAndGet();
    observer.onReply(timing);
  }

  /** Runs each round of the storm when it is due. {@code startNanos} is from System.nanoTime. */
  static void runOfficeRounds(StormPlan plan, long startNanos, Parallel.Action<OfficeRound> action)
      throws Exception {
    for (OfficeRound round : OfficeRound.listStormRounds(plan)) {
      sleepUntil(startNanos, plan.workload().storm().seconds() * round.computeStartShare());
      action.accept(round);
    }
  }

  private void injectFault(Fault fault) throws IOException, InterruptedException {
    sleepUntil(startNanos, fault.atSeconds());
    int nodeId =
        switch (fault.target()) {
          case LEADER -> cluster.findLeader(fault.id());
          case NODE -> fault.id();
        };
    progress.print(fault.action().name().toLowerCase(Locale.ROOT) + " node " + nodeId);
    long startMicros = getElapsedMicros();
    switch (fault.action()) {
      case KILL -> cluster.killNode(nodeId);
      case PAUSE -> cluster.pauseNode(nodeId);
      case STOP -> cluster.stopNode(nodeId);
    }
    try {
      sleepUntil(startNanos, startMicros / 1e6 + fault.durationSeconds());
    } finally {
      // Also after a failure of the run, because a paused node cannot be stopped gracefully.
      if (fault.action() == Fault.Action.PAUSE) {
        cluster.resumeNode(nodeId);
      }
    }
    cluster.startNode(nodeId);
    faults.add(new InjectedFault(fault, nodeId, new Interval(startMicros, getElapsedMicros())));
    progress.print("node " + nodeId + " runs again");
  }

  private void showProgress() throws InterruptedException {
    while (!drained.await(1, TimeUnit.SECONDS)) {
      int syncedCount = replyCount.get();
      long elapsedMicros = getElapsedMicros();
      long arrivedCount =
          Arrays.stream(arrivalMicros).filter(time -> time <= elapsedMicros).count();
      progress.update(
          "%d of %d devices synced, %d in progress"
              .formatted(syncedCount, arrivalMicros.length, arrivedCount - syncedCount));
    }
  }

  private static void sleepUntil(long startNanos, double stormSeconds) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(startNanos + (long) (stormSeconds * 1e9) - System.nanoTime()));
  }

  private long getElapsedMicros() {
    return (System.nanoTime() - startNanos) / 1000;
  }
}
