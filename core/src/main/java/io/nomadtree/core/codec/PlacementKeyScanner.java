package io.nomadtree.core.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Insert;
import java.nio.ByteBuffer;
import java.util.function.LongPredicate;

/** Finds the partitions that a serialized transaction can name, without parsing it. */
public final class PlacementKeyScanner {
  /** The tag of {@code Insert.placement_key}. */
  private static final int KEY_TAG =
      Insert.PLACEMENT_KEY_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_FIXED64;

  private PlacementKeyScanner() {}

  /**
   * Passes the placement key of each node ID and insert to {@code isMatch}, until that accepts one.
   * It also passes other bytes that look like such a key.
   */
  public static boolean containsKey(ByteString transaction, LongPredicate isMatch) {
    ByteBuffer bytes = transaction.asReadOnlyByteBuffer();
    for (int index = bytes.position(), end = bytes.limit() - Long.BYTES; index < end; index++) {
      byte prefix = bytes.get(index);
      if ((prefix == NodeId.BYTE_COUNT && isMatch.test(bytes.getLong(index + 1)))
          || (prefix == KEY_TAG && isMatch.test(Long.reverseBytes(bytes.getLong(index + 1))))) {
        return true;
      }
    }
    return false;
  }
}
