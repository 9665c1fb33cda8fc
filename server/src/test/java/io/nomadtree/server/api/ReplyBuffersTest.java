package io.nomadtree.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplyBuffersTest {
  private final ReplyBuffers buffers = new ReplyBuffers(5000);
  private final List<Long> abortedStallMillis = new ArrayList<>();

  @Test
  void evictsTheLongestStalledReadersAndNoMoreThanNeeded() {
    List.of(6000L, 9000L, 4999L, 7000L).forEach(this::addReader);

    assertThat(buffers.tryEvictStalled(301)).isFalse();
    assertThat(abortedStallMillis).isEmpty();
    assertThat(buffers.tryEvictStalled(101)).isTrue();
    assertThat(buffers.tryEvictStalled(200)).isTrue();
    assertThat(abortedStallMillis).containsExactly(9000L, 7000L);
  }

  @Test
  void countsAnEvictedBufferOnlyUntilItIsFreed() {
    ReplyBuffers.Reader reader = addReader(5000);
    assertThat(buffers.tryEvictStalled(100)).isTrue();

    buffers.setSize(reader, 0);

    assertThat(buffers.tryEvictStalled(1)).isFalse();
  }

  private ReplyBuffers.Reader addReader(long stalledMillis) {
    ReplyBuffers.Reader reader =
        new ReplyBuffers.Reader() {
          @Override
          public long getStalledMillis() {
            return stalledMillis;
          }

          @Override
          public void abortConnection() {
            abortedStallMillis.add(stalledMillis);
          }
        };
    buffers.setSize(reader, 100);
    return reader;
  }
}
