package io.nomadtree.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.FailingTask;
import io.nomadtree.server.rpc.Futures;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TaskMonitorTest {
  private long nowMillis;
  private final TaskMonitor monitor = new TaskMonitor(1, () -> nowMillis);

  @Test
  void reportsTheLastErrorOfALongSeriesUntilASuccess() {
    failRun("first");
    nowMillis += TaskMonitor.MIN_FAILING_MILLIS;
    assertThat(monitor.listFailingTasks()).isEmpty();

    failRun("second");
    var _ = monitor.monitorRun("other", CompletableFuture.completedFuture(null));
    assertThat(monitor.listFailingTasks())
        .containsExactly(
            FailingTask.newBuilder()
                .setName("pruning")
                .setError("second")
                .setFailingMillis(TaskMonitor.MIN_FAILING_MILLIS)
                .build());

    var _ = monitor.monitorRun("pruning", CompletableFuture.completedFuture(null));
    failRun("third");
    assertThat(monitor.listFailingTasks()).isEmpty();
  }

  @Test
  void forgetsATaskThatNoLongerRuns() {
    failRun("first");
    nowMillis += TaskMonitor.MIN_FAILING_MILLIS;
    failRun("second");
    nowMillis += TaskMonitor.MAX_PAUSE_MILLIS;
    assertThat(monitor.listFailingTasks()).hasSize(1);

    nowMillis++;
    assertThat(monitor.listFailingTasks()).isEmpty();
  }

  private void failRun(String message) {
    var _ =
        monitor.monitorRun(
            "pruning", CompletableFuture.failedFuture(Futures.createUnavailable(message)));
  }
}
