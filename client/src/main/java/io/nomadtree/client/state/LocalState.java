package io.nomadtree.client.state;

import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.query.QueryCache;
import io.nomadtree.client.state.SubjectStores.SubjectStore;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.client.store.StoreException;
import io.nomadtree.client.view.LocalView;
import io.nomadtree.client.view.TreeReader;
import io.nomadtree.core.Claims;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.Scope;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.rules.CompiledRules;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Resolution;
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
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The stores of one device, and the current token subject's local view, behind one lock. The lock
 * is never held during network I/O or while a listener runs. {@link SyncState} makes the changes
 * that a sync causes. Internal to the SDK; thread-safe.
 */
public final class LocalState implements AutoCloseable {
  public final Listeners<ChangeCause> changeListeners = new Listeners<>();
  public final Listeners<Verdict> verdictListeners = new Listeners<>();
  public final Listeners<Resolution> resolutionListeners = new Listeners<>();

  final ClientOptions options;

  /** Those of the current subject. */
  final QueryCache queries = new QueryCache();

  final DownloadChanges downloadChanges = new DownloadChanges(queries);
  private final SubjectStores stores;
  private final ReentrantLock lock = new ReentrantLock();
  private final AtomicLong lastTokenNumber = new AtomicLong();

  /** Built on first use, so that a sync with many verdict frames replays the outbox once. */
  private @Nullable LocalView view;

  /** Those of the last view. */
  private CompiledRules rules = CompiledRules.NONE;

  /** A listener that reads the damaged nodes again must not cause another report. */
  private boolean isDamageReported;

  private long selectedTokenNumber;
  private boolean isClosed;

  public LocalState(DeviceStore store, ClientOptions options) {
    this.options = options;
    stores = new SubjectStores(store, findSubject());
  }

  /** Call it before asking for a token. The result orders that token among those of all threads. */
  long drawTokenNumber() {
    return lastTokenNumber.incrementAndGet();
  }

  /**
   * Returns the store of {@code subject}, or the current one if {@code subject} is empty. The
   * device shows that store, unless a later token has been seen.
   */
  SubjectStore selectSubject(long tokenNumber, String subject) {
    SubjectStore former = getCurrentStore();
    SubjectStore selected =
        runExclusive(
            () -> {
              if (!subject.isEmpty() && tokenNumber > selectedTokenNumber) {
                selectedTokenNumber = tokenNumber;
                if (stores.trySwitch(subject)) {
                  invalidateView();
                  queries.clear();
                }
              }
              return stores.getStore(subject);
            });
    if (!selected.equals(former) && selected.equals(getCurrentStore())) {
      changeListeners.publish(ChangeCause.SUBJECT_CHANGED);
    }
    return selected;
  }

  /** Makes the device show the store of the current token's subject. */
  public void refreshSubject() {
    selectTokenSubject();
  }

  private SubjectStore selectTokenSubject() {
    return selectSubject(drawTokenNumber(), findSubject());
  }

  private String findSubject() {
    try {
      return TokenSubjects.parseSubject(options.getToken());
    } catch (Exception e) {
      // A supplier can fail while the device is offline, which must not stop a save. Kotlin code
      // throws checked exceptions without declaring them.
      return "";
    }
  }

  SubjectStore getCurrentStore() {
    return runLocked(stores::getCurrent);
  }

  private DeviceStore getStore() {
    return stores.getCurrent().store();
  }

  private Outbox getOutbox() {
    return stores.getCurrent().outbox();
  }

  public DeviceState getState() {
    return runLocked(() -> getStore().readState());
  }

  public <T extends @Nullable Object> T read(Function<TreeReader, T> query) {
    return runLocked(() -> query.apply(getView()));
  }

  /** Saves the transactions that {@code body} adds, or none if it throws. */
  public List<SavedTransaction> saveTransactions(Consumer<TransactionBatch> body) {
    return saveTransactions(selectTokenSubject(), body);
  }

  /**
   * Saves the retry or dismissal of {@code refusal}. A record without an author is from {@link
   * #getRefusals}, which can have been called before the token's subject changed.
   */
  public List<SavedTransaction> saveResolution(
      TransactionRecord refusal, Consumer<TransactionBatch> body) {
    SubjectStore target = selectTokenSubject();
    TransactionId id = refusal.getTransaction().getId();
    if (refusal.getAuthor().isEmpty()
        && runLocked(() -> stores.isHomeKeyOfOther(target, id.getHomeKey()))) {
      throw new NomadtreeException(
          ErrorCode.NOT_FOUND,
          "transaction " + TransactionIds.format(id) + " is a refusal of another subject");
    }
    return saveTransactions(target, body);
  }

  private List<SavedTransaction> saveTransactions(
      SubjectStore target, Consumer<TransactionBatch> body) {
    List<SavedTransaction> saved =
        runBatch(
            target,
            batch -> {
              body.accept(batch);
              return batch.save();
            });
    if (!saved.isEmpty()) {
      changeListeners.publish(ChangeCause.TRANSACTION_SAVED);
    }
    return saved;
  }

  /** Runs {@code action}, and removes from the view whatever it has added and not saved. */
  public <T> T runBatch(Function<TransactionBatch, T> action) {
    return runBatch(getCurrentStore(), action);
  }

  private <T> T runBatch(SubjectStore target, Function<TransactionBatch, T> action) {
    return runExclusive(
        () -> {
          // Another thread can have selected another subject meanwhile.
          LocalView currentView =
              target.equals(stores.getCurrent()) ? getView() : buildView(target, new QueryCache());
          TransactionBatch batch =
              new TransactionBatch(
                  target.store().readState(), target.outbox(), currentView, options);
          try {
            return action.apply(batch);
          } finally {
            batch.discardUnsavedAttachments();
            currentView.discardChanges();
          }
        });
  }

  public void setSubscriptions(List<Subscription> subscriptions) {
    Scope.of(subscriptions);
    SubjectStore selected = selectTokenSubject();
    boolean hasChanged =
        runExclusive(
            () -> {
              List<Subscription> former = selected.store().readState().getSubscriptionsList();
              selected.updateState(
                  state -> state.clearSubscriptions().addAllSubscriptions(subscriptions));
              return !former.equals(subscriptions);
            });
    if (hasChanged) {
      changeListeners.publish(ChangeCause.SUBSCRIPTIONS_CHANGED);
    }
  }

  public void resetCache() {
    eraseReplica(selectTokenSubject().store());
  }

  void eraseReplica(DeviceStore store) {
    runExclusive(
        () -> {
          invalidateView();
          queries.clear();
          store.eraseReplica(
              store.readState().toBuilder().clearResumeToken().clearCursor().clearScope().build());
        });
    changeListeners.publish(ChangeCause.CACHE_RESET);
  }

  public List<Transaction> getPendingTransactions() {
    return runLocked(
        () ->
            getOutbox().getPending().stream()
                .map(OutboxEntry::transaction)
                .collect(Collectors.toList()));
  }

  public List<Transaction> getUnverifiedTransactions() {
    return runLocked(
        () ->
            getOutbox().getPending().stream()
                .filter(entry -> entry.sequence() <= getStore().readState().getUnverifiedSequence())
                .map(OutboxEntry::transaction)
                .collect(Collectors.toList()));
  }

  public @Nullable Verdict findVerdict(TransactionId id) {
    OutboxEntry entry =
        this.<@Nullable OutboxEntry>runLocked(() -> getStore().findEntry(id.getNonce()));
    return entry != null && entry.transaction().getId().equals(id) ? entry.verdict() : null;
  }

  public List<TransactionRecord> getRefusals() {
    return runLocked(
        () -> {
          Set<TransactionId> resolvedIds = getOutbox().getPendingResolutions();
          Map<TransactionId, TransactionRecord> latestAttempts = new LinkedHashMap<>();
          for (OutboxEntry entry : getOutbox().getUnresolved()) {
            // SDK 0.3.0 kept a dismissal that a restore had lost.
            if (Resolutions.isDismissal(entry.transaction())) {
              continue;
            }
            TransactionRecord previous =
                latestAttempts.get(Resolutions.getFirstAttempt(entry.transaction()));
            // The server accepts only a retry of the attempt that waits.
            if (previous != null
                && isWaitingAttempt(previous.getVerdict())
                && !isWaitingAttempt(Outbox.getVerdict(entry))) {
              continue;
            }
            latestAttempts.merge(
                Resolutions.getFirstAttempt(entry.transaction()),
                TransactionRecord.newBuilder()
                    .setTransaction(entry.transaction())
                    .setVerdict(Outbox.getVerdict(entry))
                    .build(),
                (earlier, later) ->
                    later.toBuilder()
                        .addAllEarlierAttempts(Resolutions.summarizeAttempts(earlier))
                        .build());
          }
          latestAttempts.keySet().removeAll(resolvedIds);
          DependencyGraph graph = getOutbox().createDependencyGraph();
          latestAttempts.replaceAll(
              (id, record) ->
                  record.toBuilder()
                      .addAllDependencyRedirects(
                          graph.listRedirects(record.getTransaction().getId()))
                      .build());
          return new ArrayList<>(latestAttempts.values());
        });
  }

  private static boolean isWaitingAttempt(Verdict verdict) {
    return Claims.isWaiting(verdict) && verdict.getError().getCode() != ErrorCode.AMENDMENT_REFUSED;
  }

  @Override
  public void close() {
    lock.lock();
    try {
      if (!isClosed) {
        isClosed = true;
        stores.close();
      }
    } finally {
      lock.unlock();
    }
  }

  void invalidateView() {
    view = null;
    isDamageReported = false;
  }

  <T extends @Nullable Object> T runLocked(Supplier<T> action) {
    boolean hasFoundDamage = false;
    lock.lock();
    try {
      if (isClosed) {
        throw new IllegalStateException("the device is closed");
      }
      return action.get();
    } catch (StoreException e) {
      hasFoundDamage =
          e.getKind() == StoreException.Kind.REPLICA_DAMAGED
              && lock.getHoldCount() == 1
              && !isDamageReported;
      isDamageReported |= hasFoundDamage;
      throw e;
    } finally {
      lock.unlock();
      if (hasFoundDamage) {
        changeListeners.publish(ChangeCause.REPLICA_DAMAGED);
      }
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

  /** As {@link QueryCache#replaceSnapshots}. The caller holds the lock. */
  void replaceSnapshots() {
    if (!queries.isEmpty()) {
      getView().replaceSnapshots();
    }
  }

  private LocalView getView() {
    if (view == null) {
      view = buildView(stores.getCurrent(), queries);
    }
    return view;
  }

  private LocalView buildView(SubjectStore target, QueryCache cache) {
    DeviceStore store = target.store();
    DeviceState state = store.readState();
    if (rules.getSource().getDigest() != state.getRules().getDigest()) {
      rules = new CompiledRules(state.getRules());
    }
    LocalView newView =
        new LocalView(store, Scope.of(state.getScopeList()), state.getWatermark(), rules, cache);
    for (OutboxEntry entry : target.outbox().getUncovered()) {
      Verdict verdict = Outbox.getVerdict(entry);
      // A copy of the store can have uploaded it, so that a download covered it before its verdict.
      boolean isInReplica =
          verdict.getEpoch() == state.getEpoch() && verdict.getTimestamp() <= state.getWatermark();
      if (verdict.getStatus() == VerdictStatus.COMMITTED && !isInReplica) {
        newView.applyCommitted(entry.transaction(), verdict);
      }
    }
    target.outbox().getPending().forEach(entry -> newView.applyPending(entry.transaction()));
    newView.keepChanges();
    return newView;
  }
}
