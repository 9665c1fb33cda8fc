package io.nomadtree.server.tree;

import io.nomadtree.server.proto.StoredBlock;
import io.nomadtree.server.storage.Messages;
import java.nio.ByteBuffer;
import java.util.List;

/** All that a backup knows about the records of the tree. A restore writes them back unchanged. */
public final class TreeBackup {
  private static final int PARTITION_PREFIX_BYTES = 1 + Long.BYTES;

  private TreeBackup() {}

  /** Returns the first bytes of the tree's keys, in order. The placement key follows each. */
  public static List<byte[]> getPrefixes() {
    return List.of(
        TreeKeys.createBatchNumberKey(),
        TreeKeys.createChangePrefix().build(),
        TreeKeys.createLinkPrefix().build());
  }

  /** Returns the timestamp of the commit that wrote a record of a partition. */
  public static long getCommitTimestamp(byte[] key, byte[] value) {
    if (key[0] == TreeKeys.createChangePrefix().build()[0]) {
      return ByteBuffer.wrap(key).getLong(PARTITION_PREFIX_BYTES);
    }
    return TreeKeys.isBlockKey(key)
        ? Messages.parse(StoredBlock.parser(), value).getWriter().getTimestamp()
        : TreeKeys.getTimestamp(key);
  }
}
