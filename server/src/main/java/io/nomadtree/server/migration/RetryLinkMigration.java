package io.nomadtree.server.migration;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Links a retry and the work of another store that it repeats, where an earlier release has stored
 * that relation on only one of their two shards. It runs once for each shard, and again after a
 * restore, because backups omit the links. Confined to the shard's scheduler.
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

  private final Leadership leadership;
  private final ShardRouter router;
  private final BooleanSupplier awaitsRestore;
  private final KeyValueStore store;
  private final LinkSource source;

  /** The next key to read, or null after the last. */
  private byte @Nullable [] nextKey;

  private boolean hasRecord;

  private RetryLinkMigration(
      Leadership leadership, ShardRouter router, BooleanSupplier awaitsRestore, LinkSource source) {
    this.leadership = leadership;
    this.router = router;
    this.awaitsRestore = awaitsRestore;
    this.source = source;
    store = leadership.getState().getStore();
    nextKey = source.getPrefix();
  }

  public static void start(
      Leadership leadership, ShardRouter router, BooleanSupplier awaitsRestore) {
    new RetryLinkMigration(leadership, router, awaitsRestore, new CommittedRetryLinks()).runStep();
    if (awaitsRestore.getAsBoolean() || leadership.getState().getEpochs().isRestored()) {
      new RetryLinkMigration(leadership, router, awaitsRestore, new WaitingRetryLinks()).runStep();
    }
  }

  private void runStep() {
    byte[] firstKey = nextKey;
    if (store.get(source.getCompleteKey()) != null) {
      return;
    }
    if (awaitsRestore.getAsBoolean()) {
      leadership.schedule(this::runStep, RETRY_DELAY_MILLIS);
    } else if (firstKey != null) {
      Futures.onComplete(
          Futures.composeOn(leadership.getEnvironment().getBulkPool(), () -> sendLinks(firstKey)),
          leadership.getExecutor(),
          _ -> runStep(),
          _ -> leadership.schedule(this::runStep, RETRY_DELAY_MILLIS));
    } else if (hasRecord) {
      ShardEntry.Builder entry = ShardEntry.newBuilder();
      ShardState.addPut(entry.getWritesBuilder(), source.getCompleteKey(), ByteString.EMPTY);
      var _ = leadership.append(entry);
    }
  }

  /** Stores the {@code link} that another shard has sent, if this one needs it. */
  public static CompletableFuture<Void> storeLink(Leadership leadership, Resolution link) {
    LinkSource source = link.hasResolvedBy() ? new CommittedRetryLinks() : new WaitingRetryLinks();
    return CompletableFuture.supplyAsync(
            () -> source.findKey(link, new TransactionStore(leadership.getState().getStore())),
            leadership.getEnvironment().getBulkPool())
        .thenComposeAsync(
            key -> {
              if (key == null) {
                return leadership.confirm();
              }
              ShardEntry.Builder entry = ShardEntry.newBuilder();
              ShardState.addPut(entry.getWritesBuilder(), key, link);
              return leadership.append(entry);
            },
            leadership.getExecutor());
  }

  /** Sends the links of one step, one at a time, and then advances {@link #nextKey}. */
  private CompletableFuture<Void> sendLinks(byte[] firstKey) {
    byte[] prefix = source.getPrefix();
    TransactionStore transactions = new TransactionStore(store);
    CompletableFuture<?> sent = CompletableFuture.completedFuture(null);
    try (RangeCursor cursor = new RangeCursor(store)) {
      cursor.seek(firstKey);
      for (int count = 0; count < MAX_KEYS_PER_STEP && cursor.isWithin(prefix); count++) {
        hasRecord = true;
        Link link = source.findLink(cursor, transactions);
        if (link != null) {
          ShardRequest.Builder request =
              ShardRequest.newBuilder()
                  .setInspection(InspectionRequest.newBuilder().setRetryLink(link.resolution()));
          sent = sent.thenCompose(_ -> router.callOwner(link.homeKey(), request));
        }
        cursor.next();
      }
      byte[] followingKey = cursor.isWithin(prefix) ? cursor.getKey() : null;
      return sent.thenRun(() -> nextKey = followingKey);
    }
  }
}
