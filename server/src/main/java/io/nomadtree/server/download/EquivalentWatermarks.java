package io.nomadtree.server.download;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Maps the watermarks between two changes of a partition to the lowest one seen, so that downloads
 * that a change has overtaken go on sharing cached pages. Thread-safe.
 */
final class EquivalentWatermarks {
  private static final int MAX_ENTRY_COUNT = 10_000;

  private record Interval(long placementKey, long nextChange) {}

  private final Cache<Interval, Long> lowestWatermarks =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_ENTRY_COUNT).build();

  /**
   * Returns a watermark at which the partition is as at {@code watermark}, which is final there.
   *
   * @param horizon the changes at or below it can be missing. It can advance during a read
   * @param findNextChange returns the partition's first change above a timestamp
   */
  long find(
      long placementKey, long watermark, LongSupplier horizon, LongUnaryOperator findNextChange) {
    Interval interval = new Interval(placementKey, findNextChange.applyAsLong(watermark));
    // Never a higher one: the caller's reader can lack the commits above its own watermark.
    long lowest = lowestWatermarks.asMap().merge(interval, watermark, Math::min);
    // A change can have arrived in the interval since that watermark was recorded.
    return findNextChange.applyAsLong(lowest) > watermark && lowest >= horizon.getAsLong()
        ? lowest
        : watermark;
  }
}
