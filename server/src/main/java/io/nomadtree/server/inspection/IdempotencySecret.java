package io.nomadtree.server.inspection;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The secret from which idempotency keys get their transaction IDs. It is state of the root's
 * shard, so it survives a new cluster key and a restore, and it never changes once it is logged.
 * Confined to the shard's scheduler.
 */
final class IdempotencySecret {
  private final Leadership leadership;

  /** The value that this leader has appended. An append fails only when the leadership ends. */
  private @Nullable CompletableFuture<ByteString> appended;

  IdempotencySecret(Leadership leadership) {
    this.leadership = leadership;
  }

  /** Completes with the durable secret, which is {@code proposed} if there was none. */
  CompletableFuture<ByteString> loadOrStore(ByteString proposed) {
    byte[] key = ShardKeys.getIdempotencySecretKey();
    byte[] stored = leadership.getState().getStore().get(key);
    if (stored != null) {
      return CompletableFuture.completedFuture(ByteString.copyFrom(stored));
    }
    if (appended == null) {
      ShardWrites.Builder writes = ShardWrites.newBuilder();
      ShardState.addPut(writes, key, proposed);
      appended =
          leadership.append(ShardEntry.newBuilder().setWrites(writes)).thenApply(_ -> proposed);
    }
    return appended;
  }
}
