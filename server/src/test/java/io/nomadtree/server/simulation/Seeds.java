package io.nomadtree.server.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.slf4j.LoggerFactory;

/**
 * Runs a seeded test on all cores. {@code -DfirstSeed} and {@code -DseedCount} select the seeds.
 */
public final class Seeds {
  private Seeds() {}

  public static void runEach(long defaultSeedCount, LongConsumer test) {
    runSeeds(defaultSeedCount, test, /* isParallel= */ true);
  }

  /**
   * For a scenario with virtual threads. One that waits for a JVM-wide lock of a parallel seed
   * returns to its simulation, whose time then runs on, and is woken by a foreign thread.
   */
  public static void runEachSequentially(long defaultSeedCount, LongConsumer test) {
    runSeeds(defaultSeedCount, test, /* isParallel= */ false);
  }

  private static void runSeeds(long defaultSeedCount, LongConsumer test, boolean isParallel) {
    long firstSeed = Long.getLong("firstSeed", 1);
    long seedCount = Long.getLong("seedCount", defaultSeedCount);
    Logger rootLogger = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    Level originalLevel = rootLogger.getLevel();
    // Faults cause many expected messages, which help only when one seed is replayed.
    rootLogger.setLevel(seedCount == 1 ? Level.INFO : Level.OFF);
    try {
      LongStream seeds = LongStream.range(firstSeed, firstSeed + seedCount);
      (isParallel ? seeds.parallel() : seeds).forEach(seed -> run(seed, test));
    } finally {
      rootLogger.setLevel(originalLevel);
    }
  }

  private static void run(long seed, LongConsumer test) {
    try {
      test.accept(seed);
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "%s%nReplay with -DfirstSeed=%d -DseedCount=1".formatted(e.getMessage(), seed), e);
    }
  }
}
