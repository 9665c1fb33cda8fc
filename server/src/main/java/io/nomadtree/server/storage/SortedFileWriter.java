package io.nomadtree.server.storage;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import org.rocksdb.DirectSlice;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes a {@link WriteBuffer} as a file that RocksDB can ingest. */
final class SortedFileWriter implements AutoCloseable {
  private static final int PREFETCH_COUNT = 256;

  private final ByteBuffer key = ByteBuffer.allocateDirect(1 << 10);
  private final ByteBuffer value = ByteBuffer.allocateDirect(64 << 10);
  private final DirectSlice keySlice = new DirectSlice(key, 0);
  private final DirectSlice valueSlice = new DirectSlice(value, 0);

  /** Keeps the compiler from removing the loads of {@link #prefetch}. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedSum;

  private SortedFileWriter() {}

  @Override
  public void close() {
    keySlice.close();
    valueSlice.close();
  }

  /** Writes the newest record of each key, durably. {@code buffer} is frozen and not empty. */
  static void write(WriteBuffer buffer, Path file, Options options)
      throws RocksDBException, IOException {
    try (EnvOptions fileOptions = new EnvOptions().setBytesPerSync(options.bytesPerSync());
        SstFileWriter output = new SstFileWriter(fileOptions.setAllowFallocate(false), options);
        SortedFileWriter writer = new SortedFileWriter()) {
      output.open(file.toString());
      writer.writeRecords(buffer, output);
      output.finish();
    }
    // The writer evicts its file from the page cache, and its Java API cannot turn that off.
    try (FileChannel channel = FileChannel.open(file);
        Arena scope = Arena.ofConfined()) {
      channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), scope).load();
    }
  }

  private void writeRecords(WriteBuffer buffer, SstFileWriter output) throws RocksDBException {
    RecordArena arena = buffer.getArena();
    long[] items = buffer.takeSortedItems();
    int[] addresses = Arrays.stream(items).mapToInt(item -> (int) item).toArray();
    int prefetchedCount = 0;
    for (int start = 0, end = 0; start < items.length; start = end) {
      while (end < items.length && items[end] >> Integer.SIZE == items[start] >> Integer.SIZE) {
        end++;
      }
      if (end > prefetchedCount) {
        int from = prefetchedCount;
        prefetchedCount = Math.min(end + PREFETCH_COUNT, items.length);
        prefetch(arena, addresses, from, prefetchedCount);
      }
      SortedChain.sort(arena, addresses, start, end, 0);
      for (int newest = start, oldest; newest < end; newest = oldest + 1) {
        oldest = newest;
        while (oldest + 1 < end
            && arena.compareKeys(addresses[newest], addresses[oldest + 1]) == 0) {
          oldest++;
        }
        // A file cannot be empty, so the last key is always written.
        if (!arena.isDelete(addresses[newest])
            || !arena.isNew(addresses[oldest])
            || oldest + 1 == items.length) {
          writeRecord(arena, addresses[newest], output);
        }
      }
    }
  }

  /** The loads are independent, so their cache misses overlap. */
  private void prefetch(RecordArena arena, int[] addresses, int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += arena.touch(addresses[i], 0) + arena.touch(addresses[i], 1);
    }
    for (int i = from; i < to; i++) {
      int lineCount = Math.min(arena.getValueLength(addresses[i]) / 64 + 2, 16);
      for (int line = 2; line < lineCount; line++) {
        sum += arena.touch(addresses[i], line);
      }
    }
    prefetchedSum += sum;
  }

  private void writeRecord(RecordArena arena, int address, SstFileWriter output)
      throws RocksDBException {
    if (arena.isDelete(address)) {
      output.delete(arena.copyKey(address));
    } else if (arena.getKeyLength(address) <= key.capacity()
        && arena.getValueLength(address) <= value.capacity()) {
      // JNI copies an array, and checks the class of a direct buffer in each access.
      keySlice.setLength(arena.copyKey(address, key).limit());
      valueSlice.setLength(arena.copyValue(address, value).limit());
      output.put(keySlice, valueSlice);
    } else {
      output.put(arena.copyKey(address), arena.copyValue(address));
    }
  }
}
