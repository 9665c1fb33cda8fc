package io.nomadtree.core.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Value;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/**
 * Steps through the fields of a protobuf message in an array, without creating objects for them. It
 * is for messages that this program has serialized: bad input throws an unchecked exception.
 *
 * <p>Each instance method is short enough to be inlined, and the longer ones are static. So the JIT
 * compiler keeps a reader that stays within a method in registers, and allocates nothing.
 */
public final class WireReader {
  private static final int WIRE_TYPE_BITS = 3;
  private static final int WIRE_TYPE_MASK = (1 << WIRE_TYPE_BITS) - 1;

  // The result of scanField has the tag, the size of the field's head, and the index of its end.
  private static final int END_BITS = 31;
  private static final int HEAD_SIZE_BITS = 4;
  private static final int TAG_SHIFT = END_BITS + HEAD_SIZE_BITS;

  /** It stands for all higher numbers too, which only an unknown field can have. */
  private static final int MAX_FIELD_NUMBER = (1 << (Long.SIZE - TAG_SHIFT - WIRE_TYPE_BITS)) - 1;

  private final byte[] bytes;
  private final int limit;
  private int tag;
  private int start;
  private int position;

  /** Starts before the first field of the message in {@code [start, limit)}. */
  public WireReader(byte[] bytes, int start, int limit) {
    this.bytes = bytes;
    this.limit = limit;
    position = start;
  }

  /** Starts before the first field of {@code message}, which it usually need not copy. */
  public static WireReader of(ByteString message) {
    BackingArray array = BackingArray.of(message);
    return new WireReader(array.bytes, array.start, array.start + message.size());
  }

  /** Returns an independent reader that continues with the next field. */
  public WireReader copy() {
    return new WireReader(bytes, position, limit);
  }

  /** Moves to the next field, and returns whether there is one. */
  public boolean nextField() {
    if (position >= limit) {
      return false;
    }
    long field = scanField(bytes, position, limit);
    tag = (int) (field >>> TAG_SHIFT);
    start = position + ((int) (field >>> END_BITS) & ((1 << HEAD_SIZE_BITS) - 1));
    position = (int) field & Integer.MAX_VALUE;
    return true;
  }

  /** Moves to the next field with {@code fieldNumber}, and returns whether there is one. */
  public boolean findField(int fieldNumber) {
    while (nextField()) {
      if (getNumber() == fieldNumber) {
        return true;
      }
    }
    return false;
  }

  public int getNumber() {
    return tag >>> WIRE_TYPE_BITS;
  }

  /** Returns the value of a varint or fixed-size field. */
  public long getScalar() {
    return decodeScalar(bytes, start, tag & WIRE_TYPE_MASK);
  }

  /** Returns the array that {@link #getStart} indexes. The caller must not modify it. */
  public byte[] getArray() {
    return bytes;
  }

  /** Returns the index at which the content of a length-delimited field begins. */
  public int getStart() {
    return start;
  }

  /** Returns the index at which the next field begins. */
  public int getPosition() {
    return position;
  }

  /** Returns the size of that content. */
  public int getLength() {
    return position - start;
  }

  /** Returns that content without copying it. */
  public ByteString getBytes() {
    return UnsafeByteOperations.unsafeWrap(bytes, start, position - start);
  }

  public String getText() {
    return start == position
        ? ""
        : new String(bytes, start, position - start, StandardCharsets.UTF_8);
  }

  public NodeId getNodeId() {
    return NodeId.read(bytes, start);
  }

  public Value getValue() {
    return EncodedValues.decode(bytes, start, position);
  }

  public WireReader openMessage() {
    return new WireReader(bytes, start, position);
  }

  /** Locates the field that begins at {@code offset}. Most have a tag and a length of one byte. */
  private static long scanField(byte[] bytes, int offset, int limit) {
    int tag = bytes[offset];
    if ((tag & (0x80 | WIRE_TYPE_MASK)) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
      int length = bytes[offset + 1];
      if (length >= 0 && length <= limit - offset - 2) {
        return packField(tag, 2, offset + 2 + length);
      }
    }
    return scanAnyField(bytes, offset, limit);
  }

  private static long scanAnyField(byte[] bytes, int offset, int limit) {
    int tag = (int) decodeVarint(bytes, offset);
    int start = skipVarint(bytes, offset);
    int length;
    switch (tag & WIRE_TYPE_MASK) {
      case WireFormat.WIRETYPE_VARINT -> length = skipVarint(bytes, start) - start;
      case WireFormat.WIRETYPE_FIXED64 -> length = Long.BYTES;
      case WireFormat.WIRETYPE_FIXED32 -> length = Integer.BYTES;
      case WireFormat.WIRETYPE_LENGTH_DELIMITED -> {
        length = (int) decodeVarint(bytes, start);
        start = skipVarint(bytes, start);
      }
      default -> throw new IllegalArgumentException("tag " + tag + " has an unsupported wire type");
    }
    Objects.checkFromIndexSize(start, length, limit);
    int number = Math.min(tag >>> WIRE_TYPE_BITS, MAX_FIELD_NUMBER);
    return packField(
        number << WIRE_TYPE_BITS | (tag & WIRE_TYPE_MASK),
        Objects.checkIndex(start - offset, 1 << HEAD_SIZE_BITS),
        start + length);
  }

  private static long packField(int tag, int headSize, int end) {
    return (long) tag << TAG_SHIFT | (long) headSize << END_BITS | end;
  }

  private static long decodeScalar(byte[] bytes, int offset, int wireType) {
    return switch (wireType) {
      case WireFormat.WIRETYPE_FIXED64 -> Long.reverseBytes(BigEndian.getLong(bytes, offset));
      case WireFormat.WIRETYPE_FIXED32 ->
          Integer.toUnsignedLong(Integer.reverseBytes(BigEndian.getInt(bytes, offset)));
      default -> decodeVarint(bytes, offset);
    };
  }

  private static long decodeVarint(byte[] bytes, int offset) {
    long value = 0;
    for (int index = offset, shift = 0; ; shift += 7) {
      byte next = bytes[index++];
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  private static int skipVarint(byte[] bytes, int offset) {
    int last = offset;
    while (bytes[last] < 0) {
      last++;
    }
    return last + 1;
  }
}
