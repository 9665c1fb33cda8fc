package io.nomadtree.server.storage;

import io.nomadtree.core.Hashes;
import io.nomadtree.core.codec.BigEndian;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The recent writes of a store, in the heap. A write only appends a record and links it into two
 * chains: that of the hash of its key's prefix, and that of its key's first byte, its
 * <em>section</em>. A chain is sorted when somebody reads it, so a follower sorts nothing before it
 * flushes. One thread writes at a time; any thread reads.
 */
final class WriteBuffer {
  static final int SECTION_COUNT = 1 << Byte.SIZE;

  private static final int LARGE_SLOT_BITS = 17;

  /** For a quiet store, of which a node can have hundreds. */
  private static final int SMALL_SLOT_BITS = 11;

  private static final int MAX_SMALL_RECORD_COUNT = 8 << SMALL_SLOT_BITS;

  private static final int SORT_BYTES_PER_RECORD = 2 * Long.BYTES + Integer.BYTES;

  /** A longer chain stays sorted between reads. */
  private static final int MAX_SHORT_CHAIN_LENGTH = 32;

  private final RecordArena arena;

  /** The store has one until the buffer is flushed, and each reader has one. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** The newest record of each section, followed by that of each hash slot. */
  private final AtomicIntegerArray heads;

  private final int slotBits;

  private final Map<Integer, SortedChain> sortedChains = new ConcurrentHashMap<>();
  private final CompletableFuture<@Nullable Void> flushResult = new CompletableFuture<>();

  /**
   * For each record, the first four bytes of its key and its address. Sorting them reads no record.
   */
  private final LongStream.Builder sortItems = LongStream.builder();

  private long recordCount;
  private volatile int lastAddress = RecordArena.NONE;
  private volatile long byteCount;

  /** The hash table is small unless the store's {@code previous} buffer had many records. */
  WriteBuffer(SlabPool pool, @Nullable WriteBuffer previous) {
    boolean isBusy = previous != null && previous.recordCount > MAX_SMALL_RECORD_COUNT;
    slotBits = isBusy ? LARGE_SLOT_BITS : SMALL_SLOT_BITS;
    heads = new AtomicIntegerArray(SECTION_COUNT + (1 << slotBits));
    arena = new RecordArena(pool);
  }

  /** Returns false if the buffer has been flushed and freed. Otherwise {@link #release} follows. */
  boolean retain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      arena.release();
    }
  }

  RecordArena getArena() {
    return arena;
  }

  /** Returns the last record of the last complete batch. */
  int getLastAddress() {
    return lastAddress;
  }

  /** Returns whether a buffer with a large hash table should replace this one. For the writer. */
  boolean isOverfull() {
    return slotBits == SMALL_SLOT_BITS && recordCount > MAX_SMALL_RECORD_COUNT;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Completes when the store's files hold this buffer and no later one. */
  CompletableFuture<@Nullable Void> getFlushResult() {
    return flushResult;
  }

  /**
   * Returns the addresses in the lower halves of numbers that are ordered by their upper halves,
   * the beginnings of the keys. Call it once, after the last write.
   */
  long[] takeSortedItems() {
    long[] items = sortItems.build().toArray();
    Arrays.sort(items);
    return items;
  }

  private static long createSortItem(byte[] key, int address) {
    int head =
        BigEndian.getInt(key.length < Integer.BYTES ? Arrays.copyOf(key, Integer.BYTES) : key, 0);
    return ((long) (head ^ Integer.MIN_VALUE) << Integer.SIZE) | address;
  }

  /** Returns the size of the keys and values. */
  long write(WriteBatch batch) {
    int[] prefixChains = new int[batch.size()];
    Arrays.setAll(prefixChains, i -> getPrefixChain(batch.getKey(i)));
    // These loads are independent, so their cache misses overlap.
    for (int chain : prefixChains) {
      int _ = heads.getAcquire(chain);
    }
    int address = lastAddress;
    long writtenBytes = 0;
    for (int i = 0; i < batch.size(); i++) {
      byte[] key = batch.getKey(i);
      int prefixChain = prefixChains[i];
      int section = getSection(key);
      address =
          arena.append(
              heads.getPlain(prefixChain),
              heads.getPlain(section),
              key,
              batch.getValue(i),
              batch.isNew(i));
      writtenBytes += key.length + arena.getValueLength(address);
      heads.setRelease(prefixChain, address);
      heads.setRelease(section, address);
      sortItems.add(createSortItem(key, address));
    }
    recordCount += batch.size();
    // In steps, because each change makes the store check the budget.
    byteCount = arena.getAllocatedBytes() + SORT_BYTES_PER_RECORD * (recordCount & -4096L);
    lastAddress = address;
    return writtenBytes;
  }

  /** Returns the newest put or delete of {@code key} in a complete batch, or {@code NONE}. */
  int find(byte[] key) {
    int limit = lastAddress;
    int address = heads.get(getPrefixChain(key));
    for (int i = 0; address != RecordArena.NONE; i++) {
      if (i == MAX_SHORT_CHAIN_LENGTH) {
        BufferCursor cursor = new BufferCursor(this, limit, true);
        cursor.seek(key);
        return Arrays.equals(cursor.getKey(), key) ? cursor.getAddress() : RecordArena.NONE;
      }
      if (address <= limit && arena.compareKey(address, key) == 0) {
        break;
      }
      address = arena.follow(address, RecordArena.PREFIX_LINK);
    }
    return address;
  }

  /** Returns a section or a prefix chain. It can include records of an incomplete batch. */
  SortedChain sortChain(int chain) {
    int head = heads.get(chain);
    if (head == RecordArena.NONE) {
      return SortedChain.EMPTY;
    }
    int link = chain < SECTION_COUNT ? RecordArena.SECTION_LINK : RecordArena.PREFIX_LINK;
    SortedChain known = sortedChains.getOrDefault(chain, SortedChain.EMPTY);
    SortedChain sorted = known.extend(arena, head, link);
    if (sorted.head() != known.head() && sorted.older().length > MAX_SHORT_CHAIN_LENGTH) {
      sortedChains.put(chain, sorted);
    }
    return sorted;
  }

  static int getSection(byte[] key) {
    return key.length == 0 ? 0 : key[0] & 0xff;
  }

  int getPrefixChain(byte[] key) {
    byte[] padded =
        key.length < KeyValueStore.PREFIX_BYTES
            ? Arrays.copyOf(key, KeyValueStore.PREFIX_BYTES)
            : key;
    long prefix = Long.reverseBytes(BigEndian.getLong(padded, 1));
    return SECTION_COUNT + Hashes.getSlot(31 * prefix + getSection(key), slotBits);
  }
}
