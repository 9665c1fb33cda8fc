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
 */
public final class WireReader {
  private final byte[] bytes;
  private final int limit;
  private int number;
  private int start;
  private int position;
  private long scalar;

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
    int tag = (int) readVarint();
    number = WireFormat.getTagFieldNumber(tag);
    switch (WireFormat.getTagWireType(tag)) {
      case WireFormat.WIRETYPE_VARINT -> scalar = readVarint();
      case WireFormat.WIRETYPE_FIXED64 -> scalar = readFixed(Long.BYTES);
      case WireFormat.WIRETYPE_FIXED32 -> scalar = readFixed(Integer.BYTES);
      case WireFormat.WIRETYPE_LENGTH_DELIMITED -> {
        int length = (int) readVarint();
        start = position;
        Objects.checkFromIndexSize(start, length, limit);
        position += length;
      }
      default -> throw new IllegalArgumentException("tag " + tag + " has an unsupported wire type");
    }
    return true;
  }

  /** Moves to the next field with {@code fieldNumber}, and returns whether there is one. */
  public boolean findField(int fieldNumber) {
    while (nextField()) {
      if (number == fieldNumber) {
        return true;
      }
    }
    return false;
  }

  public int getNumber() {
    return number;
  }

  /** Returns the value of a varint or fixed-size field. */
  public long getScalar() {
    return scalar;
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

  private long readVarint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[position++];
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  private long readFixed(int byteCount) {
    long value = 0;
    for (int i = 0; i < byteCount; i++) {
      value |= (bytes[position++] & 0xffL) << (Byte.SIZE * i);
    }
    return value;
  }
}
