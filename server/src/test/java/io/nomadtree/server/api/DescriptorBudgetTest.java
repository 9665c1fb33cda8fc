package io.nomadtree.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DescriptorBudgetTest {
  @ParameterizedTest
  @CsvSource({
    "1024, 300, 768, 500",
    "1024, 600, 768, 200",
    "1024, 900, 768, 16",
    "1024, 300, 400, 400",
    "262144, 5000, 65536, 65536"
  })
  void leavesStorageItsDescriptors(
      long descriptorLimit, long fileCount, int maxConnections, int expectedLimit) {
    DescriptorBudget budget =
        new DescriptorBudget(descriptorLimit, () -> fileCount + 100, maxConnections);

    assertThat(budget.computeConnectionLimit(() -> 100)).isEqualTo(expectedLimit);
  }

  @Test
  void lowerLimitClosesTheOldestIdleConnections() {
    ConnectionTable table = new ConnectionTable(3);
    List<EmbeddedChannel> channels = Stream.generate(EmbeddedChannel::new).limit(3).toList();
    channels.forEach(channel -> table.addConnection(channel, () -> {}));

    table.setLimit(1);
    channels.forEach(EmbeddedChannel::runPendingTasks);

    assertThat(channels).map(EmbeddedChannel::isOpen).containsExactly(false, false, true);
  }
}
