package io.nomadtree.server.erasure;

import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.runtime.LruCache;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.shard.Leadership;
import java.util.function.Function;

/** The recently used redactions of all leaders on a node. Thread-safe. */
public final class RedactionCache {
  private static final int HEAP_DIVISOR = 80;

  private record Key(int shardId, long term, StoredErasure erasure) {}

  private final LruCache<Key, Redaction> redactions;

  public RedactionCache(NodeMemory memory) {
    redactions = memory.createCache(memory.getHeapBytes() / HEAP_DIVISOR);
  }

  Redaction load(
      Leadership leadership,
      StoredErasure erasure,
      Function<StoredErasure, ErasureDocument> loader) {
    Key key = new Key(leadership.getShardId(), leadership.getTerm(), erasure);
    Redaction redaction = redactions.get(key);
    if (redaction == null) {
      ErasureDocument document = loader.apply(erasure);
      redaction = new Redaction(document);
      redactions.put(key, redaction, document.getSerializedSize());
    }
    return redaction;
  }
}
