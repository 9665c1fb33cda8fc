package io.nomadtree.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.PreparedRound;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.simulation.MemoryStorageEngine;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.WriteBatch;
import org.junit.jupiter.api.Test;

/** The timestamp up to which a replica that has applied the entries so far lacks no commit. */
class CompletenessTest {
  private static final AttemptKey ATTEMPT = AttemptKey.newBuilder().setShardId(1).build();

  private final KeyValueStore store = new MemoryStorageEngine().openStore("shard");
  private final Leadership leadership = LeaderFixture.startLeader(store, 1000).leadership();

  @Test
  void staysBelowAnUndecidedAttemptOfTheShard() {
    long undecided = leadership.issueVerdictTimestamp(ATTEMPT);
    long later = leadership.issueTimestamp();

    assertThat(logCounters(ShardCounters.newBuilder().setClock(later))).isEqualTo(undecided - 1);

    leadership.endAttempt(ATTEMPT);
    assertThat(logCounters(ShardCounters.newBuilder().setClock(later))).isEqualTo(later);
  }

  @Test
  void staysBelowAPreparedAttemptOfAnotherShard() {
    long token = leadership.issueTimestamp();
    PreparedRound.Builder round = PreparedRound.newBuilder().setAttempt(ATTEMPT).setToken(token);
    applyEntry(ShardEntry.newBuilder().setPrepare(round));

    assertThat(logCounters(ShardCounters.newBuilder().setClock(leadership.issueTimestamp())))
        .isEqualTo(token - 1);
  }

  /** The leader that logs a ceiling goes on to issue timestamps below it. */
  @Test
  void followsTheReadsAndNotTheirCeiling() {
    long read = leadership.issueTimestamp();

    assertThat(logCounters(ShardCounters.newBuilder().setCeiling(read + (1L << 32))))
        .isEqualTo(read);
  }

  private long logCounters(ShardCounters.Builder counters) {
    ShardEntry.Builder entry = ShardEntry.newBuilder().setCounters(counters);
    var _ = leadership.append(entry);
    applyEntry(entry);
    return Completeness.computeCompleteThrough(store, leadership.getTerm());
  }

  private void applyEntry(ShardEntry.Builder entry) {
    WriteBatch batch = new WriteBatch();
    leadership.getState().apply(entry.build().toByteString(), batch);
    store.write(batch);
  }
}
