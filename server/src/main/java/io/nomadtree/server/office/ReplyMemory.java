package io.nomadtree.server.office;

import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.server.proto.NodeChange;

/** Reserves the heap for the nodes of one reply. A long text needs far less than small objects. */
final class ReplyMemory {
  private static final int MIN_LONG_TEXT_BYTES = 1 << 10;

  private final ClusterAccess cluster;
  private long encodedBytes;
  private long longTextBytes;

  ReplyMemory(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  void addNode(Node node) {
    encodedBytes += node.getSerializedSize();
    for (Field field : node.getFieldsList()) {
      longTextBytes +=
          field.getSerializedSize() >= MIN_LONG_TEXT_BYTES ? field.getSerializedSize() : 0;
    }
  }

  void addChange(NodeChange change) {
    addNode(change.getBefore());
    addNode(change.getAfter());
  }

  /** Throws {@code OVERLOADED} if there is no room for the nodes so far and their paths. */
  void reserveHeap(long pathCharCount) {
    // A long text is held as UTF-8 and as a string, which together equal 1.5 characters a byte.
    cluster.reserveReplyMemory(encodedBytes - longTextBytes, pathCharCount + longTextBytes * 3 / 2);
  }
}
