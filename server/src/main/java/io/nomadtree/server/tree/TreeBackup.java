package io.nomadtree.server.tree;

import io.nomadtree.server.proto.StoredBlock;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.Messages;
import java.util.List;
import java.util.stream.Stream;

/** All that a backup knows about the records of the tree. A restore writes them back unchanged. */
public final class TreeBackup {
  private TreeBackup() {}

  /**
   * Returns the first bytes of the tree's keys. The placement key follows each. Only a store that
   * awaits its migration has packs and index keys.
   */
  public static List<byte[]> getPrefixes() {
    return Stream.of(
            KeySpace.RECORDS,
            KeySpace.PACKS,
            KeySpace.NODES,
            KeySpace.LINKS,
            KeySpace.INDEX_MARKERS)
        .map(KeySpace::getPrefix)
        .toList();
  }

  /** Returns the timestamp of the commit that wrote a key, or 0 if it is below the horizon. */
  public static long getCommitTimestamp(byte[] key, byte[] value) {
    if (KeySpace.RECORDS.contains(key)) {
      return ChangeLog.getTimestamp(key);
    }
    if (KeySpace.PACKS.contains(key) || KeySpace.INDEX_MARKERS.contains(key)) {
      return 0;
    }
    return TreeKeys.isBlockKey(key)
        ? Messages.parse(StoredBlock.parser(), value).getWriter().getTimestamp()
        : TreeKeys.getTimestamp(key);
  }
}
