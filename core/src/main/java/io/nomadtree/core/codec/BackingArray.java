package io.nomadtree.core.codec;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * Finds the array behind a {@link ByteString}, which protobuf reveals only to a {@link ByteOutput}.
 */
public final class BackingArray extends ByteOutput {
  byte[] bytes = {};
  int start;
  private int length;

  private BackingArray() {}

  /** Copies {@code content} only if it is not one range of an array. Do not modify the result. */
  public static BackingArray of(ByteString content) {
    BackingArray array = new BackingArray();
    try {
      UnsafeByteOperations.unsafeWriteTo(content, array);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (array.length != content.size()) {
      array.bytes = content.toByteArray();
      array.start = 0;
    }
    return array;
  }

  public byte[] getBytes() {
    return bytes;
  }

  /** Returns the index at which the content begins. */
  public int getStart() {
    return start;
  }

  @Override
  public void writeLazy(byte[] value, int offset, int valueLength) {
    bytes = value;
    start = offset;
    length = valueLength;
  }

  // The other forms are not retained, so the length differs and the content is copied.

  @Override
  public void writeLazy(ByteBuffer value) {}

  @Override
  public void write(byte value) {}

  @Override
  public void write(byte[] value, int offset, int valueLength) {}

  @Override
  public void write(ByteBuffer value) {}
}
