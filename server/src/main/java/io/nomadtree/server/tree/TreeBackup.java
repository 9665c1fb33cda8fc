package io.nomadtree.server.tree;

import io.nomadtree.server.proto.StoredBlock;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.Messages;
import java.util.List;
import java.util.stream.Stream;

/** All that a backup knows about the records of the tree. A restore writes them back unchanged. */
public final class TreeBackup {
  private TreeBackup() {}

  /**
   * Returns the first bytes of the tree's keys. The placement key follows each. Pruning moves a
   * partition's data from records to packs, and indexing from packs to the index, so a backup that
   * reads them in this order misses nothing.
   */
  public static List<byte[]> getPrefixes() {
    return Stream.of(
            TreeKeys.createChangePrefix(),
            TreeKeys.createPackPrefix(),
            TreeKeys.createIndexPrefix(),
            TreeKeys.createLinkPrefix())
        .map(KeyBuilder::build)
        .toList();
  }

  /** Returns the timestamp of the commit that wrote a key, or 0 if it is below the horizon. */
  public static long getCommitTimestamp(byte[] key, byte[] value) {
    if (key[0] == TreeKeys.createChangePrefix().build()[0]) {
      return ChangeLog.getTimestamp(key);
    }
    if (TreeKeys.isPackKey(key)) {
      return 0;
    }
    return TreeKeys.isBlockKey(key)
        ? Messages.parse(StoredBlock.parser(), value).getWriter().getTimestamp()
        : TreeKeys.getTimestamp(key);
  }
}
