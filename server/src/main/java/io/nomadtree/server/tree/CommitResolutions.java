package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredResolutions;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import java.util.Arrays;
import java.util.List;

/**
 * A shard's copies of the resolutions of the commits that have changed its tree. Their keys have no
 * placement key, so both shards of a split keep them.
 */
public final class CommitResolutions {
  private static final int PREFIX = 37;
  private static final int MAX_DELETED_KEY_COUNT = 2000;

  private CommitResolutions() {}

  /** Returns the key for the commit that has written {@code record}. */
  public static byte[] createKey(EncodedWrite record) {
    return createKey(Messages.parse(StoredWriter.parser(), record.getWriter()));
  }

  private static byte[] createKey(StoredWriter writer) {
    return new KeyBuilder(PREFIX)
        .addLong(writer.getTimestamp())
        .addLong(writer.getHomeKey())
        .addLong(writer.getNonce())
        .build();
  }

  static List<Resolution> loadResolutions(KeyValueStore store, StoredWriter writer) {
    StoredResolutions stored = Messages.load(StoredResolutions.parser(), store, createKey(writer));
    return stored == null ? List.of() : stored.getResolutionsList();
  }

  /** Adds the deletions of the oldest copies below {@code horizon} to {@code writes}. It blocks. */
  public static void collectGarbage(KeyValueStore store, long horizon, ShardWrites.Builder writes) {
    byte[] prefix = new KeyBuilder(PREFIX).build();
    byte[] endKey = new KeyBuilder(PREFIX).addLong(horizon).build();
    try (RangeCursor cursor = new RangeCursor(store)) {
      for (cursor.seek(prefix);
          writes.getDeletedKeysCount() < MAX_DELETED_KEY_COUNT
              && cursor.isWithin(prefix)
              && Arrays.compareUnsigned(cursor.getKey(), endKey) < 0;
          cursor.next()) {
        writes.addDeletedKeys(ByteString.copyFrom(cursor.getKey()));
      }
    }
  }
}
