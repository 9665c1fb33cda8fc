package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.TransactionId;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** Node IDs as tree.proto defines them, and the text forms of IDs, timestamps and paths. */
final class Identifiers {
  private static final int NODE_ID_BYTES = 20;
  private static final int ORDINAL_OFFSET = 16;
  private static final int ENSURED_ORDINAL = -1;

  static final ByteString ROOT_ID = createNodeId(0, 0, 0);

  private Identifiers() {}

  static ByteString getInsertedId(TransactionId transaction, int operationIndex, Insert insert) {
    if (!insert.getId().isEmpty()) {
      return insert.getId();
    }
    long placementKey =
        insert.hasPlacementKey() ? insert.getPlacementKey() : wrap(insert.getParent()).getLong();
    return createNodeId(placementKey, transaction.getNonce(), operationIndex);
  }

  static ByteString getEnsuredId(ByteString parent, String name) {
    byte[] hash = computeSha256(parent.concat(ByteString.copyFromUtf8(name)));
    return createNodeId(wrap(parent).getLong(), ByteBuffer.wrap(hash).getLong(), ENSURED_ORDINAL);
  }

  static boolean isEnsured(ByteString nodeId) {
    return wrap(nodeId).getInt(ORDINAL_OFFSET) == ENSURED_ORDINAL;
  }

  static long getGroup(ByteString nodeId) {
    return wrap(nodeId).getLong(Long.BYTES);
  }

  static boolean isNodeId(ByteString bytes) {
    return bytes.size() == NODE_ID_BYTES;
  }

  static byte[] computeSha256(ByteString input) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(input.toByteArray());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns the names of an absolute path, from the root down. */
  static List<String> splitPath(String path) {
    return Arrays.stream(path.split("/", -1)).filter(name -> !name.isEmpty()).toList();
  }

  static String formatNodeId(ByteString nodeId) {
    return HexFormat.of().formatHex(nodeId.toByteArray());
  }

  static String formatTransactionId(TransactionId id) {
    return HexFormat.of().toHexDigits(id.getHomeKey()) + HexFormat.of().toHexDigits(id.getNonce());
  }

  static String formatTimestamp(long timestamp) {
    return HexFormat.of().toHexDigits(timestamp);
  }

  private static ByteString createNodeId(long placementKey, long group, int ordinal) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(NODE_ID_BYTES)
            .putLong(placementKey)
            .putLong(group)
            .putInt(ordinal)
            .flip());
  }

  private static ByteBuffer wrap(ByteString nodeId) {
    if (!isNodeId(nodeId)) {
      throw new IllegalArgumentException(
          "node ID has " + nodeId.size() + " bytes; expected " + NODE_ID_BYTES);
    }
    return ByteBuffer.wrap(nodeId.toByteArray());
  }
}
