package io.nomadtree.server.replication;

import static io.nomadtree.server.replication.HistoryChecker.check;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.replication.proto.GroupPlacement;
import io.nomadtree.server.replication.proto.LogPosition;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.simulation.MemoryStore;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.WriteBatch;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * A state machine that stores the IDs of its entries, with a client of its log. It checks the
 * contracts of both interfaces, and reports to a {@link HistoryChecker}.
 */
final class CheckedReplica implements ReplicatedStateMachine {
  static final int HEADER_BYTES = 2 * Long.BYTES;

  private final int nodeId;
  private final Scheduler scheduler;
  private final HistoryChecker checker;
  private final ReplicatedLog log;
  private KeyValueStore store;
  private long lastAppliedId;
  private volatile int entryCount;
  private volatile long leaderTerm;

  CheckedReplica(
      int nodeId,
      int groupId,
      GroupPlacement placement,
      Scheduler scheduler,
      Replication replication,
      HistoryChecker checker) {
    this.nodeId = nodeId;
    this.scheduler = scheduler;
    this.checker = checker;
    log = replication.startReplica(groupId, placement, scheduler, this);
  }

  int getNodeId() {
    return nodeId;
  }

  int getEntryCount() {
    return entryCount;
  }

  /** Returns 0 unless this replica leads. */
  long getLeaderTerm() {
    return leaderTerm;
  }

  ReplicatedLog.LogStatus getStatus() {
    return log.getStatus();
  }

  void setPlacement(GroupPlacement placement) {
    log.setPlacement(placement);
  }

  /** Appends in the current term. The result tells whether the entry was acknowledged. */
  CompletableFuture<Boolean> append(int paddingBytes) {
    return appendInTerm(leaderTerm, paddingBytes);
  }

  CompletableFuture<Boolean> appendInTerm(long term, int paddingBytes) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    scheduler.execute(
        () -> {
          long id = checker.createId();
          byte[] entry =
              ByteBuffer.allocate(HEADER_BYTES + paddingBytes).putLong(id).putLong(term).array();
          observe(
              log.append(term, ByteString.copyFrom(entry)),
              term,
              () -> {
                check(lastAppliedId == id, "id=%d completes after id=%d", id, lastAppliedId);
                check(store.get(createKey(entryCount - 1)) != null, "id=%d is not written", id);
              },
              result);
        });
    return result;
  }

  /** Appends the entry {@code id}, and completes with its position if that is offered. */
  CompletableFuture<LogPosition> appendAndOffer(long id, int witnessNodeId) {
    CompletableFuture<LogPosition> offered = new CompletableFuture<>();
    scheduler.execute(
        () -> {
          byte[] entry = ByteBuffer.allocate(HEADER_BYTES).putLong(id).putLong(leaderTerm).array();
          var _ = log.append(leaderTerm, ByteString.copyFrom(entry));
          log.offerToWitness(leaderTerm, witnessNodeId, offered::complete);
        });
    return offered;
  }

  CommitWitness getWitness() {
    return log.getWitness();
  }

  /** Appends an entry that also forks the group. */
  CompletableFuture<Void> appendFork(int newGroupId) {
    byte[] entry =
        ByteBuffer.allocate(HEADER_BYTES).putLong(checker.createId()).putLong(leaderTerm).array();
    return Futures.composeOn(
        scheduler, () -> log.appendFork(leaderTerm, ByteString.copyFrom(entry), newGroupId));
  }

  /** The result tells whether the leadership was confirmed. */
  CompletableFuture<Boolean> confirmLeadership() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    scheduler.execute(
        () -> {
          long term = leaderTerm;
          long highestTerm = checker.getHighestLeaderTerm();
          observe(
              log.confirmLeadership(term),
              term,
              () ->
                  check(
                      term >= highestTerm, "term=%d is confirmed after term=%d", term, highestTerm),
              result);
        });
    return result;
  }

  /** A failed check is rethrown in a task, because a future would swallow it. */
  private void observe(
      CompletableFuture<Void> future,
      long term,
      Runnable checkSuccess,
      CompletableFuture<Boolean> result) {
    var _ =
        future.whenComplete(
            (_, failure) -> {
              try {
                check(
                    (failure == null) == (term != 0 && leaderTerm == term),
                    "failure=%s in term=%d with leaderTerm=%d",
                    failure,
                    term,
                    leaderTerm);
                if (failure == null) {
                  checkSuccess.run();
                } else {
                  check(
                      failure instanceof NomadtreeException e
                          && e.getCode() == ErrorCode.UNAVAILABLE,
                      "unexpected failure=%s",
                      failure);
                }
                result.complete(failure == null);
              } catch (AssertionError e) {
                scheduler.execute(
                    () -> {
                      throw e;
                    });
              }
            });
  }

  @Override
  public void load(KeyValueStore newStore) {
    check(leaderTerm == 0, "nodeId=%d loads a store while it leads", nodeId);
    store = newStore;
    int index = 0;
    try (KeyValueStore.Cursor cursor = store.openCursor()) {
      for (cursor.seek(new byte[] {1}); cursor.getKey() != null; cursor.next()) {
        check(ByteBuffer.wrap(cursor.getKey()).getInt(1) == index, "index=%d is missing", index);
        checker.checkEntry(nodeId, index++, ByteBuffer.wrap(cursor.getValue()).getLong());
      }
    }
    entryCount = index;
  }

  @Override
  public void apply(ByteString entry, WriteBatch batch) {
    ByteBuffer fields = entry.asReadOnlyByteBuffer();
    long id = fields.getLong();
    long term = fields.getLong();
    check(leaderTerm == 0 || leaderTerm == term, "term=%d is applied in term=%d", term, leaderTerm);
    int index = entryCount;
    checker.checkEntry(nodeId, index, id);
    batch.put(createKey(index), entry.toByteArray());
    lastAppliedId = id;
    entryCount = index + 1;
  }

  @Override
  public void onLeadershipGained(long term) {
    check(leaderTerm == 0, "nodeId=%d gains term=%d during term=%d", nodeId, term, leaderTerm);
    checker.checkLeader(nodeId, term, entryCount);
    leaderTerm = term;
  }

  @Override
  public void onLeadershipLost() {
    check(leaderTerm != 0, "nodeId=%d loses a leadership that it does not have", nodeId);
    leaderTerm = 0;
  }

  private static byte[] createKey(int index) {
    return ByteBuffer.allocate(5).put((byte) 1).putInt(index).array();
  }

  long getFlushCount() {
    return ((MemoryStore) store).getFlushCount();
  }

  void flushStore() {
    store.flush();
  }
}
