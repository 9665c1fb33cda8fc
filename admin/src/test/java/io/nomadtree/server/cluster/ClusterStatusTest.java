package io.nomadtree.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.ArchiveStatus;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.StatusResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
  @Test
  void ignoresLeaderOfAnEarlierTermAndMeasuresLagFromTheHighestCommit() {
    ClusterStatus status =
        ClusterStatus.merge(
            List.of(),
            List.of(
                createResponse(1, 1, createReplica(3, 40).setServing(true)),
                createResponse(2, 1, createReplica(4, 50).setServing(true))));

    assertThat(status.findLeader(1)).hasValue(2);
    assertThat(status.shards().getFirst().replicas())
        .extracting(ClusterStatus.Replica::lag)
        .containsExactly(10L, 0L);
    assertThat(status.isHealthy()).isTrue();
  }

  @Test
  void listsShardWhoseReplicasAreAllUnreachable() {
    ClusterStatus status =
        ClusterStatus.merge(
            List.of(new ClusterStatus.Node("http://b", "Connection refused")),
            List.of(createResponse(1, 2, createReplica(3, 40).setServing(true))));

    assertThat(status.isServing()).isFalse();
    assertThat(status.listProblems())
        .containsExactly("http://b: Connection refused", "shard 2 has no leader");
  }

  @Test
  void isUnhealthyWhileANodeHasAHungTask() {
    ClusterStatus status =
        ClusterStatus.merge(
            List.of(new ClusterStatus.Node("http://b", 2, null, false, /* hasHungTask= */ true)),
            List.of(createResponse(1, 1, createReplica(3, 40).setServing(true))));

    assertThat(status.isHealthy()).isFalse();
    assertThat(status.listProblems()).containsExactly("node 2 has a hung task; check its disk");
  }

  @Test
  void saysThatTheArchiveQueueOfAShardWithoutALeaderIsUnknown() {
    ReplicaStatus.Builder leader =
        createReplica(3, 40).setServing(true).setArchive(ArchiveStatus.getDefaultInstance());

    assertThat(listArchiveWarnings(createResponse(1, 1, leader))).isEmpty();
    assertThat(listArchiveWarnings(createResponse(1, 2, leader)))
        .singleElement()
        .asString()
        .contains("unknown for 1 of 2 shards");
  }

  private static List<String> listArchiveWarnings(StatusResponse response) {
    return ClusterStatus.merge(
            List.of(), List.of(response.toBuilder().setArchiveLocation("/archive").build()))
        .archive()
        .warnings();
  }

  private static ReplicaStatus.Builder createReplica(long term, long index) {
    return ReplicaStatus.newBuilder()
        .setShardId(1)
        .setTerm(term)
        .setCommitIndex(index)
        .setAppliedIndex(index);
  }

  private static StatusResponse createResponse(
      int nodeId, int shardCount, ReplicaStatus.Builder replica) {
    return StatusResponse.newBuilder()
        .setNodeId(nodeId)
        .setShardCount(shardCount)
        .addReplicas(replica)
        .build();
  }
}
