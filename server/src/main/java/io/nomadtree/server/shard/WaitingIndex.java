package io.nomadtree.server.shard;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.proto.WaitingEntry;
import io.nomadtree.server.proto.WaitingPage;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import java.nio.ByteBuffer;

/**
 * The attempts that the server retries, in the order of their origins. Each epoch has its own
 * entries, because a further restore can have lost the dismissal of work that waited before it.
 */
public final class WaitingIndex {
  private WaitingIndex() {}

  /** Returns whether other work can still supply what the work of {@code verdict} lacks. */
  public static boolean isRetryable(Verdict verdict) {
    return verdict.getError().getCode() == ErrorCode.BASE_LOST
        && verdict.getGuardFailure() != GuardFailure.ALREADY_RESOLVED
        && verdict.getConflictingIndexesCount() == 0;
  }

  /** Adds the retryable attempts of {@code chunk}, except those that have inherited their stamp. */
  public static void addEntries(ShardWrites.Builder writes, StoredChunk chunk) {
    for (int index = 0; index < chunk.getTransactionsCount(); index++) {
      Verdict verdict = chunk.getTransactions(index).getVerdict();
      if (isRetryable(verdict) && verdict.getStamp().getSequence() == verdict.getTimestamp()) {
        WaitingEntry entry =
            WaitingEntry.newBuilder()
                .setOrigin(verdict.getStamp().getOrigin())
                .setSequence(verdict.getTimestamp())
                .build();
        ShardState.addPut(
            writes,
            getKey(verdict.getEpoch(), entry),
            TransactionLocation.newBuilder()
                .setChunkTimestamp(TransactionStore.getTimestamp(chunk))
                .setIndex(index)
                .build());
      }
    }
  }

  /** Returns up to {@code maxCount} entries that follow {@code after}. */
  public static WaitingPage listEntries(
      KeyValueStore store, int epoch, WaitingEntry after, int maxCount) {
    WaitingPage.Builder page = WaitingPage.newBuilder();
    byte[] prefix = getPrefix(epoch);
    try (RangeCursor cursor = new RangeCursor(store)) {
      cursor.seek(getKey(epoch, after.toBuilder().setSequence(after.getSequence() + 1).build()));
      for (; cursor.isWithin(prefix) && page.getEntriesCount() < maxCount; cursor.next()) {
        ByteBuffer key = ByteBuffer.wrap(cursor.getKey()).position(prefix.length);
        page.addEntriesBuilder().setOrigin(key.getLong()).setSequence(key.getLong());
      }
      return page.setHasMore(cursor.isWithin(prefix)).build();
    }
  }

  public static byte[] getKey(int epoch, WaitingEntry entry) {
    return new KeyBuilder(getPrefix(epoch))
        .addLong(entry.getOrigin())
        .addLong(entry.getSequence())
        .build();
  }

  private static byte[] getPrefix(int epoch) {
    return ShardKeys.TransactionIndex.WAITING.getPrefix(Integer.toUnsignedString(epoch));
  }
}
