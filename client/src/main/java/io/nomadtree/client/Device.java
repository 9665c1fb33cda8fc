package io.nomadtree.client;

import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Failover;
import io.nomadtree.client.connection.HomeRouter;
import io.nomadtree.client.state.ChangeCause;
import io.nomadtree.client.state.HeldAttachment;
import io.nomadtree.client.state.LiveQuery;
import io.nomadtree.client.state.LocalState;
import io.nomadtree.client.state.SavedTransaction;
import io.nomadtree.client.state.SyncState;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.SqliteStore;
import io.nomadtree.client.sync.SyncLoop;
import io.nomadtree.client.sync.SyncResult;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.client.view.TransactionDraft;
import io.nomadtree.client.view.TreeReader;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.core.Timeline;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A replica of part of the tree, with a durable outbox. Only {@link #sync}, {@link #upload}, {@link
 * #uploadAttachments}, {@link #readAttachment}, {@link #startLiveSync} and {@link #getServer} use
 * the network.
 *
 * <p>Each token subject has its own outbox and replica. The device selects those of the current
 * token when it opens, and at each change and sync.
 *
 * <p>All methods are thread-safe and block the caller; only {@link #startLiveSync} starts threads.
 * Transactions and reads continue while another thread syncs. Listeners run on the thread that made
 * the change, after it is durable, and may read and transact.
 */
public final class Device implements AutoCloseable {
  private final LocalState local;
  private final ClientOptions options;
  private final ServerClient server;
  private final HomeRouter homeRouter;
  private final ReentrantLock syncLock = new ReentrantLock();
  private final DeviceAttachments attachments;

  private Device(LocalState local, ClientOptions options) {
    this.local = local;
    this.options = options;
    server = new ServerClient(options);
    homeRouter = new HomeRouter(options);
    attachments = new DeviceAttachments(local, server, syncLock);
  }

  /** Opens or creates a SQLite store in {@code directory}. */
  public static Device open(Path directory, ClientOptions options) {
    return open(SqliteStore.open(directory), options);
  }

  /** Opens a device that owns {@code store} and the connection of {@code options}. */
  public static Device open(DeviceStore store, ClientOptions options) {
    try {
      return new Device(new LocalState(store, options), options);
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
  }

  /** Replaces the subscriptions with whole subtrees, from the next sync on. */
  public void subscribe(String... paths) {
    List<Subscription> subscriptions = new ArrayList<>();
    for (String path : paths) {
      subscriptions.add(Subscription.newBuilder().setPath(path).build());
    }
    subscribe(subscriptions);
  }

  /** Replaces the subscriptions, which can be cut by depth or excluded paths. */
  public void subscribe(List<Subscription> subscriptions) {
    local.setSubscriptions(NodeNames.addSpellings(subscriptions));
  }

  /** Returns the token subject whose work the device shows, or "" if it has seen no token. */
  public String getSubject() {
    return local.getState().getSubject();
  }

  public List<Subscription> getSubscriptions() {
    return local.getState().getSubscriptionsList();
  }

  /**
   * Runs {@code body} once, and returns when its transaction is durable in the outbox and visible
   * in the local view. If {@code body} throws, nothing changes.
   *
   * @throws io.nomadtree.client.store.SaveOutcomeUnknownException if the disk fails in a way that
   *     can leave the transaction pending after the next open
   */
  public SavedTransaction transact(Consumer<TransactionBuilder> body) {
    return local
        .saveTransactions(
            batch ->
                batch.addTransaction(
                    draft -> {
                      body.accept(new TransactionBuilder(batch, draft, options.random(), draft));
                      return true;
                    }))
        .get(0);
  }

  /** Runs {@code query} on a local view that does not change meanwhile. */
  public <T extends @Nullable Object> T read(Function<TreeReader, T> query) {
    return local.read(query);
  }

  /**
   * Starts a live query. It calls {@code resultListener} with the result of {@code query} now, and
   * after each change that makes the result unequal to the last one.
   *
   * @param errorListener gets what {@code query} throws. The query runs again at the next change
   * @return an action that ends the query
   */
  public <T extends @Nullable Object> Runnable watch(
      Function<TreeReader, T> query,
      Consumer<T> resultListener,
      Consumer<RuntimeException> errorListener) {
    return new LiveQuery<>(local, query, resultListener, errorListener)::close;
  }

  /**
   * Uploads the outbox and downloads what changed, retrying until {@code timeout}. After the
   * timeout or an interrupt the result is incomplete, and the next sync continues from there.
   *
   * @throws io.nomadtree.core.NomadtreeException if no retry can succeed, as with a rejected token.
   *     Verdicts received before are stored, and all other transactions stay pending
   */
  public SyncResult sync(Duration timeout) {
    return runSync(timeout, SyncSession.Mode.UPLOAD_AND_DOWNLOAD);
  }

  /** As {@link #sync}, but it only gets verdicts. The replica and its watermark do not change. */
  public SyncResult upload(Duration timeout) {
    return runSync(timeout, SyncSession.Mode.UPLOAD_ONLY);
  }

  /**
   * Uploads the attachments whose transactions have verdicts, retrying until {@code timeout}. The
   * next call continues each where it has stopped. It pauses while another thread syncs.
   *
   * @throws io.nomadtree.core.NomadtreeException if no retry can succeed, as with a rejected token
   */
  public AttachmentResult uploadAttachments(Duration timeout) {
    return attachments.uploadAll(timeout);
  }

  /** Returns the attachments that the server has not stored yet, in queue order. */
  public List<PendingAttachment> getPendingAttachments() {
    return attachments.listPending();
  }

  /**
   * Frees space: deletes the copies of the attachments that the server has stored, without waiting
   * for the backups. It keeps those of unresolved work. The device can then no longer upload them
   * again after a restore.
   */
  public void deleteStoredAttachments() {
    HeldAttachment.deleteStored(local);
  }

  /** Returns the device's own copy if it has one, and otherwise downloads the content. */
  public byte[] readAttachment(Attachment attachment) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(attachment.size());
    try {
      readAttachment(attachment, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  /** As the other overload, in constant memory. If it throws, discard what it has written. */
  public void readAttachment(Attachment attachment, OutputStream output) throws IOException {
    attachments.readContent(attachment, output);
  }

  /**
   * Syncs in the background, on daemon threads, whenever the server reports a change in scope or a
   * transaction is saved, and then uploads the attachments. Close the result before the device.
   *
   * @param failureListener receives a failure that a quick retry cannot fix, such as a rejected
   *     token. It is not called again until a sync has completed
   */
  public LiveSync startLiveSync(Consumer<RuntimeException> failureListener) {
    return LiveSync.start(this, local, options, failureListener);
  }

  /** Starts a sync that the caller drives step by step. No other sync may run meanwhile. */
  public SyncSession startSync(Duration timeout) {
    return startSync(timeout, SyncSession.Mode.UPLOAD_AND_DOWNLOAD);
  }

  /** As {@link #startSync(Duration)}, or in the manner of {@link #upload}. */
  public SyncSession startSync(Duration timeout, SyncSession.Mode mode) {
    return createSyncSession(server.createFailover(timeout), mode);
  }

  /** Returns the timestamp of the replica, or 0 before the first sync. */
  public long getWatermark() {
    return local.getState().getWatermark();
  }

  /** Returns the date of a timestamp, with the cluster's corrections as of the last download. */
  public Instant toInstant(long timestamp) {
    return Instant.ofEpochMilli(
        new Timeline(local.getState().getTimeCorrections()).toUnixMillis(timestamp));
  }

  /** Returns the transactions that have no verdict, in queue order. */
  public List<Transaction> getPendingTransactions() {
    return local.getPendingTransactions();
  }

  /**
   * Returns the pending transactions that an SDK before 0.3.0 saved. It stored no checksums, so a
   * changed byte in one would go unnoticed.
   */
  public List<Transaction> getUnverifiedTransactions() {
    return local.getUnverifiedTransactions();
  }

  /** Returns null if the transaction is pending, unknown, or settled for more than 30 days. */
  public @Nullable Verdict findVerdict(TransactionId id) {
    return local.findVerdict(id);
  }

  /**
   * Returns the latest attempt of each piece of work that is refused or invalid, and that has no
   * pending or committed retry or dismissal.
   */
  public List<TransactionRecord> getRefusals() {
    return local.getRefusals();
  }

  /** Returns the operations that would fail in {@code retry}, and queues nothing. */
  public List<RetryConflict> previewRetry(Retry retry) {
    return local.runBatch(batch -> retry.listConflicts(batch, options.random()));
  }

  /**
   * Queues the transaction of {@code retry}, and then those of its dependents that hold on the
   * local view. The other dependents stay in {@link #getRefusals}.
   *
   * @throws RetryConflictException if {@link #previewRetry} is not empty
   */
  public List<SavedTransaction> retry(Retry retry) {
    return local.saveResolution(
        retry.getRefusal(), batch -> retry.addTransactions(batch, options.random()));
  }

  /** Queues the dismissal of one of {@link #getRefusals}. Its dependents stay listed. */
  public SavedTransaction dismiss(TransactionId id) {
    return dismiss(id, getRefusals());
  }

  /** Queues the dismissal of one of {@code refusals}, which can come from the server. */
  public SavedTransaction dismiss(TransactionId id, List<TransactionRecord> refusals) {
    TransactionRecord refusal = Resolutions.getRefusal(id, refusals);
    Predicate<TransactionDraft> body =
        draft -> {
          draft.copyMetadata(refusal.getTransaction());
          draft.getMetadata().setLabel(Resolutions.DISMISSAL_LABEL);
          draft.append(Resolutions.createDismissal(refusal.getTransaction()));
          return true;
        };
    return local.saveResolution(refusal, batch -> batch.addTransaction(body)).get(0);
  }

  /** Erases the replica, as for a logout. The outbox, refusals and subscriptions stay. */
  public void resetCache() {
    local.resetCache();
  }

  /** Adds a listener for every change of the local view, and returns an action that removes it. */
  public Runnable addChangeListener(Consumer<ChangeCause> listener) {
    return local.changeListeners.add(listener);
  }

  /** Adds a listener for each new verdict, and returns an action that removes it. */
  public Runnable addVerdictListener(Consumer<Verdict> listener) {
    return local.verdictListeners.add(listener);
  }

  /**
   * Adds a listener for each retry or dismissal of a refusal that the server reports, such as its
   * own retry of work that waited after a restore. It returns an action that removes the listener.
   * A restore can repeat a call.
   */
  public Runnable addResolutionListener(Consumer<Resolution> listener) {
    return local.resolutionListeners.add(listener);
  }

  /** Returns a client for online reads that shares this device's connection. */
  public ServerClient getServer() {
    return server;
  }

  /** Releases the store. A sync that is still running fails with IllegalStateException. */
  @Override
  public void close() {
    try (server) {
      local.close();
    }
  }

  private SyncResult runSync(Duration timeout, SyncSession.Mode mode) {
    if (syncLock.isHeldByCurrentThread()) {
      throw new IllegalStateException("sync cannot be called from a listener of a running sync");
    }
    Failover failover = server.createFailover(timeout);
    SyncSession session = createSyncSession(failover, mode);
    try {
      if (syncLock.tryLock(failover.getRemainingMillis(), TimeUnit.MILLISECONDS)) {
        try {

          SyncLoop.run(session, options);
        } finally {
          syncLock.unlock();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return session.getResult();
  }

  private SyncSession createSyncSession(Failover failover, SyncSession.Mode mode) {
    SyncState state = new SyncState(local);
    homeRouter.selectNode(state.getState().getHomeAddress(), failover);
    return new SyncSession(state, failover, mode, () -> attachments.tryDeleteErased(failover));
  }
}
