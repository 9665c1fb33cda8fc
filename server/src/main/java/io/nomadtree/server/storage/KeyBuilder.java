package io.nomadtree.server.storage;

import io.nomadtree.core.codec.BigEndian;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Builds a key whose byte order equals the order of its components. */
public final class KeyBuilder {

  private byte[] bytes = new byte[60];
  private int length;

  public KeyBuilder(int prefix) {
    addByte(prefix);
  }

  public KeyBuilder(byte[] prefix) {
    addBytes(prefix);
  }

  public KeyBuilder addByte(int value) {
    int index = reserve(1);
    bytes[index] = (byte) value;
    return this;
  }

  public KeyBuilder addInt(int value) {
    int index = reserve(Integer.BYTES);
    BigEndian.putInt(bytes, index, value);
    return this;
  }

  public KeyBuilder addLong(long value) {
    int index = reserve(Long.BYTES);
    BigEndian.putLong(bytes, index, value);
    return this;
  }

  public KeyBuilder addBytes(byte[] value) {
    int index = reserve(value.length);
    System.arraycopy(value, 0, bytes, index, value.length);
    return this;
  }

  /** Adds {@code text}, which contains no U+0000, and a terminating zero byte. */
  public KeyBuilder addText(String text) {
    return addBytes(text.getBytes(StandardCharsets.UTF_8)).addByte(0);
  }

  public byte[] build() {
    return Arrays.copyOf(bytes, length);
  }

  /** Returns the index of the reserved bytes. It can replace the array. */
  private int reserve(int byteCount) {
    if (bytes.length - length < byteCount) {
      bytes = Arrays.copyOf(bytes, 2 * (length + byteCount));
    }
    length += byteCount;
    return length - byteCount;
  }
}
