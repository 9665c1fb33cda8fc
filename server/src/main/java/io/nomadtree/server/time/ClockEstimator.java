package io.nomadtree.server.time;

import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;

/**
 * Derives the cluster's time from readings of the nodes' wall clocks, as an offset from this
 * process's monotonic clock. If a majority of the clocks is right, the true offset lies between the
 * highest value that a majority has reached and the lowest one that a majority has not exceeded.
 * The estimate moves only as far as needed to stay within these bounds, so it continues on the
 * monotonic clock while too few clocks answer or agree. Not thread-safe.
 */
final class ClockEstimator {
  /** Bounds that are this close confirm an estimate. A larger change of the estimate is a step. */
  static final long TOLERANCE_MILLIS = 250;

  /**
   * A step needs readings that were requested this long after its first sign. Readings of different
   * ages can show a majority that never existed.
   */
  static final long STEP_DELAY_MILLIS = 1000;

  /** A wall clock minus this process's monotonic clock, as far as the round trip bounds it. */
  record Reading(long requestMillis, long minOffsetMillis, long maxOffsetMillis) {
    /**
     * Returns the least that the offset differs in {@code other}, which is 0 or less if they
     * overlap.
     */
    long measureDistanceMillis(Reading other) {
      return Math.max(
          minOffsetMillis - other.maxOffsetMillis, other.minOffsetMillis - maxOffsetMillis);
    }
  }

  /**
   * The result of an update.
   *
   * @param offsetMillis empty until a majority of the clocks or a peer with a confirmed time
   *     answers
   * @param isConfirmed whether a majority has agreed on the offset, and none contradicts it now
   * @param hasMajority whether the last update had readings of a majority
   */
  record Estimate(OptionalLong offsetMillis, boolean isConfirmed, boolean hasMajority) {
    static final Estimate UNKNOWN = new Estimate(OptionalLong.empty(), false, false);
  }

  private record Bounds(long lower, long upper) {
    /** Requires at least {@code majority} readings. */
    static Bounds of(Collection<Reading> readings, int majority) {
      long[] lowers = readings.stream().mapToLong(Reading::minOffsetMillis).sorted().toArray();
      long[] uppers = readings.stream().mapToLong(Reading::maxOffsetMillis).sorted().toArray();
      return new Bounds(lowers[lowers.length - majority], uppers[majority - 1]);
    }

    boolean isNarrow() {
      return upper - lower <= TOLERANCE_MILLIS;
    }

    long clamp(long offsetMillis) {
      return Math.clamp(offsetMillis, lower, upper);
    }
  }

  private OptionalLong confirmedOffsetMillis = OptionalLong.empty();
  private OptionalLong doubtStartMillis = OptionalLong.empty();

  /** Starts from a peer's confirmed time, unless this process has one. */
  void adoptOffset(long offsetMillis) {
    if (confirmedOffsetMillis.isEmpty()) {
      confirmedOffsetMillis = OptionalLong.of(offsetMillis);
    }
  }

  /**
   * Returns the estimate at the monotonic time {@code nowMillis}.
   *
   * @param readings at most one for each of the {@code clockCount} clocks
   * @param ownOffsetMillis that of this node's wall clock, which has no error from a round trip
   */
  Estimate update(
      Collection<Reading> readings, int clockCount, long ownOffsetMillis, long nowMillis) {
    int majority = clockCount / 2 + 1;
    if (readings.size() < majority) {
      doubtStartMillis = OptionalLong.empty();
      return new Estimate(confirmedOffsetMillis, confirmedOffsetMillis.isPresent(), false);
    }
    Bounds bounds = Bounds.of(readings, majority);
    if (confirmedOffsetMillis.isEmpty()) {
      if (bounds.isNarrow()) {
        return confirm(bounds.clamp(ownOffsetMillis));
      }
      // The readings of further clocks usually end the disagreement.
      doubtStartMillis = OptionalLong.of(doubtStartMillis.orElse(nowMillis));
      return nowMillis < doubtStartMillis.getAsLong() + STEP_DELAY_MILLIS
          ? Estimate.UNKNOWN
          : doubt(bounds.lower);
    }
    long previous = confirmedOffsetMillis.getAsLong();
    if (isStep(bounds, previous)) {
      long startMillis = doubtStartMillis.orElse(nowMillis);
      doubtStartMillis = OptionalLong.of(startMillis);
      List<Reading> laterReadings =
          readings.stream()
              .filter(reading -> reading.requestMillis >= startMillis + STEP_DELAY_MILLIS)
              .toList();
      if (laterReadings.size() < majority
          || !isStep(Bounds.of(laterReadings, majority), previous)) {
        return doubt(Math.min(previous, bounds.upper));
      }
    }
    return confirm(bounds.clamp(bounds.isNarrow() ? ownOffsetMillis : previous));
  }

  private static boolean isStep(Bounds bounds, long offsetMillis) {
    return Math.abs(bounds.clamp(offsetMillis) - offsetMillis) > TOLERANCE_MILLIS;
  }

  private Estimate confirm(long offsetMillis) {
    confirmedOffsetMillis = OptionalLong.of(offsetMillis);
    doubtStartMillis = OptionalLong.empty();
    return new Estimate(confirmedOffsetMillis, true, true);
  }

  /** Takes the lowest plausible offset, because a timestamp that is too high cannot be undone. */
  private static Estimate doubt(long lowestOffsetMillis) {
    return new Estimate(OptionalLong.of(lowestOffsetMillis), false, true);
  }
}
