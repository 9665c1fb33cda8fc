package io.nomadtree.server.replication;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.replication.proto.Entry;
import io.nomadtree.server.replication.proto.GroupPlacement;
import io.nomadtree.server.replication.proto.IdleGroup;
import io.nomadtree.server.replication.proto.LogPosition;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.replication.proto.SnapshotChunk;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.storage.CorruptionException;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.StorageEngine;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of one replica. Startup, the installation of a snapshot and the repair of a
 * corrupt store all take one path: choose a state store, align the log with it, and start a new
 * {@link ActiveReplica}. All state is owned by the group's scheduler; the package-private methods
 * can be called on any thread.
 */
final class Replica implements ReplicatedLog {
  private static final int MAX_ENTRY_BYTES = 48 << 20;
  private static final long ACTIVATION_POLL_MILLIS = 100;
  private static final long RESIGNATION_TIMEOUT_MILLIS = 500;
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  private final ReplicaContext context;
  private final Scheduler scheduler;
  private final ReplicatedStateMachine stateMachine;
  private final ReplicaLog log;
  private final StateStoreFactory stores;
  private final BackgroundQueue background;
  private final SnapshotReceiver snapshotReceiver;

  /** Null while the replica changes its state store. */
  private @Nullable StateStore state;

  /** Likewise, and also null once the node is halted. */
  private @Nullable ActiveReplica active;

  private volatile GroupPlacement placement;
  private boolean isStopping;
  private volatile boolean isTickPending;
  private volatile @Nullable IdlePeriod idlePeriod;
  private volatile @Nullable CommitWitness witness;
  private volatile LogStatus status = new LogStatus(0, 0, 0, 0, RECOVERY_WAIT, null);

  Replica(
      ReplicaContext context,
      GroupPlacement placement,
      Scheduler groupScheduler,
      SharedLog sharedLog,
      StorageEngine engine,
      ReplicatedStateMachine stateMachine) {
    this.context = context;
    this.placement = placement;

    this.stateMachine = stateMachine;
    scheduler = new AdvancingScheduler(groupScheduler);
    log = new ReplicaLog(context.groupId(), sharedLog, scheduler);
    stores = new StateStoreFactory(engine, context.environment(), context.groupId());
    background = new BackgroundQueue(context.environment().getBulkPool(), scheduler);
    snapshotReceiver = new SnapshotReceiver(context, background, stores, this::installSnapshot);
  }

  @Override
  public CompletableFuture<Void> append(long term, ByteString entry) {
    if (entry.size() > MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException(
          "entry has %d bytes; the maximum is %d".formatted(entry.size(), MAX_ENTRY_BYTES));
    }
    return callSession(term, session -> session.append(entry));
  }

  @Override
  public void offerToWitness(long term, int nodeId, Consumer<LogPosition> onOffer) {
    LeaderSession session = active == null ? null : active.prepareRequest(term);
    if (session != null) {
      session.offerToWitness(nodeId, onOffer);
    }
  }

  @Override
  public @Nullable CommitWitness getWitness() {
    return witness;
  }

  @Override
  public CompletableFuture<Void> appendFork(long term, ByteString entry, int newGroupId) {
    return callSession(
        term,
        session ->
            session.appendEntry(Entry.newBuilder().setPayload(entry).setForkGroupId(newGroupId)));
  }

  @Override
  public void setPlacement(GroupPlacement latest) {
    scheduler.execute(
        () -> {
          placement = latest;
          if (active != null) {
            active.setPlacement(latest);
          }
        });
  }

  @Override
  public CompletableFuture<Void> confirmLeadership(long term) {
    return callSession(term, LeaderSession::confirmLeadership);
  }

  private CompletableFuture<Void> callSession(
      long term, Function<LeaderSession, CompletableFuture<Void>> request) {
    LeaderSession session = active == null ? null : active.prepareRequest(term);
    return session == null
        ? CompletableFuture.failedFuture(ActiveReplica.createNotLeaderException(context, term))
        : request.apply(session);
  }

  @Override
  public LogStatus getStatus() {
    return status;
  }

  void start() {
    scheduler.execute(() -> activate(stores.openLatestStore(), () -> {}));
  }

  /** Ends the replica's part in Raft, so that it rejoins if its log is no longer verified. */
  void requestRestart() {
    scheduler.execute(
        () -> {
          if (state != null) {
            StateStore current = state;
            deactivate();
            background.run(current.getStore()::flush, () -> activate(current, () -> {}));
          }
        });
  }

  void onMessage(int senderNodeId, ReplicaMessage message) {
    if (senderNodeId != context.nodeId()) {
      scheduler.execute(() -> handle(senderNodeId, message));
    }
  }

  void requestTick() {
    isTickPending = true;
    scheduler.execute(this::tick);
  }

  boolean isTickPending() {
    return isTickPending;
  }

  @Nullable IdlePeriod getIdlePeriod() {
    return idlePeriod;
  }

  void onIdleLeader(int senderNodeId, IdleGroup group) {
    scheduler.execute(
        () -> {
          if (active != null) {
            active.followIdleLeader(senderNodeId, group);
          }
        });
  }

  void onDisconnect(int peerNodeId) {
    scheduler.execute(
        () -> {
          if (active != null) {
            active.handleDisconnect(peerNodeId);
          }
        });
  }

  /** Runs {@code reader} on the scheduler, once the replica has a state store. */
  <T> CompletableFuture<T> inspect(Function<ReplicaView, T> reader) {
    CompletableFuture<ReplicaView> view = new CompletableFuture<>();
    CompletableFuture<T> result = view.thenApply(reader);
    scheduler.execute(() -> supplyView(view));
    return result;
  }

  private void supplyView(CompletableFuture<ReplicaView> view) {
    StateStore current = state;
    if (isStopping) {
      view.completeExceptionally(
          new NomadtreeException(
              ErrorCode.UNAVAILABLE,
              "the replica of groupId=" + context.groupId() + " has stopped"));
    } else if (current == null) {
      scheduler.schedule(() -> supplyView(view), ACTIVATION_POLL_MILLIS);
    } else {
      view.complete(
          new ReplicaView(
              current.getStore(),
              log.getTerm(),
              current.getAppliedIndex(),
              log.getLast(),
              !log.isIncomplete() && !log.isRolledBack(),
              /* isHalted= */ active == null,
              () ->
                  LongStream.rangeClosed(current.getAppliedIndex() + 1, log.getDurableIndex())
                      .mapToObj(index -> log.readEntry(index).getPayload())
                      .toList()));
    }
  }

  /** Yields the current state store, or an empty result unless it passes {@code isReady}. */
  CompletableFuture<Optional<StateStore>> findState(Predicate<KeyValueStore> isReady) {
    return CompletableFuture.supplyAsync(
        () -> Optional.ofNullable(state).filter(current -> isReady.test(current.getStore())),
        scheduler);
  }

  /** Yields true once the entries that {@code expected} has applied by now are deleted. */
  CompletableFuture<Boolean> deleteAppliedEntries(StateStore expected) {
    CompletableFuture<Boolean> deleted = new CompletableFuture<>();
    scheduler.execute(() -> deleteEntries(expected, expected.getAppliedIndex(), deleted));
    return deleted;
  }

  private void deleteEntries(
      StateStore expected, long lastIndex, CompletableFuture<Boolean> deleted) {
    if (active == null || !expected.equals(state)) {
      deleted.complete(false);
    } else if (active.truncateLogThrough(lastIndex)) {
      log.runWhenDurable(() -> deleted.complete(true));
    } else {
      scheduler.schedule(() -> deleteEntries(expected, lastIndex, deleted), ACTIVATION_POLL_MILLIS);
    }
  }

  /** Completes when the replica no longer uses its stores. */
  CompletableFuture<Void> stop() {
    CompletableFuture<Void> stopped = new CompletableFuture<>();
    Runnable finish =
        () -> {
          isStopping = true;
          if (active != null) {
            active.storeVouchers();
          }
          deactivate();
          log.runWhenDurable(() -> background.run(() -> {}, () -> stopped.complete(null)));
        };
    scheduler.execute(
        () -> {
          if (active == null) {
            finish.run();
          } else {
            // The target refuses the transfer if it is stopping too, and a member can be down.
            CompletableFuture<Void> timeout = new CompletableFuture<>();
            scheduler.schedule(() -> timeout.complete(null), RESIGNATION_TIMEOUT_MILLIS);
            var _ =
                CompletableFuture.anyOf(active.resign(), timeout)
                    .whenCompleteAsync((_, _) -> finish.run(), scheduler);
          }
        });
    return stopped;
  }

  /** Completes when the replica has stopped, and its entries and its store are gone. */
  CompletableFuture<Void> delete() {
    CompletableFuture<Void> deleted = new CompletableFuture<>();
    scheduler.execute(() -> deleteOnceActive(deleted));
    return deleted;
  }

  private void deleteOnceActive(CompletableFuture<Void> deleted) {
    StateStore current = state;
    if (current == null || log.isHalted()) {
      scheduler.schedule(() -> deleteOnceActive(deleted), ACTIVATION_POLL_MILLIS);
      return;
    }
    isStopping = true;
    deactivate();
    // The term stays, and a later replica of the group on this node has to rejoin.
    log.markLost(LogPositions.START);
    log.clearVoteFloor();
    log.reset(LogPositions.START);
    log.runWhenDurable(() -> background.run(current::delete, () -> deleted.complete(null)));
  }

  private void handle(int senderNodeId, ReplicaMessage message) {
    if (active == null || state == null) {
      return;
    }
    if (message.hasSnapshotChunk()) {
      SnapshotChunk chunk = message.getSnapshotChunk();
      boolean isNeeded =
          message.getTerm() == log.getTerm() && state.getAppliedIndex() < chunk.getLogBaseIndex();
      snapshotReceiver.handleChunk(senderNodeId, chunk, isNeeded);
    } else if (active.hasDiverged(message)) {
      // The log goes first: a restart must not replay it into the new store.
      log.markLost(LogPositions.START);
      log.reset(LogPositions.START);
      replaceStore(state, "it holds committed entries that the leader does not have");
    } else {
      active.handle(senderNodeId, message);
    }
  }

  private void tick() {
    isTickPending = false;
    if (isStopping) {
      return;
    }
    if (state != null && state.isCorrupt()) {
      replaceStore(state, "it is corrupt");
    } else if (active != null) {
      active.tick();
      snapshotReceiver.tick();
    }
  }

  private void installSnapshot(StateStore snapshot) {
    StateStore previous = state;
    if (previous == null || previous.getAppliedIndex() >= snapshot.getAppliedIndex()) {
      background.run(snapshot::delete);
      return;
    }
    LOGGER.info(
        "Group {}: installing a snapshot at index {}",
        context.groupId(),
        snapshot.getAppliedIndex());
    ActiveReplica closed = Objects.requireNonNull(active);
    closed.close();
    snapshot.readFork().ifPresent(closed::completeFork);
    deactivate();
    activate(snapshot, previous::delete);
  }

  /** Continues with an empty store, which the log or a snapshot will fill. */
  private void replaceStore(StateStore damaged, String reason) {
    LOGGER.error("Group {}: quarantining the state store, because {}", context.groupId(), reason);
    deactivate();
    log.runWhenDurable(
        () ->
            background.supply(
                () -> {
                  damaged.quarantine();
                  return stores.createStore();
                },
                empty -> activate(empty, () -> {})));
  }

  /**
   * Starts running on {@code durableState}, once the log is durable and so can be read.
   *
   * @param cleanUp runs in the background after the state machine has loaded the store
   */
  private void activate(StateStore durableState, Runnable cleanUp) {
    log.runWhenDurable(
        () -> {
          alignLog(durableState.getAppliedPosition());
          log.runWhenDurable(
              () -> {
                if (!isStopping) {
                  state = durableState;
                  active =
                      new ActiveReplica(
                          context,
                          scheduler,
                          background,
                          log,
                          durableState,
                          stateMachine,
                          placement);
                  if (log.isHalted()) {
                    active.close();
                    active = null;
                  }
                  background.run(cleanUp);
                }
              });
        });
  }

  /** Makes the log include {@code applied}, and discards it if it does not lead on from there. */
  private void alignLog(LogPosition applied) {
    if (applied.getIndex() < log.getBase().getIndex()) {
      log.markLost(log.getLast());
      log.reset(applied);
    } else if (applied.getIndex() > log.getLast().getIndex()
        || !applied.equals(log.readPosition(applied.getIndex()))) {
      log.reset(applied);
    }
    log.setCommitIndex(Math.max(log.getCommitIndex(), applied.getIndex()));
    if (applied.getTerm() > log.getTerm()) {
      log.setTerm(applied.getTerm(), context.nodeId());
    }
  }

  private void deactivate() {
    ActiveReplica closing = active;
    active = null;
    state = null;
    snapshotReceiver.abortTransfer();
    if (closing != null) {
      closing.close();
    }
  }

  private void runAndAdvance(Runnable task) {
    try {
      task.run();
      if (active != null) {
        active.advance();
      }
    } catch (CorruptionException e) {
      if (state == null || !state.isCorrupt()) {
        // It is not the current state store. The node stops, and its next start repairs the damage.
        throw e;
      }
      replaceStore(state, "it is corrupt: " + e.getMessage());
    }
    log.submit();
    publishStatus();
  }

  private void publishStatus() {
    idlePeriod = active == null ? null : active.getIdlePeriod();
    witness = active == null ? null : active.getWitness();
    status =
        active == null || state == null
            ? new LogStatus(0, log.getTerm(), 0, 0, describeInactivity(), null)
            : new LogStatus(
                active.getLeaderNodeId(),
                log.getTerm(),
                log.getCommitIndex(),
                state.getAppliedIndex(),
                active.describeWait(),
                active.getCommittedConfiguration());
  }

  private String describeInactivity() {
    if (isStopping) {
      return "";
    }
    return log.isHalted()
        ? "a restore into a new cluster, because 'cluster salvage' has halted this node for good"
        : RECOVERY_WAIT;
  }

  /** Follows every task with {@link ActiveReplica#advance}, so no part calls back into another. */
  private final class AdvancingScheduler implements Scheduler {
    private final Scheduler delegate;

    AdvancingScheduler(Scheduler delegate) {
      this.delegate = delegate;
    }

    @Override
    public void execute(Runnable task) {
      delegate.execute(() -> runAndAdvance(task));
    }

    @Override
    public Timer schedule(Runnable task, long delayMillis) {
      return delegate.schedule(() -> runAndAdvance(task), delayMillis);
    }
  }
}
