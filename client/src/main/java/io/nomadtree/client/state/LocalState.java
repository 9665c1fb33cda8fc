package io.nomadtree.client.state;

import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.client.view.LocalView;
import io.nomadtree.client.view.TreeReader;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.Scope;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The store, outbox and local view of one device, behind one lock. The lock is never held during
 * network I/O or while a listener runs. {@link SyncState} makes the changes that a sync causes.
 * Internal to the SDK; thread-safe.
 */
public final class LocalState implements AutoCloseable {
  public final Listeners<ChangeCause> changeListeners = new Listeners<>();
  public final Listeners<Verdict> verdictListeners = new Listeners<>();

  final DeviceStore store;
  final Outbox outbox;
  final ClientOptions options;
  private final ReentrantLock lock = new ReentrantLock();

  /** Built on first use, so that a sync with many verdict frames replays the outbox once. */
  private @Nullable LocalView view;

  private boolean isClosed;

  public LocalState(DeviceStore store, ClientOptions options) {
    this.store = store;
    this.options = options;
    outbox = new Outbox(store);
  }

  public DeviceState getState() {
    return runLocked(store::readState);
  }

  public <T extends @Nullable Object> T read(Function<TreeReader, T> query) {
    return runLocked(() -> query.apply(getView()));
  }

  /** Saves the transactions that {@code body} adds, or none if it throws. */
  public List<SavedTransaction> saveTransactions(Consumer<TransactionBatch> body) {
    return saveTransactions(body, ChangeCause.TRANSACTION_SAVED);
  }

  List<SavedTransaction> saveTransactions(Consumer<TransactionBatch> body, ChangeCause cause) {
    List<SavedTransaction> saved =
        runBatch(
            batch -> {
              body.accept(batch);
              return batch.save();
            });
    if (!saved.isEmpty()) {
      changeListeners.publish(cause);
    }
    return saved;
  }

  /** Runs {@code action}, and removes from the view whatever it has added and not saved. */
  public <T> T runBatch(Function<TransactionBatch, T> action) {
    return runExclusive(
        () -> {
          LocalView currentView = getView();
          try {
            return action.apply(
                new TransactionBatch(store.readState(), outbox, currentView, options));
          } finally {
            currentView.discardChanges();
          }
        });
  }

  public void setSubscriptions(List<Subscription> subscriptions) {
    Scope.of(subscriptions);
    updateState(state -> state.clearSubscriptions().addAllSubscriptions(subscriptions));
  }

  public void resetCache() {
    runExclusive(
        () -> {
          DeviceState.Builder state = store.readState().toBuilder().clearResumeToken();
          store.discardStagedChunks(state.build());
          store.applyDownload(state.clearCursor().clearScope().build(), List.of(), true);
          invalidateView();
        });
    changeListeners.publish(ChangeCause.CACHE_RESET);
  }

  public int getPendingCount() {
    return runLocked(() -> outbox.getPending().size());
  }

  public List<Transaction> getPendingTransactions() {
    return runLocked(
        () ->
            outbox.getPending().stream()
                .map(OutboxEntry::transaction)
                .collect(Collectors.toList()));
  }

  public @Nullable Verdict findVerdict(TransactionId id) {
    OutboxEntry entry = this.<@Nullable OutboxEntry>runLocked(() -> store.findEntry(id.getNonce()));
    return entry != null && entry.transaction().getId().equals(id) ? entry.verdict() : null;
  }

  public List<TransactionRecord> getRefusals() {
    return runLocked(
        () -> {
          Set<TransactionId> resolvedIds = outbox.getPendingResolutions();
          Map<TransactionId, TransactionRecord> latestAttempts = new LinkedHashMap<>();
          for (OutboxEntry entry : outbox.getUnresolved()) {
            latestAttempts.put(
                Resolutions.getFirstAttempt(entry.transaction()),
                TransactionRecord.newBuilder()
                    .setTransaction(entry.transaction())
                    .setVerdict(Outbox.getVerdict(entry))
                    .build());
          }
          latestAttempts.keySet().removeAll(resolvedIds);
          return new ArrayList<>(latestAttempts.values());
        });
  }

  @Override
  public void close() {
    lock.lock();
    try {
      if (!isClosed) {
        isClosed = true;
        store.close();
      }
    } finally {
      lock.unlock();
    }
  }

  void updateState(Consumer<DeviceState.Builder> change) {
    runExclusive(
        () -> {
          DeviceState.Builder state = store.readState().toBuilder();
          change.accept(state);
          store.writeEntries(state.build(), List.of());
        });
  }

  void invalidateView() {
    view = null;
  }

  <T extends @Nullable Object> T runLocked(Supplier<T> action) {
    lock.lock();
    try {
      if (isClosed) {
        throw new IllegalStateException("the device is closed");
      }
      return action.get();
    } finally {
      lock.unlock();
    }
  }

  /** Runs a change. Inside a callback it would corrupt the view that the callback uses. */
  <T> T runExclusive(Supplier<T> change) {
    if (lock.isHeldByCurrentThread()) {
      throw new IllegalStateException("the device cannot be changed inside transact or read");
    }
    return runLocked(change);
  }

  void runExclusive(Runnable change) {
    runExclusive(
        () -> {
          change.run();
          return change;
        });
  }

  private LocalView getView() {
    if (view == null) {
      view = buildView();
    }
    return view;
  }

  private LocalView buildView() {
    DeviceState state = store.readState();
    LocalView newView = new LocalView(store, Scope.of(state.getScopeList()), state.getWatermark());
    for (OutboxEntry entry : outbox.getUncovered()) {
      Verdict verdict = Outbox.getVerdict(entry);
      // A copy of the store can have uploaded it, so that a download covered it before its verdict.
      boolean isInReplica =
          verdict.getEpoch() == state.getEpoch() && verdict.getTimestamp() <= state.getWatermark();
      if (verdict.getStatus() == VerdictStatus.COMMITTED && !isInReplica) {
        newView.applyCommitted(entry.transaction(), verdict);
      }
    }
    outbox.getPending().forEach(entry -> newView.applyPending(entry.transaction()));
    newView.keepChanges();
    return newView;
  }
}
