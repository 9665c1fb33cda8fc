package io.nomadtree.server.inspection;

import io.nomadtree.server.download.LatestRead;
import io.nomadtree.server.download.ReadServices;
import io.nomadtree.server.proto.FeedPage;
import io.nomadtree.server.proto.FeedQuery;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.time.ClusterTime;
import java.util.concurrent.CompletableFuture;

/**
 * The pages of the feed for one request. While the request waits for a verdict it calls no shard:
 * their {@link Notices} wake it. Its methods run one at a time.
 */
public final class FeedPoll {
  /**
   * Between two pages of a reader that waits, unless it is behind. A page closes a range on every
   * shard, which costs more than a few events do.
   */
  private static final long MIN_INTERVAL_MILLIS = 200;

  /**
   * Yields the timestamp up to which the feed may deliver. It is at most {@code latest}, and at
   * least {@code required} unless the archive is late.
   */
  public interface Gate {
    CompletableFuture<Long> limitFeed(long required, long latest, boolean isUrgent);
  }

  private final ReadServices reads;
  private final Notices notices;
  private final Gate gate;
  private final String subject;
  private final int maxCount;
  private final long waitMillis;
  private final long deadlineMillis;
  private long latest;
  private long noticedClock;
  private long lastPageMillis;

  /** Only a request that does not wait confirms that its page has every acknowledged commit. */
  public FeedPoll(
      ReadServices reads,
      Notices notices,
      Gate gate,
      String subject,
      int maxCount,
      long waitMillis) {
    this.reads = reads;
    this.notices = notices;
    this.gate = gate;
    this.subject = subject;
    this.maxCount = maxCount;
    this.waitMillis = waitMillis;
    deadlineMillis = getNowMillis() + waitMillis;
  }

  /** Yields the first verdicts after {@code position}. */
  public CompletableFuture<FeedPage> readFirstPage(long position) {
    long pauseMillis =
        Math.clamp(
            MIN_INTERVAL_MILLIS - getAgeMillis(position),
            0,
            Math.min(waitMillis, MIN_INTERVAL_MILLIS));
    return (waitMillis == 0
            ? reads.clock().probeAll()
            : Futures.delay(reads.router().getScheduler(), pauseMillis)
                .thenCompose(_ -> guessLatest()))
        .thenCompose(timestamp -> readPage(position, timestamp));
  }

  /** Yields true once a verdict can follow {@code position}, or false at the deadline. */
  public CompletableFuture<Boolean> awaitVerdict(long position) {
    if (getNowMillis() >= deadlineMillis || hasMore(position)) {
      return CompletableFuture.completedFuture(getNowMillis() < deadlineMillis);
    }
    long pauseMillis = Math.max(0, lastPageMillis + MIN_INTERVAL_MILLIS - getNowMillis());
    return Futures.delay(reads.router().getScheduler(), pauseMillis)
        .thenCompose(
            _ -> notices.awaitClockAbove(position, Math.max(0, deadlineMillis - getNowMillis())))
        .thenApply(
            clock -> {
              reads.clock().observe(clock);
              noticedClock = clock;
              return clock > position;
            });
  }

  public CompletableFuture<FeedPage> readNextPage(long position) {
    return guessLatest().thenCompose(timestamp -> readPage(position, timestamp));
  }

  /** Returns whether the last page was cut off before what the feed could have delivered. */
  public boolean hasMore(long position) {
    return position < latest;
  }

  private CompletableFuture<Long> guessLatest() {
    return CompletableFuture.completedFuture(LatestRead.guessTimestamp(reads.clock()));
  }

  private CompletableFuture<FeedPage> readPage(long position, long timestamp) {
    // A waiting reader takes what the archive has, and follows its ordinary rounds.
    long required =
        waitMillis == 0 ? timestamp : Math.min(Math.max(position + 1, noticedClock), timestamp);
    return gate.limitFeed(required, timestamp, /* isUrgent= */ waitMillis == 0)
        .thenCompose(
            through -> {
              latest = through;
              lastPageMillis = getNowMillis();
              FeedQuery query =
                  FeedQuery.newBuilder()
                      .setAfter(position)
                      .setThrough(through)
                      .setMaxCount(maxCount)
                      .build();
              return through <= position
                  ? CompletableFuture.completedFuture(
                      FeedPage.newBuilder().setAfter(position).setThrough(position).build())
                  : reads.runBudgeted(calls -> FeedMerger.readPage(calls, subject, query));
            });
  }

  private long getAgeMillis(long position) {
    ClusterTime time = reads.clock().getTime();
    return time.estimateUnixMillis() - time.getDateMillis(position);
  }

  private long getNowMillis() {
    return reads.clock().getMonotonicMillis();
  }
}
