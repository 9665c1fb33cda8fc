package io.nomadtree.server.erasure;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.runtime.LruCache;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.shard.Leadership;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/**
 * The recently used redactions of all leaders on a node, and their index of partitions.
 * Thread-safe.
 */
public final class RedactionCache {
  private static final int HEAP_DIVISOR = 80;

  private record Key(int shardId, long term, StoredErasure erasure) {}

  private final LruCache<Key, Redaction> redactions;

  // Every shard stores every erasure. An entry of these two lives as long as a leader uses it.
  private final Cache<ErasureDocument, Redaction> sharedRedactions =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();
  private final Cache<List<ErasedPartitions.Source>, ErasedPartitions> partitionIndexes =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

  public RedactionCache(NodeMemory memory) {
    redactions = memory.createCache(memory.getHeapBytes() / HEAP_DIVISOR);
  }

  ErasedPartitions indexPartitions(Collection<StoredErasure> erasures) {
    return partitionIndexes.get(
        erasures.stream().map(ErasedPartitions.Source::of).toList(), ErasedPartitions::new);
  }

  Redaction load(
      Leadership leadership,
      StoredErasure erasure,
      Function<StoredErasure, ErasureDocument> loader) {
    Key key = new Key(leadership.getShardId(), leadership.getTerm(), erasure);
    Redaction redaction = redactions.get(key);
    if (redaction == null) {
      ErasureDocument document = loader.apply(erasure);
      redaction = sharedRedactions.get(document, Redaction::new);
      redactions.put(key, redaction, document.getSerializedSize());
    }
    return redaction;
  }
}
