package io.nomadtree.server.split;

import io.nomadtree.server.proto.SplitRecord;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Derives a shard's range from its replicated state, which is the authority on it. */
public final class ShardRanges {
  private ShardRanges() {}

  /** Returns the range of a leader whose term begins with {@code store}. */
  public static KeyRange readRange(int shardId, KeyValueStore store, ShardRouter router) {
    // Without a split, every map gives the shard its founding range.
    return findSplitRange(shardId, store)
        .orElseGet(() -> router.getShardMap().getShard(shardId).range());
  }

  /** Returns the range after the last split that {@code store} has applied. */
  public static Optional<KeyRange> findSplitRange(int shardId, KeyValueStore store) {
    return Optional.ofNullable(readSplit(shardId, store)).map(split -> getRange(shardId, split));
  }

  /** After a forced rejoin by a release before 0.4.0, the record can be an ancestor's. */
  static @Nullable SplitRecord readSplit(int shardId, KeyValueStore store) {
    SplitRecord split = Messages.load(SplitRecord.parser(), store, ShardKeys.getSplitKey());
    return split != null
            && (split.getParentShardId() == shardId || split.getNewShardId() == shardId)
        ? split
        : null;
  }

  static KeyRange getRange(int shardId, SplitRecord split) {
    KeyRange whole = new KeyRange(split.getFirstKey(), split.getLastKey());
    return shardId == split.getParentShardId()
        ? whole.getPartBelow(split.getSplitKey())
        : whole.getPartFrom(split.getSplitKey());
  }

  /** Returns the prefixes of all keys that continue with a placement key. */
  static List<Integer> listPrefixes() {
    return KeySpace.listRangeSpaces().stream().map(KeySpace::getPrefixByte).toList();
  }

  static byte[] getFirstStoreKey(int prefix, KeyRange range) {
    return new KeyBuilder(prefix).addLong(range.firstKey()).build();
  }

  /** Returns the first store key above those of {@code range}. */
  static byte[] getEndStoreKey(int prefix, KeyRange range) {
    return range.lastKey() == KeyRange.ALL.lastKey()
        ? new KeyBuilder(prefix + 1).build()
        : new KeyBuilder(prefix).addLong(range.lastKey() + 1).build();
  }
}
