package io.nomadtree.server.indexstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.BigEndian;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.KeySpace;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;

/**
 * The keys of the server indexes.
 *
 * <pre>
 * INDEX_ENTRIES field value node          empty, or the timestamp from which the node lacks the value
 * INDEX_PENDING timestamp field node      empty: a write whose entries the leader has yet to log
 * </pre>
 *
 * The encoded values have the order of the values, and none is a prefix of another. Texts that
 * agree in their first {@link #MAX_TEXT_BYTES} bytes have one encoding, as do equal decimals and
 * the references to one node.
 */
public final class IndexKeys {
  public static final int MAX_TEXT_BYTES = 128;

  /** The length of an entry's key before the value. */
  public static final int FIELD_PREFIX_BYTES = 1 + Integer.BYTES;

  private static final int FALSE = 1;
  private static final int TRUE = 2;
  private static final int NEGATIVE = 3;
  private static final int ZERO = 4;
  private static final int POSITIVE = 5;
  private static final int TEXT = 6;
  private static final int REFERENCE = 7;

  /** A write of an indexed field, other than by an insert. */
  public record PendingWrite(long timestamp, int fieldId, NodeId node) {
    public static PendingWrite parseKey(byte[] key) {
      return new PendingWrite(
          BigEndian.getLong(key, 1), BigEndian.getInt(key, 1 + Long.BYTES), getNode(key));
    }

    byte[] createKey() {
      return KeySpace.INDEX_PENDING
          .startKey()
          .addLong(timestamp)
          .addInt(fieldId)
          .addBytes(node.toByteArray())
          .build();
    }
  }

  private IndexKeys() {}

  public static KeyBuilder startEntryKey(int fieldId) {
    return KeySpace.INDEX_ENTRIES.startKey().addInt(fieldId);
  }

  /** {@code value} is not absent. */
  public static byte[] createEntryKey(int fieldId, Value value, NodeId node) {
    return addValue(startEntryKey(fieldId), value).addBytes(node.toByteArray()).build();
  }

  /** Returns a key below the entries of all values of {@code kind}, which is DECIMAL or TEXT. */
  public static byte[] createFirstKey(int fieldId, Value.KindCase kind) {
    return startEntryKey(fieldId).addByte(kind == Value.KindCase.TEXT ? TEXT : NEGATIVE).build();
  }

  /** Returns a key above those entries. */
  public static byte[] createEndKey(int fieldId, Value.KindCase kind) {
    return startEntryKey(fieldId).addByte(kind == Value.KindCase.TEXT ? REFERENCE : TEXT).build();
  }

  public static int getFieldId(byte[] entryKey) {
    return BigEndian.getInt(entryKey, 1);
  }

  /** Returns the node at the end of a key, or of a part of it. */
  public static NodeId getNode(byte[] key) {
    return NodeId.read(key, key.length - NodeId.BYTE_COUNT);
  }

  public static ByteString encodeEnd(long timestamp) {
    byte[] bytes = new byte[Long.BYTES];
    BigEndian.putLong(bytes, 0, timestamp);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /**
   * Returns the timestamp from which the entry's node is known to lack the value, or the maximum.
   */
  public static long decodeEnd(byte[] entryValue) {
    return entryValue.length == 0 ? Long.MAX_VALUE : BigEndian.getLong(entryValue, 0);
  }

  /** {@code value} is not absent. */
  public static KeyBuilder addValue(KeyBuilder key, Value value) {
    return switch (value.getKindCase()) {
      case BOOLEAN -> key.addByte(value.getBoolean() ? TRUE : FALSE);
      case DECIMAL -> addDecimal(key, Values.toNumber(value).stripTrailingZeros());
      case TEXT -> addTextPrefix(key, value.getTextBytes()).addByte(0);
      case REFERENCE ->
          key.addByte(REFERENCE).addBytes(value.getReference().getNode().toByteArray());
      case KIND_NOT_SET -> throw new IllegalArgumentException("an absent value has no entry");
    };
  }

  /** Adds the bytes that the encoding of each text with {@code prefix} begins with. */
  public static KeyBuilder addTextPrefix(KeyBuilder key, ByteString prefix) {
    key.addByte(TEXT);
    for (int i = 0; i < Math.min(prefix.size(), MAX_TEXT_BYTES); i++) {
      // UTF-8 has no byte above 0xf4, so this frees 0 for the terminator.
      key.addByte(prefix.byteAt(i) + 1);
    }
    return key;
  }

  /**
   * The magnitude is the decimal exponent and the digits. That of a negative number is inverted.
   */
  private static KeyBuilder addDecimal(KeyBuilder key, BigDecimal number) {
    if (number.signum() == 0) {
      return key.addByte(ZERO);
    }
    int mask = number.signum() < 0 ? -1 : 0;
    key.addByte(number.signum() < 0 ? NEGATIVE : POSITIVE)
        .addInt((number.precision() - number.scale()) ^ Integer.MIN_VALUE ^ mask);
    for (byte digit : number.unscaledValue().abs().toString().getBytes(StandardCharsets.US_ASCII)) {
      key.addByte(digit ^ mask);
    }
    return key.addByte(mask);
  }
}
