package io.nomadtree.server.migration;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.UploadRequest;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.shard.TransactionHeads;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Links a retry and the work of another store that it repeats, where an earlier release has stored
 * that relation on only one of their two shards. It runs once for each shard, and again after a
 * restore, because backups omit the links. A retry waits until all shards have sent their links to
 * waiting retries, because it could otherwise miss a claim. Confined to the shard's scheduler.
 */
public final class RetryLinkMigration {
  private static final int MAX_KEYS_PER_STEP = 1000;
  private static final long RETRY_DELAY_MILLIS = 5000;

  /** A record for the shard of {@code homeKey}. */
  record Link(long homeKey, Resolution resolution) {}

  /** One kind of link. Its methods run on any thread. */
  interface LinkSource {
    /** Returns the prefix of the records from which links derive. */
    byte[] getPrefix();

    /** Returns the key that says that the shard has sent all links. */
    byte[] getCompleteKey();

    /** Returns the link for the record at {@code cursor}, or null if it needs none. */
    @Nullable Link findLink(RangeCursor cursor, TransactionStore transactions);

    /** Returns the key of a received {@code link}, or null if the shard does not need it. */
    byte @Nullable [] findKey(Resolution link, TransactionStore transactions);
  }

  /** The links of one step, and the key at which the next begins, or null after the last. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Step(List<Link> links, byte @Nullable [] nextKey, boolean hasRecord) {}

  /** Runs until it has succeeded once. Concurrent callers share one run. */
  private static final class SharedTask {
    private final Supplier<CompletableFuture<Void>> action;
    private @Nullable CompletableFuture<Void> result;

    SharedTask(Supplier<CompletableFuture<Void>> action) {
      this.action = action;
    }

    CompletableFuture<Void> run() {
      if (result == null || result.isCompletedExceptionally()) {
        result = action.get();
      }
      return result;
    }
  }

  private final Leadership leadership;
  private final ShardRouter router;
  private final BooleanSupplier awaitsRestore;
  private final KeyValueStore store;
  private final SharedTask sendCommittedLinks =
      new SharedTask(() -> sendLinks(new CommittedRetryLinks()));
  private final SharedTask sendWaitingLinks =
      new SharedTask(() -> sendLinks(new WaitingRetryLinks()));
  private final SharedTask receiveWaitingLinks = new SharedTask(this::awaitAllShards);
  private boolean hasReceivedWaitingLinks;

  public RetryLinkMigration(
      Leadership leadership, ShardRouter router, BooleanSupplier awaitsRestore) {
    this.leadership = leadership;
    this.router = router;
    this.awaitsRestore = awaitsRestore;
    store = leadership.getState().getStore();
    hasReceivedWaitingLinks = store.get(ShardKeys.getWaitingLinksReceivedKey()) != null;
  }

  /** Runs in the background until it is complete, so that a later retry needs no other shard. */
  public void start() {
    if (awaitsRestore.getAsBoolean()) {
      leadership.schedule(this::start, RETRY_DELAY_MILLIS);
      return;
    }
    CompletableFuture<?> run =
        isRestored()
            ? CompletableFuture.allOf(sendCommittedLinks.run(), receiveWaitingLinks.run())
            : sendCommittedLinks.run();
    Futures.onComplete(
        leadership.getTasks().monitorRun("linking the retries of an earlier release", run),
        leadership.getExecutor(),
        _ -> {},
        _ -> leadership.schedule(this::start, RETRY_DELAY_MILLIS));
  }

  /** Returns whether {@code upload} has a retry whose first attempt can still lack a link. */
  public boolean mustPrecede(UploadRequest upload) {
    return !hasReceivedWaitingLinks
        && isRestored()
        && !awaitsRestore.getAsBoolean()
        && upload.getTransactionsList().stream().anyMatch(RetryLinkMigration::isRetry);
  }

  /** Completes once this shard, or else each shard, has sent its links to waiting retries. */
  public CompletableFuture<Void> awaitWaitingLinks(boolean ofAllShards) {
    return (ofAllShards ? receiveWaitingLinks : sendWaitingLinks).run();
  }

  /** Stores the {@code link} that another shard has sent, if this one needs it. */
  public CompletableFuture<Void> storeLink(Resolution link) {
    LinkSource source = link.hasResolvedBy() ? new CommittedRetryLinks() : new WaitingRetryLinks();
    return CompletableFuture.supplyAsync(
            () -> source.findKey(link, new TransactionStore(store)),
            leadership.getEnvironment().getBulkPool())
        .thenComposeAsync(
            key -> key == null ? leadership.confirm() : appendPut(key, link.toByteString()),
            leadership.getExecutor());
  }

  private boolean isRestored() {
    return leadership.getState().getEpochs().isRestored();
  }

  private static boolean isRetry(ByteString transaction) {
    try {
      return Resolutions.isRetry(
          TransactionHeads.parseHead(
              StoredTransaction.newBuilder().setTransaction(transaction).build()));
    } catch (StorageException _) {
      // The coordinator rejects a malformed transaction.
      return false;
    }
  }

  /** Only the root's shard asks all shards, so the calls are linear in their number. */
  private CompletableFuture<Void> awaitAllShards() {
    if (hasReceivedWaitingLinks) {
      return CompletableFuture.completedFuture(null);
    }
    long rootKey = NodeId.ROOT.placementKey();
    boolean isRoot = leadership.getRange().contains(rootKey);
    ShardRequest.Builder request =
        ShardRequest.newBuilder()
            .setInspection(InspectionRequest.newBuilder().setAwaitWaitingLinks(!isRoot));
    CompletableFuture<?> sent =
        isRoot ? router.callAll(request) : router.callOwner(rootKey, request);
    return sent.thenComposeAsync(
        _ -> {
          hasReceivedWaitingLinks = true;
          return appendPut(ShardKeys.getWaitingLinksReceivedKey(), ByteString.EMPTY);
        },
        leadership.getExecutor());
  }

  private CompletableFuture<Void> sendLinks(LinkSource source) {
    return store.get(source.getCompleteKey()) != null
        ? CompletableFuture.completedFuture(null)
        : sendLinks(source, source.getPrefix());
  }

  /** Sends the links from {@code firstKey} on, one at a time. */
  private CompletableFuture<Void> sendLinks(LinkSource source, byte[] firstKey) {
    return CompletableFuture.supplyAsync(
            () -> readStep(source, firstKey), leadership.getEnvironment().getBulkPool())
        .thenCompose(
            step -> {
              CompletableFuture<?> sent = CompletableFuture.completedFuture(null);
              for (Link link : step.links()) {
                ShardRequest.Builder request =
                    ShardRequest.newBuilder()
                        .setInspection(
                            InspectionRequest.newBuilder().setRetryLink(link.resolution()));
                sent = sent.thenCompose(_ -> router.callOwner(link.homeKey(), request));
              }
              return sent.thenComposeAsync(
                  _ -> continueAfter(source, step), leadership.getExecutor());
            });
  }

  private CompletableFuture<Void> continueAfter(LinkSource source, Step step) {
    byte[] nextKey = step.nextKey();
    if (nextKey != null) {
      return sendLinks(source, nextKey);
    }
    return step.hasRecord()
        ? appendPut(source.getCompleteKey(), ByteString.EMPTY)
        : CompletableFuture.completedFuture(null);
  }

  private Step readStep(LinkSource source, byte[] firstKey) {
    byte[] prefix = source.getPrefix();
    TransactionStore transactions = new TransactionStore(store);
    List<Link> links = new ArrayList<>();
    try (RangeCursor cursor = new RangeCursor(store)) {
      int count = 0;
      for (cursor.seek(firstKey);
          count < MAX_KEYS_PER_STEP && cursor.isWithin(prefix);
          cursor.next()) {
        count++;
        Link link = source.findLink(cursor, transactions);
        if (link != null) {
          links.add(link);
        }
      }
      return new Step(links, cursor.isWithin(prefix) ? cursor.getKey() : null, count > 0);
    }
  }

  private CompletableFuture<Void> appendPut(byte[] key, ByteString value) {
    ShardEntry.Builder entry = ShardEntry.newBuilder();
    ShardState.addPut(entry.getWritesBuilder(), key, value);
    return leadership.append(entry);
  }
}
