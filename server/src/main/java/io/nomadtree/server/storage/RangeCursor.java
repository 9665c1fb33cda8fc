package io.nomadtree.server.storage;

import com.google.protobuf.Parser;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A cursor for lookups by prefix. It remembers the gap of absent keys before its position, so a
 * series of ascending lookups that find nothing costs one seek. For one thread at a time.
 */
public final class RangeCursor implements AutoCloseable {
  private static final int MAX_STEPS_BEFORE_SEEK = 4;

  private final KeyValueStore.Cursor cursor;

  /** The cursor sees only the keys that share this many leading bytes with its last target. */
  private final int scopeBytes;

  private byte @Nullable [] key;

  /** No key lies between this one and {@link #key}. Null before the first seek. */
  private byte @Nullable [] gapStart;

  private boolean isGapStartAbsent;

  /** Opens a cursor on all keys. */
  public RangeCursor(KeyValueStore store) {
    this(store.openCursor(), 0);
  }

  RangeCursor(KeyValueStore.Cursor cursor, int scopeBytes) {
    this.cursor = cursor;
    this.scopeBytes = scopeBytes;
  }

  /** Wraps a cursor that sees all of its keys. */
  public static RangeCursor of(KeyValueStore.Cursor cursor) {
    return new RangeCursor(cursor, 0);
  }

  /**
   * Opens a cursor with cheaper seeks, for targets and prefixes of at least {@link
   * KeyValueStore#PREFIX_BYTES} bytes. It ends where those bytes differ from its last target's.
   */
  public static RangeCursor openWithinPrefix(KeyValueStore store) {
    return new RangeCursor(store.openPrefixCursor(), KeyValueStore.PREFIX_BYTES);
  }

  /** Moves to the first entry whose key is at least {@code target}. */
  public void seek(byte[] target) {
    if (isInScope(target)
        && Arrays.compareUnsigned(target, gapStart) >= (isGapStartAbsent ? 0 : 1)) {
      if (key == null || Arrays.compareUnsigned(target, key) <= 0) {
        return;
      }
    }
    cursor.seek(target);
    key = cursor.getKey();
    gapStart = target;
    isGapStartAbsent = true;
  }

  /** As {@link #seek}, for a target that is probably only a few entries ahead. */
  public void advanceTo(byte[] target) {
    if (!stepTo(target)) {
      seek(target);
    }
  }

  /** Takes a few steps toward {@code target}, and returns whether it has reached or passed it. */
  public boolean stepTo(byte[] target) {
    for (int i = 0; isInScope(target); i++) {
      if (key == null || Arrays.compareUnsigned(target, key) <= 0) {
        return true;
      }
      if (i == MAX_STEPS_BEFORE_SEEK) {
        break;
      }
      next();
    }
    return false;
  }

  public void next() {
    gapStart = key;
    isGapStartAbsent = false;
    cursor.next();
    key = cursor.getKey();
  }

  /** Returns whether the cursor is at a key that starts with {@code prefix}. */
  public boolean isWithin(byte[] prefix) {
    checkLength(prefix);
    return key != null
        && key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }

  /** Returns whether the cursor is at a key below {@code end}. */
  public boolean isBefore(byte[] end) {
    return key != null && Arrays.compareUnsigned(key, end) < 0;
  }

  public byte[] getKey() {
    return Objects.requireNonNull(key);
  }

  public byte[] getValue() {
    return cursor.getValue();
  }

  public <T> T parseValue(Parser<T> parser) {
    return Messages.parse(parser, getValue());
  }

  @Override
  public void close() {
    cursor.close();
  }

  /** Returns whether the cursor has a position from which it can see {@code target}. */
  private boolean isInScope(byte[] target) {
    checkLength(target);
    return gapStart != null && Arrays.equals(gapStart, 0, scopeBytes, target, 0, scopeBytes);
  }

  private void checkLength(byte[] prefix) {
    if (prefix.length < scopeBytes) {
      throw new IllegalArgumentException(
          "prefix=%s is shorter than the %d bytes that the cursor stays within"
              .formatted(HexFormat.of().formatHex(prefix), scopeBytes));
    }
  }
}
