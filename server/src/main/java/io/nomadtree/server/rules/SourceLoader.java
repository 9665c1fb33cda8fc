package io.nomadtree.server.rules;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.rules.RuleTree;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The sources that one upload needs. It keeps what it has loaded, so that the next evaluation finds
 * it whatever the cache has evicted. For one thread at a time.
 */
public final class SourceLoader {
  private final SourceCache cache;
  private final long knownPast;
  private final Map<SourceCache.Key, RuleTree.Source> loaded = new ConcurrentHashMap<>();
  private final Set<SourceCache.Key> missing = new LinkedHashSet<>();

  /** No timestamp that the upload asks for is above {@code knownPast}. */
  public SourceLoader(SourceCache cache, long knownPast) {
    this.cache = cache;
    this.knownPast = knownPast;
  }

  public long getKnownPast() {
    return knownPast;
  }

  /** Returns null if it takes {@link #loadMissing} first. */
  public RuleTree.@Nullable Source findSource(NodeId node, String field, long timestamp) {
    RuleTree.Source source = cache.find(node, field, timestamp);
    if (source == null) {
      SourceCache.Key key = new SourceCache.Key(node, field, timestamp);
      source = loaded.get(key);
      if (source == null) {
        missing.add(key);
      }
    }
    return source;
  }

  /** Returns whether it pays to look up the sources before the evaluation. Call it once. */
  public boolean expectsMiss() {
    return cache.expectsMiss();
  }

  public CompletableFuture<?> loadMissing() {
    if (missing.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    List<SourceCache.Key> keys = List.copyOf(missing);
    missing.clear();
    return cache.load(keys, knownPast, loaded);
  }
}
