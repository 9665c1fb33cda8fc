package io.nomadtree.simulator.deterministic;

import static io.nomadtree.simulator.deterministic.SimulatedCluster.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.server.inspection.FeedPoll;
import io.nomadtree.server.proto.FeedPage;
import io.nomadtree.server.runtime.Transport.Channel;
import io.nomadtree.simulator.deterministic.TrafficRecorder.Message;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The messages between nodes that the back office and live updates cause. The properties {@code
 * nomadtree.nodes} and {@code nomadtree.shards} select another size, and print the counts.
 */
class OfficeMessageScriptTest extends ShardedTestBase {
  private static final int NODE_COUNT = Integer.getInteger("nomadtree.nodes", 6);
  private static final int SHARD_COUNT = Integer.getInteger("nomadtree.shards", 36);
  private static final int WAIT_SECONDS = 15;
  private static final int UPLOAD_SIZE = 53;

  @Test
  void readOfOneNodeCallsOnlyTheShardsOfItsPath() {
    startCluster(NODE_COUNT, SHARD_COUNT, /* hasArchive= */ false);
    readAccount(NODE_COUNT);

    List<Message> messages = record("read of one node", () -> readAccount(NODE_COUNT));

    assertThat(listCalls(messages))
        .hasSizeLessThanOrEqualTo(6)
        .allMatch(call -> call.rpc().getShardId() <= 3);
  }

  @Test
  void inboxPageTakesTwoMessagesForEachNode() {
    startCluster(NODE_COUNT, SHARD_COUNT, /* hasArchive= */ false);
    FindTransactionsRequest inbox =
        FindTransactionsRequest.newBuilder().setUnresolvedOnly(true).build();
    await(getNode(1).findTransactions(OPERATOR, inbox));

    List<Message> messages =
        record("inbox page", () -> await(getNode(1).findTransactions(OPERATOR, inbox)));

    assertThat(countMessages(messages, Channel.BULK)).isBetween(1L, 2L * NODE_COUNT);
  }

  @Test
  void leadersPushOneMessageToEachNodeWithStreams() {
    startCluster(NODE_COUNT, SHARD_COUNT, /* hasArchive= */ false);
    Map<Integer, Long> timestampsByNodeId = new TreeMap<>();
    for (int nodeId : IntStream.rangeClosed(1, NODE_COUNT).toArray()) {
      var _ =
          watchAccounts(nodeId, "reader", timestamp -> timestampsByNodeId.put(nodeId, timestamp));
    }
    simulation.runFor(5000);

    List<Message> idle =
        record("idle streams on all nodes, 15 s", () -> simulation.runFor(1000 * WAIT_SECONDS));
    long timestamp = addOne();
    List<Message> busy = record("one change, 0.3 s", () -> simulation.runFor(300));

    assertThat(listCalls(idle)).isEmpty();
    assertThat(countMessages(idle, Channel.NOTICES))
        .isLessThan((long) WAIT_SECONDS * NODE_COUNT * NODE_COUNT);
    assertThat(listCalls(busy)).hasSizeLessThanOrEqualTo(2);
    assertThat(timestampsByNodeId.values()).hasSize(NODE_COUNT).containsOnly(timestamp);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitingConsumerCallsNoShardUntilACommit(boolean hasArchive) {
    startCluster(NODE_COUNT, SHARD_COUNT, hasArchive);
    FeedPoll poll = createFeedPoll(NODE_COUNT, 100, 60_000);
    long position = await(poll.readFirstPage(0)).getThrough();
    CompletableFuture<Boolean> wake = poll.awaitVerdict(position);
    simulation.runFor(5000);

    List<Message> idle =
        record("waiting consumer, 15 s", () -> simulation.runFor(1000 * WAIT_SECONDS));
    assertThat(wake).isNotDone();
    long timestamp = addOne();
    assertThat(simulation.await(wake, 300)).isTrue();
    List<Message> page =
        record(
            "page of one event, archive=" + hasArchive,
            () ->
                assertThat(listTimestamps(await(poll.readNextPage(position))))
                    .containsExactly(timestamp));

    assertThat(listCalls(idle)).isEmpty();
    assertThat(countMessages(idle, Channel.NOTICES)).isLessThan((long) WAIT_SECONDS * NODE_COUNT);
    // With the archive, the page waits for the round in progress and for one more.
    assertThat(countMessages(page, Channel.COMMIT))
        .isLessThanOrEqualTo((hasArchive ? 6L : 2L) * NODE_COUNT + 10);
  }

  @Test
  void pageOfUploadsListsEachShardOnce() {
    startCluster(NODE_COUNT, SHARD_COUNT, /* hasArchive= */ false);
    int uploadCount = SHARD_COUNT / 2;
    List<SimulatedDevice> devices =
        IntStream.rangeClosed(1, uploadCount)
            .mapToObj(shardId -> addDevice("rep" + shardId, shardId))
            .toList();
    long position = addOne();
    for (SimulatedDevice device : devices) {
      for (int index = 0; index < UPLOAD_SIZE; index++) {
        device.getDevice().transact(tx -> tx.add(account, "total", 1));
      }
      fleet.drain(List.of(device));
    }
    int pageSize = uploadCount / 3 * UPLOAD_SIZE;

    List<Message> messages =
        record(
            "page of " + pageSize + " events",
            () ->
                assertThat(
                        listTimestamps(
                            await(createFeedPoll(1, pageSize, 1).readNextPage(position))))
                    .hasSize(pageSize));

    assertThat(listCalls(messages))
        .filteredOn(call -> call.rpc().getRequest().getInspection().getFeed().getListsKeys())
        .extracting(call -> call.rpc().getShardId())
        .isNotEmpty()
        .doesNotHaveDuplicates();
  }

  @Test
  void pageOfArchivedVerdictsWaitsForNoRunningAttempt() {
    startCluster(NODE_COUNT, SHARD_COUNT, /* hasArchive= */ true);
    long position = addOne();
    long timestamp = addOne();
    simulation.runFor(5000);
    cluster.setRaftFilter((_, message) -> message.getGroupId() != 3);
    office.getDevice().transact(tx -> tx.add(account, "total", 1));
    office.startSync(0);
    simulation.runFor(100);

    FeedPage page = simulation.await(createFeedPoll(1, 100, 1).readNextPage(position), 100);

    assertThat(listTimestamps(page)).containsExactly(timestamp);
  }

  private List<Message> record(String description, Runnable action) {
    List<Message> messages = cluster.getTraffic().record(action);
    if (System.getProperty("nomadtree.nodes") != null) {
      Map<Channel, Long> counts = new TreeMap<>();
      messages.forEach(
          message -> counts.merge(message.channel(), message.sharesMessage() ? 0L : 1L, Long::sum));
      System.out.printf(
          "%s: %d calls, messages %s%n", description, listCalls(messages).size(), counts);
    }
    return messages;
  }

  private static List<Message> listCalls(List<Message> messages) {
    return messages.stream().filter(message -> message.rpc().hasRequest()).toList();
  }

  private static long countMessages(List<Message> messages, Channel channel) {
    return messages.stream()
        .filter(message -> message.channel() == channel && !message.sharesMessage())
        .count();
  }
}
