package io.nomadtree.server.restore;

import io.nomadtree.core.Timeline;
import io.nomadtree.core.Timestamps;
import java.time.Instant;
import java.util.function.ToLongFunction;

/** The point up to which a restore takes the history of {@code epoch}. */
public record Cut(int epoch, long timestamp, Instant time) {
  /** Which cut an operator asks for. It yields a timestamp under the timeline of an epoch. */
  public interface Target extends ToLongFunction<Timeline> {
    Target LATEST = _ -> Long.MAX_VALUE;

    static Target ofTimestamp(long timestamp) {
      return _ -> timestamp;
    }

    static Target ofTime(Instant time) {
      long unixMillis = time.toEpochMilli();
      return timeline -> timeline.toTimestamp(unixMillis);
    }
  }

  static Cut of(ArchivedEpoch epoch, long timestamp) {
    return new Cut(
        epoch.getEpoch(),
        timestamp,
        Instant.ofEpochMilli(epoch.getTimeline().toUnixMillis(timestamp)));
  }

  public String formatTimestamp() {
    return "%s (%s)".formatted(Timestamps.format(timestamp), time);
  }
}
