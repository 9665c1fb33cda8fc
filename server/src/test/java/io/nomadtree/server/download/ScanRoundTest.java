package io.nomadtree.server.download;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.server.rpc.ShardMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The tasks alternate between two shards, as those of spread accounts do. */
final class ScanRoundTest {
  private final ShardMap shardMap = ShardMap.createUniform(List.of(1), 2, 1);

  @Test
  void smallPageSkipsTasksOfOtherShardAndKeepsTheirOrder() {
    Deque<ScanTask> tasks = new ArrayDeque<>(createTasks(IntStream.range(0, 100)));

    ScanRound round = new ScanRound(shardMap, tasks, 2 << 10);

    assertThat(round.getTasksByShard())
        .isEqualTo(Map.of(1, createTasks(IntStream.range(0, 32).filter(index -> index % 2 == 0))));
    assertThat(round.takeResponses(tasks)).isEmpty();
    assertThat(tasks)
        .containsExactlyElementsOf(
            createTasks(IntStream.range(0, 100).filter(index -> index % 2 == 1 || index >= 32)));
  }

  private List<ScanTask> createTasks(IntStream indexes) {
    return indexes
        .mapToLong(index -> shardMap.getShard(1 + index % 2).range().firstKey() + index)
        .mapToObj(key -> ScanTask.createFullWalk(new NodeId(key, 1, 0), Scope.ALL))
        .toList();
  }
}
