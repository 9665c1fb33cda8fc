package io.nomadtree.server.download;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class PartitionLimiterTest {
  private static final long BUSY_KEY = 1;
  private static final long OTHER_KEY = 2;

  @Test
  void queuesScansOfOnePartitionInOrderAndAdmitsOthers() {
    PartitionLimiter limiter = new PartitionLimiter(2);
    List<CompletableFuture<Void>> permits =
        Stream.generate(() -> limiter.acquire(BUSY_KEY)).limit(4).toList();
    assertThat(permits).map(CompletableFuture::isDone).containsExactly(true, true, false, false);
    assertThat(limiter.acquire(OTHER_KEY)).isDone();

    limiter.release(BUSY_KEY);
    assertThat(permits).map(CompletableFuture::isDone).containsExactly(true, true, true, false);

    limiter.release(BUSY_KEY);
    limiter.release(BUSY_KEY);
    assertThat(limiter.acquire(BUSY_KEY)).isDone();
    assertThat(limiter.acquire(BUSY_KEY)).isNotDone();
  }
}
