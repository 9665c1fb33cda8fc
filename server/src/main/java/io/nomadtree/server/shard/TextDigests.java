package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Values;
import io.nomadtree.core.view.ObservedHash;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.storage.Messages;
import java.util.HexFormat;

/**
 * A digest replaces a long text in the facts of a commit, because most guards only test equality.
 * It holds the text's {@link ObservedHash} and size, as a decimal that is no number. So no stored
 * value is a digest, and arithmetic on one throws.
 */
public final class TextDigests {
  /** A serialized version or value up to this size is never abbreviated. */
  static final int MAX_PLAIN_BYTES = 160;

  /** The tag and the length that precede a text in a serialized value. */
  private static final int MAX_HEADER_BYTES = 6;

  private static final int MAX_BYTES_PER_CODE_UNIT = 3;

  private static final String PREFIX = "#";
  private static final char SEPARATOR = ':';

  private TextDigests() {}

  public static boolean isDigest(Value value) {
    return value.hasDecimal() && value.getDecimal().startsWith(PREFIX);
  }

  /** As {@link Values#areIdentical}, for values or digests. */
  public static boolean areEqual(Value left, Value right) {
    return (isDigest(left) || isDigest(right))
        ? replaceText(left).equals(replaceText(right))
        : Values.areIdentical(left, right);
  }

  /** Returns the {@link ObservedHash} of the text that {@code digest} replaces. */
  public static ByteString getHash(Value digest) {
    String encoded = digest.getDecimal();
    return ByteString.fromHex(encoded.substring(PREFIX.length(), encoded.indexOf(SEPARATOR)));
  }

  /**
   * Returns the serialized size of the text that {@code value} replaces, or 0 if it is no digest.
   */
  public static int getReplacedBytes(Value value) {
    String encoded = value.getDecimal();
    return isDigest(value)
        ? Integer.parseInt(encoded.substring(encoded.indexOf(SEPARATOR) + 1))
        : 0;
  }

  /** Returns at least the UTF-16 length of the text that {@code value} has or replaces. */
  public static int getMaxTextLength(Value value) {
    return isDigest(value) ? getReplacedBytes(value) : value.getText().length();
  }

  /** Returns at most the UTF-16 length of the text that {@code value} has or replaces. */
  public static int getMinTextLength(Value value) {
    return isDigest(value)
        ? Math.max(0, getReplacedBytes(value) - MAX_HEADER_BYTES) / MAX_BYTES_PER_CODE_UNIT
        : value.getText().length();
  }

  /** Returns a serialized {@link Value}, or its digest. */
  static ByteString abbreviateValue(ByteString value) {
    return value.size() <= MAX_PLAIN_BYTES
        ? value
        : replaceText(Messages.parse(Value.parser(), value)).toByteString();
  }

  /** Returns a serialized {@link StoredFieldVersion}, with digests if it is long. */
  static ByteString abbreviateVersion(ByteString serialized) {
    if (serialized.size() <= MAX_PLAIN_BYTES) {
      return serialized;
    }
    StoredFieldVersion version = Messages.parse(StoredFieldVersion.parser(), serialized);
    return version.toBuilder()
        .setValue(replaceText(version.getValue()))
        .setOperand(replaceText(version.getOperand()))
        .build()
        .toByteString();
  }

  private static Value replaceText(Value value) {
    if (!value.hasText()) {
      return value;
    }
    String hash = HexFormat.of().formatHex(ObservedHash.ofValue(value).toByteArray());
    // A stored value can have unknown fields, which must not count.
    int byteCount = Values.ofText(value.getText()).getSerializedSize();
    return Value.newBuilder().setDecimal(PREFIX + hash + SEPARATOR + byteCount).build();
  }
}
