package io.nomadtree.server.shard;

import io.nomadtree.server.runtime.LruCache;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.storage.KeyValueStore;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The chunks of transactions that the feed has decompressed last on a node. A page lists a chunk,
 * then loads it, and the next page often lists it again. An entry serves only the stored bytes that
 * it came from, so a rewrite needs no invalidation. Thread-safe.
 */
public final class ChunkCache {
  public static final int MAX_CHUNK_BYTES = 256 << 10;

  static final ChunkCache DISABLED = new ChunkCache(NodeMemory.createUnlimited(), 0);

  private static final int BYTES_PER_TRANSACTION = 64;

  @SuppressWarnings("ArrayRecordComponent")
  private record Entry(byte[] storedValue, List<EncodedTransaction> transactions) {}

  private final LruCache<Long, Entry> entriesByTimestamp;

  public ChunkCache(NodeMemory memory, long maxBytes) {
    entriesByTimestamp = memory.createCache(maxBytes);
  }

  public void clear() {
    entriesByTimestamp.clear();
  }

  /** {@code chunkReserver} gets the chunk's size before that is decompressed. */
  List<EncodedTransaction> splitChunk(
      KeyValueStore store, long timestamp, byte[] storedValue, LongConsumer chunkReserver) {
    Entry cached = entriesByTimestamp.get(timestamp);
    if (cached != null && Arrays.equals(cached.storedValue, storedValue)) {
      return cached.transactions;
    }
    byte[] chunk = ChunkCodec.decompressStored(store, storedValue, chunkReserver);
    List<EncodedTransaction> transactions = EncodedTransaction.splitChunk(chunk);
    if (chunk.length <= MAX_CHUNK_BYTES) {
      entriesByTimestamp.put(
          timestamp,
          new Entry(storedValue, transactions),
          storedValue.length + chunk.length + (long) BYTES_PER_TRANSACTION * transactions.size());
    }
    return transactions;
  }
}
