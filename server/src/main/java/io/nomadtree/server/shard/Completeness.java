package io.nomadtree.server.shard;

import io.nomadtree.server.proto.PreparedRound;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/** Tells from any replica's store alone which commits it cannot lack. */
public final class Completeness {
  private Completeness() {}

  public static ShardCounters loadCounters(KeyValueStore store) {
    return Objects.requireNonNullElse(
        Messages.load(ShardCounters.parser(), store, ShardKeys.getCountersKey()),
        ShardCounters.getDefaultInstance());
  }

  /**
   * Returns a timestamp up to which no later entry of the shard's log can add a verdict or an
   * effect. An attempt that prepares in a later entry gets a proposal above the closed timestamp.
   */
  public static long computeCompleteThrough(KeyValueStore store, long term) {
    ShardCounters counters = loadCounters(store);
    AtomicLong timestamp =
        new AtomicLong(
            Math.min(counters.getClosed(), StoredOverride.getCompleteThrough(store, term)));
    Messages.forEach(
        PreparedRound.parser(),
        store,
        ShardKeys.getPreparedPrefix(),
        round -> timestamp.accumulateAndGet(round.getToken() - 1, Math::min));
    return Math.max(counters.getHorizon(), timestamp.get());
  }
}
