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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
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

  /** Exactly one of {@code encoded} and {@code parsed} is set. */
  private record Item(
      long timestamp, @Nullable EncodedTransaction encoded, @Nullable StoredTransaction parsed)
      implements Comparable<Item> {
    StoredTransaction parse() {
      return parsed != null ? parsed : Objects.requireNonNull(encoded).parse();
    }

    @Override
    public int compareTo(Item other) {
      return Long.compare(timestamp, other.timestamp);
    }
  }

  /** By timestamp. */
  private final Deque<Item> pending = new ArrayDeque<>();

  private final KeyValueStore store;
  private final ChunkCache chunks;
  private final LongConsumer chunkReserver;
  private final TransactionStore transactions;
  private final byte[] prefix;
  private final boolean holdsChunks;
  private final long afterTimestamp;
  private final long restoredThrough;

  /** A forced rejoin by a release before 0.4.0 can have replaced a verdict above it. */
  private final long completeThrough;

  private final RangeCursor cursor;
  private int usedEntryCount;

  /** Opens a cursor on the verdicts above {@code afterTimestamp} in the index at {@code prefix}. */
  public VerdictCursor(KeyValueStore store, byte[] prefix, long afterTimestamp) {
    this(store, prefix, afterTimestamp, _ -> {});
  }

  /** {@code chunkReserver} gets the size of each chunk before that is decompressed. */
  public VerdictCursor(
      KeyValueStore store, byte[] prefix, long afterTimestamp, LongConsumer chunkReserver) {
    this(store, prefix, afterTimestamp, chunkReserver, Epochs.load(store), ChunkCache.DISABLED);
  }

  /** As the other overloads, with the {@code epochs} of {@code store}. */
  public VerdictCursor(
      KeyValueStore store,
      byte[] prefix,
      long afterTimestamp,
      LongConsumer chunkReserver,
      Epochs epochs,
      ChunkCache chunks) {
    this.store = store;
    this.chunks = chunks;
    this.chunkReserver = chunkReserver;
    this.prefix = prefix;
    this.afterTimestamp = afterTimestamp;
    transactions = new TransactionStore(store, chunkReserver);
    holdsChunks = Arrays.equals(prefix, ShardKeys.TransactionIndex.ALL.getPrefix(""));
    List<EpochOrigin> origins = epochs.getState().getOriginsList();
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
    Item next = pollItem();
    return next == null ? null : next.parse();
  }

  /** As {@link #readNext}, without parsing it. The index must be that of all transactions. */
  public @Nullable EncodedTransaction readNextEncoded() {
    Item next = pollItem();
    return next == null ? null : Objects.requireNonNull(next.encoded);
  }

  /** Returns how many entries of the index have contributed transactions so far. */
  public int getUsedEntryCount() {
    return usedEntryCount;
  }

  private @Nullable Item pollItem() {
    // Only a restored chunk can overlap the pending ones.
    while ((pending.isEmpty() || pending.element().timestamp <= restoredThrough)
        && cursor.isWithin(prefix)
        && canEntryComeFirst()) {
      List<Item> items = loadEntry();
      items.removeIf(
          item ->
              item.timestamp <= afterTimestamp
                  || (item.timestamp > completeThrough && isReplaced(item.parse().getVerdict())));
      usedEntryCount += items.isEmpty() ? 0 : 1;
      items.addAll(pending);
      items.sort(null);
      pending.clear();
      pending.addAll(items);
      cursor.next();
    }
    return pending.poll();
  }

  @Override
  public void close() {
    cursor.close();
  }

  /** Returns whether the cursor's entry, or a later one, can precede all pending verdicts. */
  private boolean canEntryComeFirst() {
    return pending.isEmpty()
        || (getEntryTimestamp() <= restoredThrough
            && getEntryTimestamp() - MAX_RESTORED_SPAN < pending.element().timestamp);
  }

  private long getEntryTimestamp() {
    return ByteBuffer.wrap(cursor.getKey()).getLong(prefix.length);
  }

  private boolean isReplaced(Verdict verdict) {
    boolean isCommitted = verdict.getStatus() == VerdictStatus.COMMITTED;
    if (!(isCommitted || verdict.getError().getCode() == ErrorCode.PARTLY_LOST)) {
      return false;
    }
    TransactionLocation location = transactions.loadLocation(verdict.getTransaction());
    return location != null
        && location.getFailureTimestamp() != (isCommitted ? 0 : verdict.getTimestamp());
  }

  private List<Item> loadEntry() {
    List<Item> items = new ArrayList<>();
    if (holdsChunks) {
      for (EncodedTransaction encoded :
          chunks.splitChunk(store, getEntryTimestamp(), cursor.getValue(), chunkReserver)) {
        items.add(new Item(encoded.timestamp(), encoded, null));
      }
    } else {
      for (StoredTransaction stored :
          transactions.loadTransactions(cursor.parseValue(TransactionLocation.parser()))) {
        items.add(new Item(getTimestamp(stored), null, stored));
      }
    }
    return items;
  }

  static long getTimestamp(StoredTransaction stored) {
    return stored.getVerdict().getTimestamp();
  }
}
