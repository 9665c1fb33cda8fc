package io.nomadtree.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.codec.BigEndian;
import io.nomadtree.core.codec.FormatDefect;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.TransactionId;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/**
 * The stable identity of a node. The order equals the unsigned order of the 20-byte encoding.
 *
 * @param placementKey selects the partition, and thereby the shard
 * @param group the nonce of the inserting transaction's first attempt, or a hash for an ensured
 *     node
 * @param ordinal the index of the insert in its transaction, or -1 for an ensured node
 */
public record NodeId(long placementKey, long group, int ordinal) implements Comparable<NodeId> {
  public static final int BYTE_COUNT = 20;
  public static final NodeId ROOT = new NodeId(0, 0, 0);

  private static final int ENSURED_ORDINAL = -1;

  /** Returns the ID of the node that {@code insert} creates. */
  public static NodeId ofInserted(TransactionId transaction, int operationIndex, Insert insert) {
    if (!insert.getId().isEmpty()) {
      return of(insert.getId());
    }
    long placementKey =
        insert.hasPlacementKey() ? insert.getPlacementKey() : of(insert.getParent()).placementKey;
    return new NodeId(placementKey, transaction.getNonce(), operationIndex);
  }

  /** Returns the ID of the child that {@code ensure} gets or creates. */
  public static NodeId ofEnsured(NodeId parent, String name) {
    MessageDigest digest = Hashes.createSha256();
    digest.update(parent.toByteArray());
    byte[] hash = digest.digest(name.getBytes(StandardCharsets.UTF_8));
    return new NodeId(parent.placementKey, ByteBuffer.wrap(hash).getLong(), ENSURED_ORDINAL);
  }

  /** Decodes the 20-byte form, or throws {@code MALFORMED}. */
  public static NodeId of(ByteString bytes) {
    checkEncoding(bytes);
    return read(bytes.toByteArray(), 0);
  }

  /** Decodes the 20 bytes from {@code offset} on. */
  public static NodeId read(byte[] array, int offset) {
    return new NodeId(
        BigEndian.getLong(array, offset),
        BigEndian.getLong(array, offset + Long.BYTES),
        BigEndian.getInt(array, offset + 2 * Long.BYTES));
  }

  /** Throws {@code MALFORMED} unless {@code bytes} is the 20-byte form. */
  public static void checkEncoding(ByteString bytes) {
    FormatDefect defect = checkSize(bytes.size());
    if (defect != null) {
      throw defect.toException();
    }
  }

  /** Returns null if an encoded ID can have {@code byteCount} bytes. */
  public static @Nullable FormatDefect checkSize(int byteCount) {
    return byteCount == BYTE_COUNT
        ? null
        : FormatDefect.ofMalformed("node ID has " + byteCount + " bytes; expected " + BYTE_COUNT);
  }

  public static NodeId read(ByteBuffer buffer) {
    return new NodeId(buffer.getLong(), buffer.getLong(), buffer.getInt());
  }

  /** Parses the 40 hexadecimal digits of {@link #toString}, or throws {@code MALFORMED}. */
  public static NodeId parse(String text) {
    Hex.checkDigits(text, 2 * BYTE_COUNT, "node ID");
    return new NodeId(
        Hex.parseLong(text, 0, 16), Hex.parseLong(text, 16, 32), (int) Hex.parseLong(text, 32, 40));
  }

  public boolean isRoot() {
    return equals(ROOT);
  }

  public boolean isEnsured() {
    return ordinal == ENSURED_ORDINAL;
  }

  public byte[] toByteArray() {
    byte[] array = new byte[BYTE_COUNT];
    write(array, 0);
    return array;
  }

  /** Encodes the 20 bytes from {@code offset} on. */
  public void write(byte[] array, int offset) {
    BigEndian.putLong(array, offset, placementKey);
    BigEndian.putLong(array, offset + Long.BYTES, group);
    BigEndian.putInt(array, offset + 2 * Long.BYTES, ordinal);
  }

  public ByteString toBytes() {
    return UnsafeByteOperations.unsafeWrap(toByteArray());
  }

  /** The generated method goes through method handles, which are slow unless they are inlined. */
  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof NodeId node
            && ordinal == node.ordinal
            && group == node.group
            && placementKey == node.placementKey);
  }

  @Override
  public int hashCode() {
    return (31 * Long.hashCode(placementKey) + Long.hashCode(group)) * 31 + ordinal;
  }

  @Override
  public int compareTo(NodeId other) {
    int order = Long.compareUnsigned(placementKey, other.placementKey);
    if (order == 0) {
      order = Long.compareUnsigned(group, other.group);
    }
    return order != 0 ? order : Integer.compareUnsigned(ordinal, other.ordinal);
  }

  @Override
  public String toString() {
    char[] digits = new char[2 * BYTE_COUNT];
    Hex.writeDigits(placementKey, digits, 0, 16);
    Hex.writeDigits(group, digits, 16, 32);
    Hex.writeDigits(ordinal, digits, 32, 40);
    return new String(digits);
  }
}
