package io.nomadtree.server.simulation;

import io.nomadtree.server.storage.CorruptionException;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.LogStore;
import io.nomadtree.server.storage.StorageException;
import io.nomadtree.server.storage.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * A {@link KeyValueStore} or {@link LogStore} in memory, for one thread. It keeps every version of
 * every key, which gives cursors their consistent view and lets a crash roll back to any batch.
 */
public final class MemoryStore implements KeyValueStore, LogStore {
  /** A null {@code value} is a delete. */
  private static final class Version {
    final long sequence;
    final byte[] value;
    final Version previous;

    Version(long sequence, byte[] value, Version previous) {
      this.sequence = sequence;
      this.value = value;
      this.previous = previous;
    }
  }

  private final NavigableMap<byte[], Version> versions = new TreeMap<>(Arrays::compareUnsigned);
  private final Runnable onStep;
  private long cursorStepCount;
  private long lookupCount;
  private long flushCount;
  private long lastSequence;
  private long flushedSequence;
  private long purgedSequence;
  private boolean isOpen = true;
  private boolean isCorrupt;

  public MemoryStore() {
    this(() -> {});
  }

  /** {@code onStep} runs at each point where a crash has a distinct effect. */
  MemoryStore(Runnable onStep) {
    this.onStep = onStep;
  }

  public long getCursorStepCount() {
    return cursorStepCount;
  }

  public long getFlushCount() {
    return flushCount;
  }

  public long getLookupCount() {
    return lookupCount;
  }

  @Override
  public byte[] get(byte[] key) {
    lookupCount++;
    return findLatestValue(key);
  }

  private byte[] findLatestValue(byte[] key) {
    checkUsable();
    Version version = versions.get(key);
    return version == null || version.value == null ? null : version.value.clone();
  }

  @Override
  public Cursor openCursor() {
    checkUsable();
    return new MemoryCursor(lastSequence, 0);
  }

  @Override
  public Cursor openPrefixCursor() {
    checkUsable();
    return new MemoryCursor(lastSequence, PREFIX_BYTES);
  }

  @Override
  public Cursor openFlushedCursor() {
    return openCursor();
  }

  @Override
  public long estimateUnflushedBytes() {
    return 0;
  }

  @Override
  public void write(WriteBatch batch) {
    checkUsable();
    onStep.run();
    lastSequence++;
    for (int i = 0; i < batch.size(); i++) {
      // On a real store, a later delete would bring the old value back.
      if (batch.isNew(i) && findLatestValue(batch.getKey(i)) != null) {
        throw new AssertionError(
            "putNew of the existing key " + HexFormat.of().formatHex(batch.getKey(i)));
      }
      byte[] value = batch.getValue(i) == null ? null : batch.getValue(i).toByteArray();
      versions.compute(
          batch.getKey(i).clone(), (_, previous) -> new Version(lastSequence, value, previous));
    }
    batch.runCallbacks();
  }

  @Override
  public void deleteRange(byte[] firstKey, byte[] endKey) {
    WriteBatch batch = new WriteBatch();
    versions.subMap(firstKey, endKey).keySet().forEach(batch::delete);
    write(batch);
  }

  @Override
  public long estimateBytes(byte[] firstKey, byte[] endKey) {
    checkUsable();
    return versions.subMap(firstKey, endKey).values().stream()
        .mapToLong(version -> version.value == null ? 0 : version.value.length)
        .sum();
  }

  @Override
  public CompletableFuture<Void> purgeFiles() {
    flush();
    purgeDeleted();
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void purgeDeleted() {
    purgedSequence = lastSequence;
  }

  /**
   * Returns each key and value that a file can have: all but those replaced before the last purge.
   */
  public List<byte[]> listFileContents() {
    List<byte[]> contents = new ArrayList<>();
    versions.forEach(
        (key, newest) -> {
          for (Version version = newest; version != null; version = version.previous) {
            if (version.value != null || version.sequence > purgedSequence) {
              contents.add(key);
            }
            if (version.value != null) {
              contents.add(version.value);
            }
            if (version.sequence <= purgedSequence) {
              break;
            }
          }
        });
    return contents;
  }

  @Override
  public boolean hasLostCommits() {
    return false;
  }

  @Override
  public void commit(WriteBatch batch) {
    write(batch);
    flush();
  }

  @Override
  public void flush() {
    checkUsable();
    onStep.run();
    flushedSequence = lastSequence;
    flushCount++;
    onStep.run();
  }

  @Override
  public BooleanSupplier createFlushCondition() {
    long sequence = lastSequence;
    return () -> flushedSequence >= sequence;
  }

  @Override
  public void close() {
    isOpen = false;
  }

  void open() {
    checkIntact();
    isOpen = true;
  }

  boolean isOpen() {
    return isOpen;
  }

  void corrupt() {
    isCorrupt = true;
  }

  MemoryStore copyAfterCrash(Random random, Runnable onCopyStep) {
    return copyAt(
        random.nextBoolean() ? flushedSequence : random.nextLong(flushedSequence, lastSequence + 1),
        onCopyStep);
  }

  MemoryStore copyFlushed(Runnable onCopyStep) {
    return copyAt(flushedSequence, onCopyStep);
  }

  private MemoryStore copyAt(long sequence, Runnable onCopyStep) {
    MemoryStore copy = new MemoryStore(onCopyStep);
    copy.isOpen = false;
    copy.isCorrupt = isCorrupt;
    versions.forEach(
        (key, version) -> {
          byte[] value = findValue(version, sequence);
          if (value != null) {
            copy.versions.put(key, new Version(0, value, null));
          }
        });
    return copy;
  }

  private static byte[] findValue(Version latest, long sequence) {
    Version version = latest;
    while (version != null && version.sequence > sequence) {
      version = version.previous;
    }
    return version == null ? null : version.value;
  }

  private void checkUsable() {
    if (!isOpen) {
      throw new StorageException("The store is closed", null);
    }
    checkIntact();
  }

  private void checkIntact() {
    if (isCorrupt) {
      throw new CorruptionException("The store is corrupt", null);
    }
  }

  private final class MemoryCursor implements Cursor {
    private final long sequence;
    private final int prefixBytes;
    private Map.Entry<byte[], Version> position;
    private byte[] target;
    private boolean isClosed;

    MemoryCursor(long sequence, int prefixBytes) {
      this.prefixBytes = prefixBytes;
      this.sequence = sequence;
    }

    @Override
    public void seek(byte[] key) {
      target = key.clone();
      moveTo(versions.ceilingEntry(key));
    }

    @Override
    public void next() {
      moveTo(versions.higherEntry(position.getKey()));
    }

    @Override
    public byte[] getKey() {
      return position == null ? null : position.getKey();
    }

    @Override
    public byte[] getValue() {
      checkOpen();
      return findValue(position.getValue(), sequence).clone();
    }

    @Override
    public void close() {
      isClosed = true;
    }

    private void moveTo(Map.Entry<byte[], Version> candidate) {
      checkOpen();
      cursorStepCount++;
      position = candidate;
      while (position != null && findValue(position.getValue(), sequence) == null) {
        position = versions.higherEntry(position.getKey());
      }
      if (position != null
          && (position.getKey().length < prefixBytes
              || !Arrays.equals(position.getKey(), 0, prefixBytes, target, 0, prefixBytes))) {
        position = null;
      }
    }

    private void checkOpen() {
      checkUsable();
      if (isClosed) {
        throw new StorageException("The cursor is closed", null);
      }
    }
  }
}
