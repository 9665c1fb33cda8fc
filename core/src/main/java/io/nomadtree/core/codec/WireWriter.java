package io.nomadtree.core.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.nomadtree.core.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/**
 * Writes a protobuf message from serialized parts, without creating objects for its fields. Field
 * numbers are below 16.
 */
public final class WireWriter {
  public static final int FIXED64_FIELD_BYTES = 1 + Long.BYTES;

  private byte[] bytes;
  private int position;

  /** With the exact size as {@code size}, nothing is copied. */
  public WireWriter(int size) {
    bytes = new byte[size];
  }

  /** Returns the size of a length-delimited field with {@code contentSize} bytes. */
  public static int computeSize(int contentSize) {
    return computeVarintSize(contentSize) + contentSize;
  }

  /** Returns the size of a varint field. {@code value} is unsigned. */
  public static int computeVarintSize(int value) {
    return 1 + CodedOutputStream.computeUInt32SizeNoTag(value);
  }

  /** Discards the content and keeps the array, which no earlier result may share. */
  public void clear() {
    position = 0;
  }

  public WireWriter addVarint(int fieldNumber, int value) {
    return addHead(fieldNumber, WireFormat.WIRETYPE_VARINT, value);
  }

  /** Starts a length-delimited field, whose {@code contentSize} bytes the caller adds next. */
  public WireWriter beginField(int fieldNumber, int contentSize) {
    return addHead(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED, contentSize);
  }

  public WireWriter addField(int fieldNumber, ByteString content) {
    return beginField(fieldNumber, content.size()).addContent(content);
  }

  public WireWriter addContent(ByteString content) {
    int offset = reserve(content.size());
    content.copyTo(bytes, offset);
    return this;
  }

  public WireWriter addContent(byte[] source, int start, int length) {
    int offset = reserve(length);
    System.arraycopy(source, start, bytes, offset, length);
    return this;
  }

  public WireWriter addContent(NodeId node) {
    int offset = reserve(NodeId.BYTE_COUNT);
    node.write(bytes, offset);
    return this;
  }

  public WireWriter addField(int fieldNumber, NodeId node) {
    return beginField(fieldNumber, NodeId.BYTE_COUNT).addContent(node);
  }

  public WireWriter addField(int fieldNumber, byte[] content) {
    return beginField(fieldNumber, content.length).addContent(content, 0, content.length);
  }

  /** Adds what {@code content} has written so far. */
  public WireWriter addField(int fieldNumber, WireWriter content) {
    return beginField(fieldNumber, content.position).addContent(content.bytes, 0, content.position);
  }

  public WireWriter addField(int fieldNumber, MessageLite message) {
    return beginField(fieldNumber, message.getSerializedSize()).addContent(message);
  }

  /** Adds the fields of {@code message}. */
  public WireWriter addContent(MessageLite message) {
    int size = message.getSerializedSize();
    int offset = reserve(size);
    try {
      message.writeTo(CodedOutputStream.newInstance(bytes, offset, size));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return this;
  }

  public WireWriter addFixed64(int fieldNumber, long value) {
    addNumber((fieldNumber << 3) | WireFormat.WIRETYPE_FIXED64);
    int offset = reserve(Long.BYTES);
    BigEndian.putLong(bytes, offset, Long.reverseBytes(value));
    return this;
  }

  /** Adds an unsigned varint without a tag. */
  public WireWriter addNumber(int value) {
    if ((value & ~0x7f) != 0 || position == bytes.length) {
      return addAnyNumber(value);
    }
    bytes[position++] = (byte) value;
    return this;
  }

  private WireWriter addAnyNumber(int value) {
    int offset = reserve(CodedOutputStream.computeUInt32SizeNoTag(value));
    int rest = value;
    for (; (rest & ~0x7f) != 0; rest >>>= 7) {
      bytes[offset++] = (byte) (rest | 0x80);
    }
    bytes[offset] = (byte) rest;
    return this;
  }

  public int getSize() {
    return position;
  }

  /** Returns whether the bytes written from {@code offset} on equal a part of {@code source}. */
  public boolean hasContent(int offset, byte[] source, int start, int length) {
    return ByteRanges.areEqual(
        bytes, offset, Math.min(offset + length, position), source, start, start + length);
  }

  /** Makes room for {@code size} bytes in all. */
  public void ensureCapacity(int size) {
    if (bytes.length < size) {
      bytes = Arrays.copyOf(bytes, size);
    }
  }

  /** Drops the bytes from {@code offset} on. Later writes change the views that include them. */
  public void truncate(int offset) {
    position = Math.min(offset, position);
  }

  /** As {@link #build}, but it never copies. */
  public ByteString buildByteString() {
    return UnsafeByteOperations.unsafeWrap(bytes, 0, position);
  }

  /** Returns the bytes from {@code offset} on, without copying them. */
  public ByteString getContentFrom(int offset) {
    return UnsafeByteOperations.unsafeWrap(bytes, offset, position - offset);
  }

  /** Returns a copy of the content, so that this writer can be cleared. */
  public ByteString copyContent() {
    return ByteString.copyFrom(bytes, 0, position);
  }

  public byte[] build() {
    return position == bytes.length ? bytes : Arrays.copyOf(bytes, position);
  }

  private WireWriter addHead(int fieldNumber, int wireType, int value) {
    return addNumber((fieldNumber << 3) | wireType).addNumber(value);
  }

  /** Returns the index of the reserved bytes. It can replace the array. */
  private int reserve(int byteCount) {
    if (bytes.length - position < byteCount) {
      bytes = Arrays.copyOf(bytes, 2 * (position + byteCount));
    }
    position += byteCount;
    return position - byteCount;
  }
}
