package io.nomadtree.core.codec;

import java.nio.ByteBuffer;

/** Replaces the class in the module core, because Android before 13 has no {@code VarHandle}. */
public final class BigEndian {
  private BigEndian() {}

  public static long getLong(byte[] bytes, int offset) {
    return ByteBuffer.wrap(bytes).getLong(offset);
  }

  public static int getInt(byte[] bytes, int offset) {
    return ByteBuffer.wrap(bytes).getInt(offset);
  }

  public static void putLong(byte[] bytes, int offset, long value) {
    ByteBuffer.wrap(bytes).putLong(offset, value);
  }

  public static void putInt(byte[] bytes, int offset, int value) {
    ByteBuffer.wrap(bytes).putInt(offset, value);
  }
}
