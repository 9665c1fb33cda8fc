package io.nomadtree.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.PrepareResponse.Outcome;
import io.nomadtree.server.simulation.MemoryStore;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The order of grants. An upload's number is its priority, so upload 1 is the oldest. */
final class LockTableTest {
  private static final long TIMEOUT_MILLIS = 10_000;

  private final LeaderFixture leader = LeaderFixture.startLeader(new MemoryStore(), 1);
  private final LockTable table = new LockTable(leader.leadership());

  @Test
  void servesOldestUploadFirst() {
    assertGranted(acquire(3, createEntry(1, Lock.EXCLUSIVE)));
    CompletableFuture<Outcome> younger = acquire(2, createEntry(1, Lock.EXCLUSIVE));
    CompletableFuture<Outcome> older = acquire(1, createEntry(1, Lock.EXCLUSIVE));

    release(3);

    assertGranted(older);
    assertThat(younger).isNotDone();
  }

  @Test
  void keepsClaimOnKeyThatHasDrained() {
    assertGranted(acquire(1, createEntry(1, Lock.WRITE)));
    assertGranted(acquire(2, createEntry(2, Lock.WRITE)));
    CompletableFuture<Outcome> move =
        acquire(3, createEntry(1, Lock.EXCLUSIVE), createEntry(2, Lock.EXCLUSIVE));
    release(1);
    CompletableFuture<Outcome> order = acquire(4, createEntry(1, Lock.WRITE));
    assertThat(order).isNotDone();

    release(2);
    assertGranted(move);
    release(3);
    assertGranted(order);
  }

  @Test
  void grantsRequestThatCommutesWithClaim() {
    assertGranted(acquire(1, createEntry(1, Lock.EXCLUSIVE)));
    assertGranted(acquire(2, createEntry(2, Lock.EXCLUSIVE)));
    CompletableFuture<Outcome> waiter =
        acquire(3, createEntry(1, Lock.WRITE), createEntry(2, Lock.WRITE));
    release(1);

    assertGranted(acquire(4, createEntry(1, Lock.WRITE)));
    assertThat(waiter).isNotDone();
  }

  @Test
  void laterRoundPassesOnlyWaiterThatItBlocks() {
    assertGranted(acquire(1, createEntry(1, Lock.WRITE)));
    assertGranted(acquire(3, createEntry(2, Lock.WRITE)));
    assertGranted(acquire(4, createEntry(3, Lock.WRITE)));
    assertThat(acquire(2, createEntry(1, Lock.EXCLUSIVE), createEntry(2, Lock.EXCLUSIVE)))
        .isNotDone();

    assertGranted(acquire(3, createEntry(1, Lock.WRITE)));
    assertThat(acquire(4, createEntry(1, Lock.WRITE))).isNotDone();
  }

  @Test
  void waitsForLiveHolderUntilItOutlastsItsLockTimeout() {
    assertGranted(acquire(1, createEntry(1, Lock.WRITE)));
    leader.simulation().runFor(TIMEOUT_MILLIS);
    CompletableFuture<Outcome> waiter = acquire(2, createEntry(1, Lock.EXCLUSIVE));
    assertThat(waiter).isNotDone();

    leader.simulation().runFor(4000);

    // The check that a release or a poll causes also ends the claim.
    table.serveWaiters();
    assertThat(waiter).isCompletedWithValue(Outcome.BLOCKED_IN_DOUBT);
    assertGranted(acquire(3, createEntry(1, Lock.WRITE)));
  }

  private CompletableFuture<Outcome> acquire(int upload, LockEntry... locks) {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    table.acquire(
        createKey(upload), Arrays.asList(locks), upload, TIMEOUT_MILLIS, outcome::complete);
    return outcome;
  }

  private void release(int upload) {
    table.release(Objects.requireNonNull(table.getHolder(createKey(upload))));
  }

  private static AttemptKey createKey(int upload) {
    return AttemptKey.newBuilder().setShardId(1).setSequence(upload).build();
  }

  private static LockEntry createEntry(long placementKey, Lock lock) {
    return new LockEntry(LockKey.ofPartition(new NodeId(placementKey, 0, 0)), lock);
  }

  private static void assertGranted(CompletableFuture<Outcome> outcome) {
    assertThat(outcome).isCompletedWithValue(Outcome.PREPARED);
  }
}
