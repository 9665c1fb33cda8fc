package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.FailingTask;
import io.nomadtree.server.retention.RetentionPolicy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailingTaskScriptTest extends ScriptedTestBase {
  @Override
  RetentionPolicy getRetention() {
    return new RetentionPolicy(Duration.ofSeconds(100), Duration.ofHours(1));
  }

  @Test
  void statusShowsThatADeadShardStopsPruning() {
    simulation.runFor(60_000);
    assertThat(listFailingTasks()).isEmpty();

    cluster.setRaftFilter((_, message) -> message.getGroupId() != 3);
    simulation.runUntil("a failing task", 120_000, () -> !listFailingTasks().isEmpty());
    assertThat(listFailingTasks().getFirst().getName()).contains("retention horizon");
    assertThat(listFailingTasks().getFirst().getError()).contains("shard 3");

    cluster.setRaftFilter((_, _) -> true);
    simulation.runUntil("the task to succeed", 60_000, () -> listFailingTasks().isEmpty());
  }

  private List<FailingTask> listFailingTasks() {
    return cluster.getReplicas().stream()
        .flatMap(replica -> replica.getFailingTasksList().stream())
        .toList();
  }
}
