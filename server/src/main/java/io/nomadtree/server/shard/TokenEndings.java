package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Hashes;
import io.nomadtree.server.auth.TokenEndingSet;
import io.nomadtree.server.proto.TokenEnding;
import io.nomadtree.server.proto.TokenEndingList;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A copy of a shard's token endings and revocations in the heap, since every node polls them, and
 * every upload and scan checks the revocations. The store keeps every ending, and this copy only
 * those that no other covers. Thread-safe.
 */
public final class TokenEndings {
  private static final byte[] PREFIX = ShardKeys.getTokenEndingPrefix();
  private static final byte[] REVOCATION_PREFIX = ShardKeys.getRevocationPrefix();

  private final TokenEndingSet endings = new TokenEndingSet();
  private final Set<String> revokedSubjects = ConcurrentHashMap.newKeySet();

  /** A sum, so that it is the same on shards that logged the endings in another order. */
  private long digest;

  TokenEndings(KeyValueStore store) {
    try (RangeCursor cursor = new RangeCursor(store)) {
      for (byte[] prefix : List.of(REVOCATION_PREFIX, PREFIX)) {
        for (cursor.seek(prefix); cursor.isWithin(prefix); cursor.next()) {
          recordPut(cursor.getKey());
        }
      }
    }
  }

  /** Returns the list, without its entries if its digest is {@code knownDigest}. */
  public synchronized TokenEndingList getList(long knownDigest) {
    TokenEndingList.Builder list = TokenEndingList.newBuilder().setDigest(digest);
    return (digest == knownDigest
            ? list
            : list.addAllEndings(endings.listEndings()).addAllRevokedSubjects(revokedSubjects))
        .build();
  }

  public synchronized long getDigest() {
    return digest;
  }

  boolean isRevoked(String subject) {
    return revokedSubjects.contains(subject);
  }

  /** Takes note of a put of any key. */
  void recordPut(byte[] key) {
    if (key[0] == PREFIX[0]) {
      addEnding(key);
    } else if (key[0] == REVOCATION_PREFIX[0]) {
      addRevocation(key);
    }
  }

  /** Takes note of a delete of any key. */
  void recordDelete(byte[] key) {
    if (key[0] == REVOCATION_PREFIX[0]) {
      removeRevocation(key);
    }
  }

  private synchronized void addRevocation(byte[] key) {
    if (revokedSubjects.add(ShardKeys.getSubject(key))) {
      digest += hashKey(key);
    }
  }

  private synchronized void removeRevocation(byte[] key) {
    if (revokedSubjects.remove(ShardKeys.getSubject(key))) {
      digest -= hashKey(key);
    }
  }

  private synchronized void addEnding(byte[] key) {
    ByteString serialized = ByteString.copyFrom(key).substring(PREFIX.length);
    TokenEnding ending = Messages.parse(TokenEnding.parser(), serialized);
    if (!endings.covers(ending)) {
      digest += hashEnding(ending);
      endings.addEnding(ending).forEach(covered -> digest -= hashEnding(covered));
    }
  }

  private static long hashEnding(TokenEnding ending) {
    return hashKey(ShardKeys.getTokenEndingKey(ending));
  }

  private static long hashKey(byte[] key) {
    return ByteBuffer.wrap(Hashes.createSha256().digest(key)).getLong();
  }
}
