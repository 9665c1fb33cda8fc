package io.nomadtree.core;

import io.nomadtree.protocol.ErrorCode;

/**
 * Hybrid logical timestamps: 41 bits of milliseconds since 2025, a 10-bit counter, and the 12-bit
 * ID of the coordinating shard, which makes commit timestamps unique. The text form is 16
 * hexadecimal digits, and sorts in commit order.
 */
public final class Timestamps {
  public static final int SHARD_BITS = 12;

  static final int MILLIS_SHIFT = 22;

  private static final long EPOCH_MILLIS = 1_735_689_600_000L;

  /** Leaves two years of timestamps above the highest wall-clock reading. */
  private static final long MAX_MILLIS = (1L << 41) - (1L << 36);

  private Timestamps() {}

  /** Returns the lowest timestamp of a Unix time, if the {@link Timeline} has no correction. */
  public static long fromUnixMillis(long unixMillis) {
    return fromDurationMillis(
        Math.min(Math.max(unixMillis, EPOCH_MILLIS + 1) - EPOCH_MILLIS, MAX_MILLIS));
  }

  /** Returns the difference between two timestamps that are {@code millis} apart. */
  public static long fromDurationMillis(long millis) {
    return millis << MILLIS_SHIFT;
  }

  /** Returns the date of a timestamp, if the {@link Timeline} has no correction. */
  public static long toUnixMillis(long timestamp) {
    return (timestamp >>> MILLIS_SHIFT) + EPOCH_MILLIS;
  }

  /** Returns a timestamp above {@code timestamp} that only {@code shardId} can issue. */
  public static long getNext(long timestamp, int shardId) {
    return ((timestamp >>> SHARD_BITS) + 1) << SHARD_BITS | shardId;
  }

  public static String format(long timestamp) {
    return Hex.formatLong(timestamp);
  }

  public static long parse(String text) {
    Hex.checkDigits(text, 16, "timestamp");
    long timestamp = Hex.parseLong(text, 0, 16);
    if (timestamp < 0) {
      throw new NomadtreeException(
          ErrorCode.FUTURE_TIMESTAMP, "timestamp " + text + " is in the future");
    }
    return timestamp;
  }
}
