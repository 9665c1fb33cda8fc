package io.nomadtree.server.download;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.server.runtime.NodeMemory;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StepCacheTest {
  private static final int KEY_COUNT = 100;

  @Test
  void keepsEntriesWithSmallScopes() {
    assertThat(countRetainedEntries(Scope.ALL)).isEqualTo(KEY_COUNT);
  }

  @Test
  void countsLargeScopesTowardItsLimit() {
    Subscription.Builder subscription = Subscription.newBuilder().setPath("/");
    IntStream.range(0, 2000).forEach(index -> subscription.addExcludedPaths("/account-" + index));
    assertThat(countRetainedEntries(Scope.of(List.of(subscription.build())))).isBetween(1L, 5L);
  }

  private static long countRetainedEntries(Scope scope) {
    StepCache cache =
        new StepCache(
            NodeMemory.createUnlimited(), 1 << 20, new PageCache(NodeMemory.createUnlimited(), 0));
    ScanTask task = ScanTask.createFullWalk(NodeId.ROOT, scope);
    List<StepCache.Key> keys =
        LongStream.range(0, KEY_COUNT)
            .mapToObj(to -> new StepCache.Key(1, task, 0, to, 1))
            .toList();
    keys.forEach(key -> cache.put(key, new StepCache.Entry(List.of(), 0, List.of(), List.of())));
    return keys.stream().filter(key -> cache.find(key, 0) != null).count();
  }
}
