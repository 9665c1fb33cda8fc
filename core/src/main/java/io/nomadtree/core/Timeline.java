package io.nomadtree.core;

import io.nomadtree.protocol.TimeCorrection;
import io.nomadtree.protocol.TimeCorrections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The mapping between a cluster's timestamps and Unix times, which is monotonic in both directions.
 * A timestamp cannot be taken back, so once timestamps have run ahead of the clocks, a correction
 * assigns the current time to the next ones. Immutable.
 */
public final class Timeline {
  /** Of a cluster whose timestamps never ran ahead. */
  public static final Timeline UNCORRECTED = new Timeline(TimeCorrections.getDefaultInstance());

  /** The timestamps after a correction last at least this long. */
  private static final long MIN_LIFETIME_MILLIS = TimeUnit.DAYS.toMillis(30 * 365);

  private static final int MAX_CORRECTION_COUNT = 1000;

  private final TimeCorrections message;
  private final List<TimeCorrection> corrections;

  public Timeline(TimeCorrections message) {
    this.message = message;
    corrections = message.getCorrectionsList();
  }

  public TimeCorrections toMessage() {
    return message;
  }

  public long getVersion() {
    return message.getVersion();
  }

  /**
   * Returns the date of {@code timestamp}. For one that {@link #isUndated}, it is the time of the
   * correction, which is an upper bound.
   */
  public long toUnixMillis(long timestamp) {
    int index = findCorrectionIndex(timestamp);
    long unixMillis = getNominalMillis(index, timestamp);
    for (TimeCorrection later : corrections.subList(index + 1, corrections.size())) {
      unixMillis = Math.min(unixMillis, later.getUnixMillis());
    }
    return unixMillis;
  }

  /** Returns whether a later correction has proved that {@code timestamp} was issued too high. */
  public boolean isUndated(long timestamp) {
    return toUnixMillis(timestamp) < getNominalMillis(findCorrectionIndex(timestamp), timestamp);
  }

  /** Returns whether timestamps that are undated can have been issued before {@code unixMillis}. */
  public boolean hasCorrectionAfter(long unixMillis) {
    return !corrections.isEmpty()
        && corrections.get(corrections.size() - 1).getUnixMillis() > unixMillis;
  }

  /** Returns the timestamp that separates the dates before {@code unixMillis} from the others. */
  public long toTimestamp(long unixMillis) {
    long limit = Long.MAX_VALUE;
    for (int i = corrections.size() - 1; i >= 0; i--) {
      TimeCorrection correction = corrections.get(i);
      if (correction.getUnixMillis() <= unixMillis) {
        long elapsedMillis =
            Math.min(unixMillis - correction.getUnixMillis(), getLifetimeMillis(correction));
        return Math.min(
            limit, correction.getFirstTimestamp() + (elapsedMillis << getShift(correction)));
      }
      limit = correction.getFirstTimestamp() - 1;
    }
    return Math.min(limit, Timestamps.fromUnixMillis(unixMillis));
  }

  /**
   * Returns a timeline of {@code version} in which {@code firstTimestamp} has the date {@code
   * unixMillis}. It is first raised above the first timestamp of the last correction.
   */
  public Timeline addCorrection(long firstTimestamp, long unixMillis, long version) {
    TimeCorrection.Builder correction =
        TimeCorrection.newBuilder().setFirstTimestamp(firstTimestamp).setUnixMillis(unixMillis);
    for (TimeCorrection earlier : corrections) {
      correction.setFirstTimestamp(Math.max(firstTimestamp, earlier.getFirstTimestamp() + 1));
    }
    while (getShift(correction.build()) > 0
        && getLifetimeMillis(correction.build()) < MIN_LIFETIME_MILLIS) {
      correction.setScaleShift(correction.getScaleShift() + 1);
    }
    TimeCorrections.Builder result = message.toBuilder().setVersion(version);
    if (corrections.size() == MAX_CORRECTION_COUNT) {
      result.removeCorrections(0);
    }
    return new Timeline(result.addCorrections(correction).build());
  }

  /**
   * As {@link #addCorrection}, for clocks that have returned from a step at {@code stepTimestamp}.
   * The corrections since that step are withdrawn.
   */
  public Timeline addReturn(long stepTimestamp, long firstTimestamp, long unixMillis) {
    TimeCorrections earlier =
        TimeCorrections.newBuilder()
            .addAllCorrections(corrections.subList(0, findCorrectionIndex(stepTimestamp) + 1))
            .build();
    TimeCorrections.Builder result =
        new Timeline(earlier)
            .addCorrection(firstTimestamp, unixMillis, getVersion() + 1).message.toBuilder();
    int lastIndex = result.getCorrectionsCount() - 1;
    result.setCorrections(
        lastIndex, result.getCorrections(lastIndex).toBuilder().setStepTimestamp(stepTimestamp));
    return new Timeline(result.build());
  }

  /**
   * Returns the correction of the return, if {@code timestamp} is between a step and its return.
   */
  public Optional<TimeCorrection> findReturn(long timestamp) {
    return corrections.stream()
        .filter(
            correction ->
                correction.getStepTimestamp() != 0
                    && correction.getStepTimestamp() < timestamp
                    && timestamp < correction.getFirstTimestamp())
        .findFirst();
  }

  /** Returns -1 for a timestamp below all corrections. */
  private int findCorrectionIndex(long timestamp) {
    int index = corrections.size() - 1;
    while (index >= 0 && corrections.get(index).getFirstTimestamp() > timestamp) {
      index--;
    }
    return index;
  }

  private long getNominalMillis(int correctionIndex, long timestamp) {
    if (correctionIndex < 0) {
      return Timestamps.toUnixMillis(timestamp);
    }
    TimeCorrection correction = corrections.get(correctionIndex);
    return correction.getUnixMillis()
        + ((timestamp - correction.getFirstTimestamp()) >> getShift(correction));
  }

  /** A quarter of the remaining timestamps is reserved for the next correction. */
  private static long getLifetimeMillis(TimeCorrection correction) {
    return ((Long.MAX_VALUE - correction.getFirstTimestamp()) / 4 * 3) >> getShift(correction);
  }

  private static int getShift(TimeCorrection correction) {
    return Timestamps.MILLIS_SHIFT - correction.getScaleShift();
  }
}
