package io.nomadtree.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.Finish;
import io.nomadtree.server.proto.PrepareRequest;
import io.nomadtree.server.proto.PrepareResponse;
import io.nomadtree.server.proto.PrepareResponse.Outcome;
import io.nomadtree.server.simulation.MemoryStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests for a lock that another attempt has held for two seconds. */
final class ParticipantTest {
  private static final AttemptKey SLOW_ATTEMPT = AttemptKey.newBuilder().setSequence(1).build();

  private final LeaderFixture leader = LeaderFixture.startLeader(new MemoryStore(), 1);
  private final Participant participant = new Participant(leader.leadership(), leader.router());

  @BeforeEach
  void holdLock() {
    participant.getLockTable().grant(SLOW_ATTEMPT, createLocks(), () -> 2);
    leader.simulation().runFor(2000);
  }

  @Test
  void refusesToWaitForUndecidedHolder() {
    assertThat(requestLock()).isCompletedWithValue(Outcome.BLOCKED_IN_DOUBT);
  }

  @Test
  void waitsForHolderWhoseAbortIsBeingLogged() {
    var _ = participant.finish(Finish.newBuilder().setAttempt(SLOW_ATTEMPT).build());
    assertThat(participant.holdsLocks(SLOW_ATTEMPT)).isTrue();

    assertThat(leader.awaitResult(requestLock())).isEqualTo(Outcome.PREPARED);
  }

  /** It has no priority, and asks for 1 s. */
  @Test
  void keepsOrderedAttemptOfEarlierReleaseInALongQueue() {
    LockKey key = LockKey.ofPartition(new NodeId(1, 0, 0));
    AttemptKey.Builder attempt =
        AttemptKey.newBuilder().setShardId(leader.leadership().getShardId());
    LockTable table = participant.getLockTable();
    LockHolder holder =
        table.grant(
            attempt.setSequence(3).build(), List.of(new LockEntry(key, Lock.EXCLUSIVE)), () -> 3);
    PackedWriter locks = new PackedWriter(64);
    PackedLocks.write(locks, key, Lock.EXCLUSIVE);
    CompletableFuture<PrepareResponse> response =
        participant.prepare(
            PrepareRequest.newBuilder()
                .setAttempt(attempt.setSequence(4))
                .setRound(1)
                .setLocks(locks.build())
                .setLockTimeoutMillis(1000)
                .build());

    leader.simulation().runFor(2500);
    table.release(holder);

    assertThat(leader.awaitResult(response).getOutcome()).isEqualTo(Outcome.PREPARED);
  }

  private CompletableFuture<Outcome> requestLock() {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    AttemptKey attempt = AttemptKey.newBuilder().setSequence(2).build();
    participant
        .getLockTable()
        .acquire(attempt, createLocks(), /* priority= */ 1, 50, outcome::complete);
    return outcome;
  }

  private static List<LockEntry> createLocks() {
    return List.of(new LockEntry(LockKey.ofPartition(NodeId.ROOT), Lock.EXCLUSIVE));
  }
}
