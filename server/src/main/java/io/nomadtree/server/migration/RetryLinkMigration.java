package io.nomadtree.server.migration;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the home shard of each committed retry which work of another store it has resolved.
 * Releases before 0.3.0 pruned the only link that a retry of SDK 0.1.0 had, but the resolution on
 * the shard of that work still names the retry. It runs once for each shard, and again after a
 * restore, because backups omit the links. Confined to the shard's scheduler.
 */
public final class RetryLinkMigration {
  private static final int MAX_KEYS_PER_STEP = 1000;
  private static final long RETRY_DELAY_MILLIS = 5000;

  private final Leadership leadership;
  private final ShardRouter router;
  private final BooleanSupplier awaitsRestore;
  private final KeyValueStore store;

  /** The next key to read, or null after the last. */
  private byte @Nullable [] nextKey = ShardKeys.getResolutionPrefix();

  private boolean hasResolution;

  public RetryLinkMigration(
      Leadership leadership, ShardRouter router, BooleanSupplier awaitsRestore) {
    this.leadership = leadership;
    this.router = router;
    this.awaitsRestore = awaitsRestore;
    store = leadership.getState().getStore();
  }

  public void start() {
    byte[] firstKey = nextKey;
    if (store.get(ShardKeys.getRetryLinksCompleteKey()) != null) {
      return;
    }
    if (awaitsRestore.getAsBoolean()) {
      leadership.schedule(this::start, RETRY_DELAY_MILLIS);
    } else if (firstKey != null) {
      Futures.onComplete(
          Futures.composeOn(leadership.getEnvironment().getBulkPool(), () -> sendLinks(firstKey)),
          leadership.getExecutor(),
          _ -> start(),
          _ -> leadership.schedule(this::start, RETRY_DELAY_MILLIS));
    } else if (hasResolution) {
      ShardEntry.Builder entry = ShardEntry.newBuilder();
      ShardState.addPut(
          entry.getWritesBuilder(), ShardKeys.getRetryLinksCompleteKey(), ByteString.EMPTY);
      var _ = leadership.append(entry);
    }
  }

  /** Stores {@code resolution} as a link if its retry, whose home is this shard, needs one. */
  public static CompletableFuture<Void> storeLink(Leadership leadership, Resolution resolution) {
    CommittedOperation resolve = resolution.getResolvedBy();
    return CompletableFuture.supplyAsync(
            () ->
                new TransactionStore(leadership.getState().getStore())
                    .loadTransaction(resolve.getTransaction()),
            leadership.getEnvironment().getBulkPool())
        .thenComposeAsync(
            retry -> {
              if (retry == null || !TransactionStore.mayLackOldestAttempt(retry)) {
                return leadership.confirm();
              }
              ShardEntry.Builder entry = ShardEntry.newBuilder();
              ShardState.addPut(
                  entry.getWritesBuilder(), ShardKeys.getRetryLinkKey(resolve), resolution);
              return leadership.append(entry);
            },
            leadership.getExecutor());
  }

  /** Sends the links of one step, one at a time, and then advances {@link #nextKey}. */
  private CompletableFuture<Void> sendLinks(byte[] firstKey) {
    byte[] prefix = ShardKeys.getResolutionPrefix();
    CompletableFuture<?> sent = CompletableFuture.completedFuture(null);
    try (RangeCursor cursor = new RangeCursor(store)) {
      cursor.seek(firstKey);
      for (int count = 0; count < MAX_KEYS_PER_STEP && cursor.isWithin(prefix); count++) {
        hasResolution = true;
        Resolution resolution = cursor.parseValue(Resolution.parser());
        long homeKey = resolution.getResolvedBy().getTransaction().getHomeKey();
        if (resolution.hasResolvedBy()
            && !resolution.getDismissed()
            && homeKey != resolution.getTransaction().getHomeKey()) {
          InspectionRequest.Builder link =
              InspectionRequest.newBuilder().setRetryLink(resolution.toBuilder().clearRedirects());
          sent =
              sent.thenCompose(
                  _ -> router.callOwner(homeKey, ShardRequest.newBuilder().setInspection(link)));
        }
        cursor.next();
      }
      byte[] followingKey = cursor.isWithin(prefix) ? cursor.getKey() : null;
      return sent.thenRun(() -> nextKey = followingKey);
    }
  }
}
