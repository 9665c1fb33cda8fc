package io.nomadtree.server.shard;

import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Iterates the transactions in one {@link ShardKeys.TransactionIndex} by verdict timestamp. For one
 * thread at a time.
 *
 * <p>A chunk's key has its last timestamp. The chunks that one shard decided do not interleave, but
 * a restore puts those of several shards into one store. So it limits the span of each, and this
 * cursor merges restored chunks within that distance.
 */
public final class VerdictCursor implements AutoCloseable {
  /** The largest difference between two timestamps of a restored chunk. */
  static final long MAX_RESTORED_SPAN = 64L << Timestamps.SHARD_BITS;

  private final Queue<StoredTransaction> pending =
      new PriorityQueue<>(Comparator.comparingLong(VerdictCursor::getTimestamp));
  private final TransactionStore transactions;
  private final byte[] prefix;
  private final boolean holdsChunks;
  private final long afterTimestamp;
  private final long restoredThrough;

  /** A forced rejoin by a release before 0.4.0 can have replaced a verdict above it. */
  private final long completeThrough;

  private final RangeCursor cursor;

  /** Opens a cursor on the verdicts above {@code afterTimestamp} in the index at {@code prefix}. */
  public VerdictCursor(KeyValueStore store, byte[] prefix, long afterTimestamp) {
    this(store, prefix, afterTimestamp, _ -> {});
  }

  /** {@code chunkReserver} gets the size of each chunk before that is decompressed. */
  public VerdictCursor(
      KeyValueStore store, byte[] prefix, long afterTimestamp, LongConsumer chunkReserver) {
    this.prefix = prefix;
    this.afterTimestamp = afterTimestamp;
    transactions = new TransactionStore(store, chunkReserver);
    holdsChunks = Arrays.equals(prefix, ShardKeys.TransactionIndex.ALL.getPrefix(""));
    List<EpochOrigin> origins = Epochs.load(store).getState().getOriginsList();
    restoredThrough = origins.isEmpty() ? 0 : origins.getLast().getTimestamp();
    completeThrough =
        origins.stream()
            .filter(EpochOrigin::getIsForcedRejoin)
            .mapToLong(EpochOrigin::getTimestamp)
            .reduce(Long.MAX_VALUE, Math::min);
    cursor = new RangeCursor(store);
    cursor.seek(new KeyBuilder(prefix).addLong(afterTimestamp).build());
  }

  /** Returns null after the last transaction. */
  public @Nullable StoredTransaction readNext() {
    for (; cursor.isWithin(prefix) && canEntryComeFirst(); cursor.next()) {
      loadEntry().stream()
          .filter(
              stored -> getTimestamp(stored) > afterTimestamp && !isReplaced(stored.getVerdict()))
          .forEach(pending::add);
    }
    return pending.poll();
  }

  @Override
  public void close() {
    cursor.close();
  }

  /** Returns whether the cursor's entry, or a later one, can precede all pending verdicts. */
  private boolean canEntryComeFirst() {
    long entryTimestamp = ByteBuffer.wrap(cursor.getKey()).getLong(prefix.length);
    return pending.isEmpty()
        || (entryTimestamp <= restoredThrough
            && entryTimestamp - MAX_RESTORED_SPAN < getTimestamp(pending.element()));
  }

  private boolean isReplaced(Verdict verdict) {
    boolean isCommitted = verdict.getStatus() == VerdictStatus.COMMITTED;
    if (verdict.getTimestamp() <= completeThrough
        || !(isCommitted || verdict.getError().getCode() == ErrorCode.PARTLY_LOST)) {
      return false;
    }
    TransactionLocation location = transactions.loadLocation(verdict.getTransaction());
    return location != null
        && location.getFailureTimestamp() != (isCommitted ? 0 : verdict.getTimestamp());
  }

  private List<StoredTransaction> loadEntry() {
    return holdsChunks
        ? transactions.reserveAndDecodeChunk(cursor.getValue()).getTransactionsList()
        : transactions.loadTransactions(cursor.parseValue(TransactionLocation.parser()));
  }

  static long getTimestamp(StoredTransaction stored) {
    return stored.getVerdict().getTimestamp();
  }
}
