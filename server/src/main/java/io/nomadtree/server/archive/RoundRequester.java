package io.nomadtree.server.archive;

import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Leadership;

/**
 * Asks the root's leader for rounds until a manifest covers a shard's entries, and measures how
 * long that takes. Confined to the shard's scheduler, except for {@link #getLagMillis}.
 */
final class RoundRequester {
  private static final long RETRY_DELAY_MILLIS = 250;
  private static final long NEVER = Long.MAX_VALUE;

  private final Leadership leadership;
  private final ShardRouter router;
  private long highestTimestamp;

  /** When the first entry arrived that the request in progress does not cover. */
  private long nextSinceMillis = NEVER;

  private volatile long waitingSinceMillis = NEVER;

  RoundRequester(Leadership leadership, ShardRouter router) {
    this.leadership = leadership;
    this.router = router;
  }

  long getLagMillis() {
    long sinceMillis = waitingSinceMillis;
    return sinceMillis == NEVER ? 0 : getNowMillis() - sinceMillis;
  }

  void requestRound(long timestamp) {
    highestTimestamp = timestamp;
    if (waitingSinceMillis == NEVER) {
      waitingSinceMillis = getNowMillis();
      leadership.execute(this::sendRequest);
    } else if (nextSinceMillis == NEVER) {
      nextSinceMillis = getNowMillis();
    }
  }

  private void sendRequest() {
    nextSinceMillis = NEVER;
    Futures.onComplete(
        ArchiveGate.requestManifest(router, highestTimestamp, /* isUrgent= */ false),
        leadership,
        response -> {
          if (response.getArchivedTimestamp() >= highestTimestamp) {
            waitingSinceMillis = NEVER;
          } else {
            waitingSinceMillis = nextSinceMillis;
            sendRequest();
          }
        },
        _ -> leadership.schedule(this::sendRequest, RETRY_DELAY_MILLIS));
  }

  private long getNowMillis() {
    return leadership.getEnvironment().getMonotonicMillis();
  }
}
