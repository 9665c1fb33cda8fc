package io.nomadtree.server.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Puts and deletes that a store applies in order and atomically. */
public final class WriteBatch {
  private final List<byte[]> keys = new ArrayList<>();
  private final List<@Nullable ByteString> values = new ArrayList<>();

  private final BitSet newKeys = new BitSet();
  private final List<Runnable> callbacks = new ArrayList<>(0);

  /** The caller must not modify the arrays afterwards. */
  public void put(byte[] key, byte[] value) {
    put(key, UnsafeByteOperations.unsafeWrap(value));
  }

  public void put(byte[] key, ByteString value) {
    keys.add(key);
    values.add(value);
  }

  /**
   * Puts a key that the store does not have. If the key is deleted before the next flush, no file
   * needs a tombstone for it.
   */
  public void putNew(byte[] key, ByteString value) {
    newKeys.set(keys.size());
    put(key, value);
  }

  public void delete(byte[] key) {
    keys.add(key);
    values.add(null);
  }

  /** The store runs {@code callback}, on the writing thread, once readers can see the batch. */
  public void onWritten(Runnable callback) {
    callbacks.add(callback);
  }

  /** For the store. The callbacks run in the order of their addition. */
  public void runCallbacks() {
    callbacks.forEach(Runnable::run);
  }

  public void addAll(WriteBatch other) {
    callbacks.addAll(other.callbacks);
    other.newKeys.stream().forEach(index -> newKeys.set(keys.size() + index));
    keys.addAll(other.keys);
    values.addAll(other.values);
  }

  public int size() {
    return keys.size();
  }

  public byte[] getKey(int index) {
    return keys.get(index);
  }

  /** Returns whether the entry is from {@link #putNew}. */
  public boolean isNew(int index) {
    return newKeys.get(index);
  }

  /** Returns null if the entry is a delete. */
  public @Nullable ByteString getValue(int index) {
    return values.get(index);
  }
}
