package io.nomadtree.core.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * A cursor in untrusted protobuf bytes that accepts only the canonical encoding: fields in
 * ascending order, none unknown or repeated, no explicit default, and the shortest varints. Such
 * bytes mean the same to every parser, so they can be copied without being decoded. The caller asks
 * for each field of a message in turn. Field numbers are below 16.
 */
final class CanonicalInput {
  /** The bytes are another encoding of the message, or none. Protobuf's parser can tell which. */
  static final class NotCanonicalException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    NotCanonicalException() {
      super("the bytes are not in protobuf's canonical encoding", null, false, false);
    }
  }

  private static final int WIRE_TYPE_BITS = 3;
  private static final int LAST_VARINT_SHIFT = 28;

  final byte[] bytes;
  private int position;

  /** The end of the innermost open message. */
  private int limit;

  CanonicalInput(byte[] bytes, int start, int limit) {
    this.bytes = bytes;
    this.limit = limit;
    position = start;
  }

  int getPosition() {
    return position;
  }

  /** Moves to an earlier result of {@link #getPosition}, within the open message. */
  void setPosition(int newPosition) {
    position = newPosition;
  }

  void skipToEnd() {
    position = limit;
  }

  /** Returns the number of the next field, or 0 at the end of the message. */
  int peekFieldNumber() {
    return position < limit ? bytes[position] >> WIRE_TYPE_BITS : 0;
  }

  /** Consumes the tag of the next field if that is length-delimited and has this number. */
  boolean acceptDelimited(int fieldNumber) {
    return acceptTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
  }

  boolean acceptVarint(int fieldNumber) {
    return acceptTag(fieldNumber, WireFormat.WIRETYPE_VARINT);
  }

  boolean acceptFixed64(int fieldNumber) {
    return acceptTag(fieldNumber, WireFormat.WIRETYPE_FIXED64);
  }

  private boolean acceptTag(int fieldNumber, int wireType) {
    if (position < limit && bytes[position] == (fieldNumber << WIRE_TYPE_BITS | wireType)) {
      position++;
      return true;
    }
    return false;
  }

  /** Opens the message after an accepted tag, and returns the argument for {@link #exitMessage}. */
  int enterMessage() {
    int outerLimit = limit;
    int length = readLength();
    limit = position + length;
    return outerLimit;
  }

  void exitMessage(int outerLimit) {
    requireEnd();
    limit = outerLimit;
  }

  void requireEnd() {
    require(position == limit);
  }

  /** Skips the content after an accepted tag, and returns its start. It ends at the position. */
  int skipContent() {
    int length = readLength();
    position += length;
    return position - length;
  }

  /**
   * As {@link #skipContent}, for a field without presence. The content is empty if it is absent.
   */
  int skipBytesField(int fieldNumber) {
    if (!acceptDelimited(fieldNumber)) {
      return position;
    }
    int start = skipContent();
    require(start < position);
    return start;
  }

  /** Throws unless the bytes from {@code start} to the position are UTF-8. */
  void requireUtf8(int start) {
    int union = 0;
    for (int i = start; i < position; i++) {
      union |= bytes[i];
    }
    require(union >= 0 || getBytes(start).isValidUtf8());
  }

  /** Returns the bytes from {@code start} to the position, without copying them. */
  ByteString getBytes(int start) {
    return UnsafeByteOperations.unsafeWrap(bytes, start, position - start);
  }

  /** Decodes the bytes from {@code start} to the position, which are UTF-8. */
  String getText(int start) {
    return start == position
        ? ""
        : new String(bytes, start, position - start, StandardCharsets.UTF_8);
  }

  /** Parses the bytes from {@code start} to the position. */
  <T extends MessageLite> T parseMessage(Parser<T> parser, int start) {
    try {
      T message = parser.parseFrom(bytes, start, position - start);
      byte[] canonical = message.toByteArray();
      require(ByteBuffer.wrap(canonical).equals(ByteBuffer.wrap(bytes, start, position - start)));
      return message;
    } catch (InvalidProtocolBufferException e) {
      throw new NotCanonicalException();
    }
  }

  String readTextField(int fieldNumber) {
    int start = skipBytesField(fieldNumber);
    requireUtf8(start);
    return getText(start);
  }

  boolean readBooleanField(int fieldNumber) {
    boolean isPresent = acceptVarint(fieldNumber);
    require(!isPresent || readBoolean());
    return isPresent;
  }

  /** As {@link #readBooleanField}, for a field number from 16 to 2047, whose tag has two bytes. */
  boolean readWideBooleanField(int fieldNumber) {
    int tag = fieldNumber << WIRE_TYPE_BITS | WireFormat.WIRETYPE_VARINT;
    if (limit - position < 2
        || bytes[position] != (byte) (tag | 0x80)
        || bytes[position + 1] != tag >> 7) {
      return false;
    }
    position += 2;
    require(readBoolean());
    return true;
  }

  int readUint32Field(int fieldNumber) {
    if (!acceptVarint(fieldNumber)) {
      return 0;
    }
    int value = readVarint();
    require(value != 0);
    return value;
  }

  long readFixed64Field(int fieldNumber) {
    if (!acceptFixed64(fieldNumber)) {
      return 0;
    }
    long value = readFixed64();
    require(value != 0);
    return value;
  }

  boolean readBoolean() {
    int value = readVarint();
    require(value == 0 || value == 1);
    return value == 1;
  }

  long readFixed64() {
    require(limit - position >= Long.BYTES);
    position += Long.BYTES;
    return Long.reverseBytes(BigEndian.getLong(bytes, position - Long.BYTES));
  }

  private int readLength() {
    int length = readVarint();
    require(length >= 0 && length <= limit - position);
    return length;
  }

  private int readVarint() {
    require(position < limit);
    int first = bytes[position++];
    return first >= 0 ? first : readLongVarint(first & 0x7f);
  }

  private int readLongVarint(int lowBits) {
    int value = lowBits;
    for (int shift = 7; ; shift += 7) {
      require(position < limit);
      int next = bytes[position++];
      require(next != 0 && (shift < LAST_VARINT_SHIFT || (next & ~0xf) == 0));
      value |= (next & 0x7f) << shift;
      if (next > 0) {
        return value;
      }
    }
  }

  private static void require(boolean isCanonical) {
    if (!isCanonical) {
      throw new NotCanonicalException();
    }
  }
}
