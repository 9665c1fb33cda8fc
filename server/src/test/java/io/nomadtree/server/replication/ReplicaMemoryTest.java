package io.nomadtree.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.runtime.MemoryShare;
import io.nomadtree.server.runtime.NodeMemory;
import org.junit.jupiter.api.Test;

class ReplicaMemoryTest {
  @Test
  void manyReplicasDivideOneShareForTheirLogs() {
    NodeMemory memory = new NodeMemory(2560L << 20, Runnable::run);
    ReplicaMemory replicas = new ReplicaMemory(memory, 4 << 20);

    replicas.setReplicaCount(16);
    assertThat(replicas.getLogBytes()).isEqualTo(4 << 20);
    replicas.setReplicaCount(200);
    assertThat(200 * replicas.getLogBytes()).isLessThan(memory.getShareBytes(MemoryShare.REPLICAS));
    assertThat(memory.getChargedBytes()).isGreaterThan(200 << 20);
    replicas.setReplicaCount(0);
    assertThat(memory.getChargedBytes()).isZero();
  }
}
