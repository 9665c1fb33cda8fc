package io.nomadtree.server.storage;

import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The view of a {@link BufferedStore}: its write buffers, newest first, on top of its files. */
final class MergingCursor implements KeyValueStore.Cursor {
  private final BufferCursor[] buffers;
  private final KeyValueStore.Cursor files;
  private final Consumer<KeyValueStore.Cursor> releaser;
  private byte @Nullable [] key;

  /** The buffer that holds the current entry, or null if the files do. */
  private @Nullable BufferCursor source;

  private final boolean staysWithinPrefix;
  private boolean isClosed;

  /** {@code releaser} receives {@code files}, and the buffers are released, when this is closed. */
  MergingCursor(
      BufferCursor[] buffers,
      KeyValueStore.Cursor files,
      Consumer<KeyValueStore.Cursor> releaser,
      boolean staysWithinPrefix) {
    this.staysWithinPrefix = staysWithinPrefix;
    this.buffers = buffers;
    this.files = files;
    this.releaser = releaser;
  }

  @Override
  public void seek(byte[] target) {
    checkOpen();
    files.seek(target);
    for (BufferCursor buffer : buffers) {
      buffer.seek(target);
    }
    selectLiveEntry();
  }

  @Override
  public void next() {
    checkPositioned();
    skipKey();
    selectLiveEntry();
  }

  @Override
  public byte @Nullable [] getKey() {
    return key;
  }

  @Override
  public byte[] getValue() {
    checkPositioned();
    return source == null ? files.getValue() : source.getArena().copyValue(source.getAddress());
  }

  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      releaser.accept(files);
      for (BufferCursor buffer : buffers) {
        buffer.getBuffer().release();
      }
    }
  }

  private void selectLiveEntry() {
    while (true) {
      key = files.getKey();
      source = null;
      for (int i = buffers.length - 1; i >= 0; i--) {
        byte[] candidate = buffers[i].getKey();
        if (candidate != null && (key == null || Arrays.compareUnsigned(candidate, key) <= 0)) {
          key = candidate;
          source = buffers[i];
        }
      }
      if (!staysWithinPrefix
          && key != null
          && Arrays.compareUnsigned(key, KeyFilter.RESERVED_PREFIX) >= 0) {
        key = null;
        return;
      }
      if (source == null || !source.getArena().isDelete(source.getAddress())) {
        return;
      }
      skipKey();
    }
  }

  private void skipKey() {
    if (Arrays.equals(files.getKey(), key)) {
      files.next();
    }
    for (BufferCursor buffer : buffers) {
      if (Arrays.equals(buffer.getKey(), key)) {
        buffer.next();
      }
    }
  }

  private void checkOpen() {
    if (isClosed) {
      throw new StorageException("The cursor is closed", null);
    }
  }

  private void checkPositioned() {
    checkOpen();
    if (key == null) {
      throw new IllegalStateException("The cursor has no position");
    }
  }
}
