package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Hashes;
import io.nomadtree.server.proto.TokenEnding;
import io.nomadtree.server.proto.TokenEndingList;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * A copy of a shard's token endings in the heap, since every node polls them. None is ever deleted.
 * Thread-safe.
 */
public final class TokenEndings {
  private static final byte[] PREFIX = ShardKeys.getTokenEndingPrefix();

  private final Set<TokenEnding> endings = new LinkedHashSet<>();

  /** A sum, so that it is the same on shards that logged the endings in another order. */
  private long digest;

  TokenEndings(KeyValueStore store) {
    try (RangeCursor cursor = new RangeCursor(store)) {
      for (cursor.seek(PREFIX); cursor.isWithin(PREFIX); cursor.next()) {
        addEnding(cursor.getKey());
      }
    }
  }

  /** Returns the list, without its entries if its digest is {@code knownDigest}. */
  public synchronized TokenEndingList getList(long knownDigest) {
    TokenEndingList.Builder list = TokenEndingList.newBuilder().setDigest(digest);
    return (digest == knownDigest ? list : list.addAllEndings(endings)).build();
  }

  /** Takes note of a put of any key. */
  void recordPut(byte[] key) {
    if (key[0] == PREFIX[0]) {
      addEnding(key);
    }
  }

  private synchronized void addEnding(byte[] key) {
    ByteString serialized = ByteString.copyFrom(key).substring(PREFIX.length);
    if (endings.add(Messages.parse(TokenEnding.parser(), serialized))) {
      digest += ByteBuffer.wrap(Hashes.createSha256().digest(key)).getLong();
    }
  }
}
