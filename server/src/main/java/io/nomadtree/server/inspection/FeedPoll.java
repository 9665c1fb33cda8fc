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

  /** The last page could reach {@code latest}, which the archive can keep below this. */
  private long requested;

  private long latest;
  private boolean isArchiveLate;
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
    if (getNowMillis() >= deadlineMillis || position < latest) {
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

  /**
   * Yields false only if no verdict follows {@code position}, archived or not. It fails with {@code
   * UNAVAILABLE} if only a late archive has kept the reader at {@code startPosition}.
   */
  public CompletableFuture<Boolean> hasMore(long startPosition, long position, boolean hasEvents) {
    // The archive is always a little behind a waiting reader, whose events must not wait for proof.
    if (position < latest || position >= requested || (waitMillis > 0 && hasEvents)) {
      return CompletableFuture.completedFuture(position < requested);
    }
    return readVerdicts(position, requested, 1)
        .thenApply(
            withheld -> {
              boolean hasMore =
                  withheld.getTransactionsCount() > 0 || withheld.getThrough() < requested;
              if (hasMore && isArchiveLate && position == startPosition) {
                throw Futures.createUnavailable(
                    "the feed withholds the next commits until the archive is known to have them;"
                        + " see 'nomadtree cluster status'");
              }
              return hasMore;
            });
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
              requested = timestamp;
              latest = through;
              isArchiveLate = through < required;
              lastPageMillis = getNowMillis();
              return readVerdicts(position, through, maxCount);
            });
  }

  private CompletableFuture<FeedPage> readVerdicts(long after, long through, int count) {
    FeedQuery query =
        FeedQuery.newBuilder().setAfter(after).setThrough(through).setMaxCount(count).build();
    return through <= after
        ? CompletableFuture.completedFuture(
            FeedPage.newBuilder().setAfter(after).setThrough(after).build())
        : reads.runBudgeted(calls -> FeedMerger.readPage(calls, subject, query));
  }

  private long getAgeMillis(long position) {
    ClusterTime time = reads.clock().getTime();
    return time.estimateUnixMillis() - time.getDateMillis(position);
  }

  private long getNowMillis() {
    return reads.clock().getMonotonicMillis();
  }
}
