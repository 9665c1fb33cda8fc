package io.nomadtree.server.commit;

import static io.nomadtree.server.commit.AttemptBatcher.ACTIVE_TIMEOUT_MILLIS;
import static io.nomadtree.server.commit.AttemptBatcher.BATCH_TIMEOUT_MILLIS;
import static io.nomadtree.server.commit.AttemptBatcher.MAX_ACTIVE_COUNT;
import static io.nomadtree.server.commit.AttemptBatcher.MAX_QUEUED_COUNT;
import static io.nomadtree.server.commit.AttemptBatcher.MIN_ACTIVE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.shard.LogLatency;
import io.nomadtree.server.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Attempts whose first round is answered only when a test completes it. */
final class AttemptBatcherTest {
  private record Started(AttemptKey key, CompletableFuture<Void> answers) {}

  private final Simulation simulation = new Simulation(1);
  private final List<Started> started = new ArrayList<>();
  private AttemptBatcher batcher;
  private int addedCount;

  @BeforeEach
  void startNode() {
    simulation
        .addNode(
            process ->
                batcher =
                    new AttemptBatcher(
                        process.createScheduler("shard"),
                        process::getMonotonicMillis,
                        new LogLatency()))
        .start();
    simulation.runFor(1);
  }

  @Test
  void startsQueuedAttemptsTogetherOnceMostOfPreviousBatchIsAnswered() {
    addAttempts(MIN_ACTIVE_COUNT + 5);
    assertThat(started).hasSize(MIN_ACTIVE_COUNT);
    answerLast(1);
    assertThat(started).hasSize(MIN_ACTIVE_COUNT + 5);

    addAttempts(2);
    answerLast(2);
    assertThat(started).hasSize(MIN_ACTIVE_COUNT + 5);
    answerLast(3);
    assertThat(started).hasSize(MIN_ACTIVE_COUNT + 7);
  }

  @Test
  void startsNextBatchAlthoughPreviousOneIsNeverAnswered() {
    addAttempts(MIN_ACTIVE_COUNT + 1);
    simulation.runFor(2 * BATCH_TIMEOUT_MILLIS);

    assertThat(started).hasSize(MIN_ACTIVE_COUNT + 1);
  }

  @Test
  void limitsActiveAttemptsAndStartsRetryBeforeLaterUploads() {
    addAttempts(MAX_ACTIVE_COUNT + 2);
    simulation.runFor(ACTIVE_TIMEOUT_MILLIS / 2);
    AttemptKey retry = addAttempt(true);
    assertThat(started).hasSize(MAX_ACTIVE_COUNT);

    batcher.remove(started.getFirst().key);
    assertThat(started).hasSize(MAX_ACTIVE_COUNT + 1);
    assertThat(started.getLast().key).isEqualTo(retry);
  }

  @Test
  void stopsCountingStuckAttemptsAfterTimeout() {
    addAttempts(MAX_ACTIVE_COUNT + MAX_QUEUED_COUNT);
    simulation.runFor(ACTIVE_TIMEOUT_MILLIS / 2);
    assertThat(batcher.isFull()).isTrue();

    simulation.runFor(ACTIVE_TIMEOUT_MILLIS);
    assertThat(started).hasSize(2 * MAX_ACTIVE_COUNT);
    assertThat(started).map(attempt -> attempt.key.getSequence()).isSorted();
    assertThat(batcher.isFull()).isFalse();
  }

  private void addAttempts(int count) {
    for (int i = 0; i < count; i++) {
      addAttempt(false);
    }
  }

  private AttemptKey addAttempt(boolean isRetry) {
    AttemptKey key = AttemptKey.newBuilder().setSequence(addedCount++).build();
    batcher.add(
        key,
        isRetry,
        () -> {
          started.add(new Started(key, new CompletableFuture<>()));
          return started.getLast().answers;
        });
    return key;
  }

  private void answerLast(int count) {
    List.copyOf(started.subList(started.size() - count, started.size()))
        .forEach(attempt -> attempt.answers.complete(null));
    simulation.runFor(2);
  }
}
