package io.nomadtree.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Writes IDs and timestamps as JSON strings, without creating their text. Not thread-safe. */
public final class HexWriter {
  public static final int NODE_DIGIT_COUNT = 2 * NodeId.BYTE_COUNT;

  private static final int LONG_DIGIT_COUNT = 2 * Long.BYTES;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final JsonGenerator json;
  private final byte[] digits = new byte[NODE_DIGIT_COUNT];

  public HexWriter(JsonGenerator json) {
    this.json = json;
  }

  public void writeNode(NodeId node) throws IOException {
    putNode(node, digits, 0);
    json.writeRawUTF8String(digits, 0, NODE_DIGIT_COUNT);
  }

  public void writeTransaction(TransactionId id) throws IOException {
    putLong(id.getHomeKey(), digits, 0);
    putLong(id.getNonce(), digits, LONG_DIGIT_COUNT);
    json.writeRawUTF8String(digits, 0, 2 * LONG_DIGIT_COUNT);
  }

  /** Writes null for 0. */
  public void writeTimestamp(long timestamp) throws IOException {
    if (timestamp == 0) {
      json.writeNull();
    } else {
      putLong(timestamp, digits, 0);
      json.writeRawUTF8String(digits, 0, LONG_DIGIT_COUNT);
    }
  }

  /** Stores the digits of {@link NodeId#toString} in {@code target}, from {@code offset} on. */
  public static void putNode(NodeId node, byte[] target, int offset) {
    putLong(node.placementKey(), target, offset);
    putLong(node.group(), target, offset + LONG_DIGIT_COUNT);
    putInt(node.ordinal(), target, offset + 2 * LONG_DIGIT_COUNT);
  }

  /** Stores the 16 digits of {@code value} in {@code target}, from {@code offset} on. */
  public static void putLong(long value, byte[] target, int offset) {
    putInt((int) (value >>> Integer.SIZE), target, offset);
    putInt((int) value, target, offset + 2 * Integer.BYTES);
  }

  /** Moves each nibble to a byte of its own, and converts all eight at once. */
  private static void putInt(int value, byte[] target, int offset) {
    long nibbles = Long.expand(value, 0x0f0f0f0f0f0f0f0fL);
    long letterFlags = ((nibbles + 0x0606060606060606L) >>> 4) & 0x0101010101010101L;
    LONGS.set(target, offset, nibbles + 0x3030303030303030L + letterFlags * ('a' - '0' - 10));
  }
}
