package io.nomadtree.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
@Tag("slow")
class SystemEnvironmentTest {
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  @AutoClose private final SystemEnvironment environment = new SystemEnvironment(failures::add);
  private final Scheduler scheduler = environment.createScheduler("test");

  @Test
  void runsTasksInSubmissionOrder() throws Exception {
    List<Integer> order = new ArrayList<>();
    IntStream.range(0, 10_000).forEach(index -> scheduler.execute(() -> order.add(index)));

    assertThat(CompletableFuture.supplyAsync(() -> order, scheduler).get())
        .isEqualTo(IntStream.range(0, 10_000).boxed().toList());
  }

  @Test
  @Timeout(300)
  void reportsATaskOnlyWhileItHangsInASystemCall() throws Exception {
    Semaphore permit = new Semaphore(0);
    environment.getCommitPool().execute(permit::acquireUninterruptibly);
    Pipe pipe = Pipe.open();
    try (var source = pipe.source();
        var sink = pipe.sink()) {
      environment
          .getBulkPool()
          .execute(new FutureTask<>(() -> source.read(ByteBuffer.allocate(1))));
      while (environment.getHungTaskMillis() == 0) {
        Thread.sleep(100);
      }
      assertThat(environment.getHungTaskMillis()).isGreaterThanOrEqualTo(20_000);

      sink.write(ByteBuffer.allocate(1));
      // The timeout fails the test if the task that waits for the permit counts.
      while (environment.getHungTaskMillis() > 0) {
        Thread.sleep(100);
      }
    } finally {
      permit.release();
    }
  }

  @Test
  void skipsTimerThatIsCancelledWhenAlreadyDue() throws Exception {
    BlockingQueue<String> events = new LinkedBlockingQueue<>();
    scheduler.execute(
        () -> {
          scheduler.schedule(() -> events.add("cancelled"), 0).cancel();
          scheduler.schedule(() -> events.add("kept"), 1);
        });

    assertThat(events.take()).isEqualTo("kept");
  }

  @Test
  void runsSchedulerWhileAllOtherTasksBlock() throws Exception {
    Semaphore permits = new Semaphore(0);
    int taskCount = 4 * Runtime.getRuntime().availableProcessors();
    for (int i = 0; i < taskCount; i++) {
      environment.getCommitPool().execute(permits::acquireUninterruptibly);
      environment.getBulkPool().execute(permits::acquireUninterruptibly);
      environment.createScheduler("blocked").execute(permits::acquireUninterruptibly);
    }

    assertThat(CompletableFuture.supplyAsync(() -> "ran", scheduler).get()).isEqualTo("ran");
    permits.release(3 * taskCount);
  }

  @Test
  void neverOverlapsTasksThatManyThreadsSubmit() throws Exception {
    int taskCount = 100_000;
    List<Integer> indexes = new ArrayList<>();
    CountDownLatch finished = new CountDownLatch(taskCount);
    for (int index : IntStream.range(0, taskCount).toArray()) {
      Runnable task =
          () -> {
            indexes.add(index);
            finished.countDown();
          };
      environment.getCommitPool().execute(() -> scheduler.execute(task));
    }
    finished.await();

    assertThat(Set.copyOf(indexes)).hasSize(taskCount);
  }

  @Test
  void reportsExceptionsOfTasksTimersAndPools() throws Exception {
    IllegalStateException failure = new IllegalStateException("invariant violated");
    Runnable failingTask =
        () -> {
          throw failure;
        };
    scheduler.execute(failingTask);
    scheduler.schedule(failingTask, 1);
    environment.getCommitPool().execute(failingTask);
    environment.getBulkPool().execute(failingTask);

    for (int i = 0; i < 4; i++) {
      assertThat(failures.take()).isSameAs(failure);
    }
  }
}
