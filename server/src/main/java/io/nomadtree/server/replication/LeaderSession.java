package io.nomadtree.server.replication;

import com.google.protobuf.ByteString;
import io.nomadtree.server.replication.proto.Entry;
import io.nomadtree.server.replication.proto.LogPosition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The appends and leadership confirmations of one term, from {@code onLeadershipGained} to {@code
 * onLeadershipLost}. Requests are queued, so those of one task share a message and a disk write.
 * Owned by the group's scheduler.
 */
final class LeaderSession {
  private final int term;
  private final RaftDriver driver;
  private final Executor scheduler;
  private final Deque<Entry> queuedEntries = new ArrayDeque<>();

  /** One for each entry of this session that is not applied yet, in log order. */
  private final Deque<CompletableFuture<Void>> appendFutures = new ArrayDeque<>();

  private final Deque<CompletableFuture<Void>> confirmationFutures = new ArrayDeque<>();
  private final List<Runnable> queuedOffers = new ArrayList<>();
  private @Nullable CompletableFuture<?> confirmationRound;

  /** How many of {@code confirmationFutures} were requested before the round began. */
  private int roundSize;

  private boolean isWakeUpScheduled;

  /** {@code scheduler} must call {@link #submitRequests} after each task. */
  LeaderSession(int term, RaftDriver driver, Executor scheduler) {
    this.term = term;
    this.driver = driver;
    this.scheduler = scheduler;
  }

  int getTerm() {
    return term;
  }

  boolean hasRequests() {
    return !appendFutures.isEmpty() || !confirmationFutures.isEmpty();
  }

  CompletableFuture<Void> append(ByteString payload) {
    return appendEntry(Entry.newBuilder().setPayload(payload));
  }

  /** Appends an entry that the state machine does not see. */
  CompletableFuture<Void> appendBarrier() {
    return appendEntry(Entry.newBuilder());
  }

  CompletableFuture<Void> appendEntry(Entry.Builder entry) {
    queuedEntries.add(entry.setTerm(term).build());
    return addFuture(appendFutures);
  }

  void offerToWitness(int nodeId, Consumer<LogPosition> onOffer) {
    queuedOffers.add(() -> driver.offerToWitness(nodeId, onOffer));
    wakeUp();
  }

  CompletableFuture<Void> confirmLeadership() {
    return addFuture(confirmationFutures);
  }

  private CompletableFuture<Void> addFuture(Deque<CompletableFuture<Void>> futures) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    futures.add(future);
    wakeUp();
    return future;
  }

  private void wakeUp() {
    if (!isWakeUpScheduled) {
      isWakeUpScheduled = true;
      scheduler.execute(() -> isWakeUpScheduled = false);
    }
  }

  /** Hands the queued requests to Raft, as far as it has capacity. */
  void submitRequests() {
    long entryCount = countAppendableEntries();
    if (entryCount > 0) {
      List<Entry> entries = new ArrayList<>();
      while (entries.size() < entryCount) {
        entries.add(queuedEntries.remove());
      }
      driver.append(entries);
    }
    if (queuedEntries.isEmpty()) {
      queuedOffers.forEach(Runnable::run);
    }
    queuedOffers.clear();
    if (confirmationRound == null && !confirmationFutures.isEmpty()) {
      roundSize = confirmationFutures.size();
      confirmationRound = driver.confirmLeadership();
    }
  }

  /**
   * A configuration waits until all earlier entries are committed. Otherwise a new voter could help
   * to commit them while only the leader's disk says that it votes.
   */
  private long countAppendableEntries() {
    long capacity = driver.getAppendCapacity();
    long count = 0;
    for (Entry entry : queuedEntries) {
      if (count >= capacity
          || (entry.hasConfiguration() && (count > 0 || !driver.isLogCommitted()))) {
        break;
      }
      count++;
    }
    return count;
  }

  /** Completes the append of the entry that was just applied. */
  void completeAppend() {
    appendFutures.remove().complete(null);
  }

  /** Completes the confirmations of a finished round, and makes room for waiting requests. */
  void completeRound() {
    if (confirmationRound != null && confirmationRound.isDone()) {
      confirmationRound.join();
      confirmationRound = null;
      for (int i = 0; i < roundSize; i++) {
        confirmationFutures.remove().complete(null);
      }
    }
    if ((confirmationRound == null && !confirmationFutures.isEmpty())
        || countAppendableEntries() > 0) {
      wakeUp();
    }
  }

  void failRequests(RuntimeException failure) {
    appendFutures.forEach(future -> future.completeExceptionally(failure));
    confirmationFutures.forEach(future -> future.completeExceptionally(failure));
  }
}
