package io.nomadtree.server.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.proto.ErasureProgress;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.runtime.NodeMemory;
import java.util.List;
import org.junit.jupiter.api.Test;

class RedactionCacheTest {
  private final RedactionCache cache = new RedactionCache(NodeMemory.createUnlimited());

  @Test
  void leadersWithEqualErasuresShareTheIndexOfPartitions() {
    ErasedPartitions first = index(createErasure());

    assertThat(index(createErasure().setProgress(ErasureProgress.getDefaultInstance())))
        .isSameAs(first);
    assertThat(first.findLastNameErasure(8)).isEqualTo(100);
    assertThat(first.findLastNameRewrite(7)).isEqualTo(Long.MAX_VALUE);
    assertThat(index(createErasure().setRevision(200)).findLastNameRewrite(7)).isEqualTo(200);
    assertThat(index(createErasure().addPlacementKeys(9)).listSources(9)).hasSize(1);
  }

  private ErasedPartitions index(StoredErasure.Builder erasure) {
    return cache.indexPartitions(List.of(erasure.build()));
  }

  private static StoredErasure.Builder createErasure() {
    return StoredErasure.newBuilder()
        .setId(1)
        .setTimestamp(100)
        .addPlacementKeys(7)
        .addParentKeys(8);
  }
}
