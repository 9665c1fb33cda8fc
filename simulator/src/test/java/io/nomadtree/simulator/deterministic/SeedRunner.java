package io.nomadtree.simulator.deterministic;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.tree.TreeStore;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Runs a range of seeds on all cores, outside JUnit. It continues after a failure, and prints one
 * line for each. docs/internals/testing.md shows its use.
 */
public final class SeedRunner {
  private static final int MAX_MESSAGE_LENGTH = 1500;
  private static final Duration SEED_TIMEOUT = Duration.ofMinutes(1);
  private static final Map<String, LongFunction<RunResult>> SCENARIOS =
      Map.ofEntries(
          Map.entry("full", Scenario::run),
          Map.entry("memory", Scenario::runUnderMemoryPressure),
          Map.entry("storm", StormScenario::run),
          Map.entry("lease", LeaseScenario::run),
          Map.entry("fold", FoldScenario::run),
          Map.entry("conflict", ConflictScenario::run),
          Map.entry("archive", ArchiveScenario::run),
          Map.entry("standby", ArchiveScenario::runWithChanges),
          Map.entry("restore", RestoreScenario::run),
          Map.entry("resend", ResendScenario::run),
          Map.entry("reorder", ReorderScenario::run),
          Map.entry("rules", ReorderScenario::runWithRules),
          Map.entry("orders", OrderScenario::run),
          Map.entry(
              "erasure",
              seed -> {
                ErasureScenario.run(seed);
                return null;
              }),
          Map.entry("small", SmallHistory::run));

  private record ActiveSeed(long seed, Instant deadline) {}

  private final Map<Thread, ActiveSeed> activeSeeds = new ConcurrentHashMap<>();
  private final AtomicLong failureCount = new AtomicLong();
  private final RunTotals totals = new RunTotals();
  private final String scenarioName;

  private SeedRunner(String scenarioName) {
    this.scenarioName = scenarioName;
  }

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length != 3 || !SCENARIOS.containsKey(arguments[0])) {
      System.err.println(
          "usage: run-seeds full|memory|storm|lease|fold|conflict|archive|standby|restore|resend|reorder|rules|orders|erasure|small FIRST_SEED SEED_COUNT");
      System.exit(2);
    }
    long firstSeed = Long.parseLong(arguments[1]);
    long seedCount = Long.parseLong(arguments[2]);
    System.setProperty("seedCount", Long.toString(seedCount));
    SeedRunner runner = new SeedRunner(arguments[0]);
    runner.captureErrorLog();
    runner.runSeeds(firstSeed, seedCount);
    System.out.printf(
        "DONE %s firstSeed=%d seedCount=%d failureCount=%s %s%n",
        arguments[0], firstSeed, seedCount, runner.failureCount, runner.totals.getCounts());
    System.exit(runner.failureCount.get() == 0 ? 0 : 1);
  }

  /** A pool task reports an invariant violation as a logged error, and the request is retried. */
  private void captureErrorLog() {
    ((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME)).setLevel(Level.OFF);
    AppenderBase<ILoggingEvent> appender =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            reportFailure(
                activeSeeds.get(Thread.currentThread()).seed,
                "logged error: " + event.getFormattedMessage());
          }
        };
    appender.start();
    for (Logger logger : listInvariantLoggers()) {
      logger.setLevel(Level.ERROR);
      logger.addAppender(appender);
    }
  }

  /** Returns the loggers of the broken invariants from which a node recovers. */
  static List<Logger> listInvariantLoggers() {
    return Stream.of(Futures.class.getName(), TreeStore.class.getPackageName())
        .map(name -> (Logger) LoggerFactory.getLogger(name))
        .toList();
  }

  private void runSeeds(long firstSeed, long seedCount) throws InterruptedException {
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    Runnable worker =
        () -> {
          for (long seed = nextSeed.getAndIncrement();
              seed < firstSeed + seedCount;
              seed = nextSeed.getAndIncrement()) {
            runSeed(seed, /* printsStackTrace= */ seedCount == 1);
          }
        };
    List<Thread> threads =
        Stream.generate(() -> Thread.ofPlatform().start(worker))
            .limit(Runtime.getRuntime().availableProcessors())
            .toList();
    for (Thread thread : threads) {
      awaitWorker(thread);
    }
  }

  /** Abandons a thread whose seed does not end, and reports where it is. */
  private void awaitWorker(Thread thread) throws InterruptedException {
    while (!thread.join(Duration.ofSeconds(1))) {
      ActiveSeed active = activeSeeds.get(thread);
      if (active != null && Instant.now().isAfter(active.deadline)) {
        reportFailure(active.seed, "timeout at " + Arrays.toString(thread.getStackTrace()));
        return;
      }
    }
  }

  private void runSeed(long seed, boolean printsStackTrace) {
    activeSeeds.put(Thread.currentThread(), new ActiveSeed(seed, Instant.now().plus(SEED_TIMEOUT)));
    try {
      RunResult result = SCENARIOS.get(scenarioName).apply(seed);
      if (result != null) {
        totals.addRun(result);
      }
    } catch (RuntimeException | Error e) {
      if (printsStackTrace) {
        e.printStackTrace(System.out);
      }
      // A summary of the checker lists its violations last.
      String message = e.toString();
      reportFailure(seed, message.substring(message.indexOf("\n- ") + 1));
    }
  }

  private void reportFailure(long seed, String message) {
    failureCount.incrementAndGet();
    String line = message.replaceAll("\\s+", " ");
    System.out.printf(
        "FAILED %s %d: %s%n",
        scenarioName, seed, line.substring(0, Math.min(line.length(), MAX_MESSAGE_LENGTH)));
  }
}
