package io.nomadtree.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.Selector;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class HungTaskDetectorTest {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void reportsABlockedTaskThatPolls() throws Exception {
    HungTaskDetector detector = new HungTaskDetector();
    Semaphore polls = new Semaphore(0);
    try (Selector selector = Selector.open()) {
      Runnable task =
          new FutureTask<>(
              () -> {
                while (selector.isOpen()) {
                  selector.select(20);
                  polls.release();
                }
                return true;
              });
      Thread thread = Thread.ofPlatform().daemon().start(task);
      for (int i = 0; i < 30; i++) {
        polls.drainPermits();
        polls.acquire();
        detector.recordSamples(List.of(thread));
      }
    }

    assertThat(detector.getHungMillis()).isPositive();
  }
}
