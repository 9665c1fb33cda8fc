package io.nomadtree.simulator.deterministic;

import static io.nomadtree.simulator.deterministic.SimulatedCluster.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.server.proto.FeedPage;
import io.nomadtree.server.proto.HeadersRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.runtime.Transport.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads, listings, the feed and live updates with a dead shard, a fast clock or lost notices. */
class OfficeFaultScriptTest extends ShardedTestBase {
  private static final int SHARD_COUNT = 12;

  @BeforeEach
  void start() {
    startCluster(4, SHARD_COUNT, /* hasArchive= */ false);
  }

  @Test
  void readOfOneNodeWorksWhileAnotherShardIsDown() {
    addOne();
    stopShard(7);

    assertThat(readAccount(1).getNodes(0).getFields(0).getValue().getDecimal()).isEqualTo("1");
    stopShard(3);
    assertThatThrownBy(() -> readAccount(1)).hasMessageContaining("shard 3");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void readHasACommitWhoseTimestampIsAheadOfTheClocks(int nodeId) {
    long commitTimestamp = commitAheadOfTheClocks();

    ReadResponse response = readAccount(nodeId);

    assertThat(response.getNodes(0).getFieldsCount()).isOne();
    assertThat(response.getTimestamp()).isGreaterThanOrEqualTo(commitTimestamp);
  }

  @ParameterizedTest
  @CsvSource({"tree,1", "tree,2", "tree,4", "nodes,1", "nodes,2", "nodes,4"})
  void timestampOfAReadCoversAnotherShardThatIsAheadOfTheClocks(String route, int nodeId) {
    long commitTimestamp = commitAheadOfTheClocks();

    JsonNode reply = readRoot(route, nodeId, /* isPartial= */ false);

    assertThat(reply.has("isPartial")).isFalse();
    assertThat(Timestamps.parse(reply.get("timestamp").textValue()))
        .isGreaterThanOrEqualTo(commitTimestamp);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tree", "nodes"})
  void readReportsATimestampThatLacksAShard(String route) {
    assertThat(readRoot(route, 1, /* isPartial= */ true).path("isPartial").asBoolean()).isTrue();
    cluster.setRaftFilter((_, message) -> message.getGroupId() != 7);

    assertThat(readRoot(route, 1, /* isPartial= */ false).path("isPartial").asBoolean()).isTrue();
  }

  private JsonNode readRoot(String route, int nodeId, boolean isPartial) {
    String request = "{\"node\":\"/\",\"depth\":0,\"partial\":%s}".formatted(isPartial);
    return simulation.await(cluster.getOffice(nodeId).call("GET /v1/" + route, request), 2000);
  }

  /** Returns the timestamp of an addition on the account's shard. */
  private long commitAheadOfTheClocks() {
    // Without clock messages, no other node learns of the shard's timestamps.
    simulation.getNetwork().dropMessages((channel, _) -> channel == Channel.CLOCK);
    long future =
        getNode(3).getTime().getCurrentTimestamp() + Timestamps.fromDurationMillis(60_000);
    ShardRequest.Builder read =
        ShardRequest.newBuilder()
            .setHeaders(HeadersRequest.newBuilder().setMinimumTimestamp(future));
    await(getNode(3).getReadServices().router().callOwner(account.placementKey(), read));
    TransactionId id = office.getDevice().transact(tx -> tx.add(account, "total", 1)).id();
    fleet.drain(List.of(office));
    return office.getDevice().findVerdict(id).getTimestamp();
  }

  @Test
  void listingNamesTheShardThatItLacks() {
    commit(addDevice("clerk", 7), tx -> tx.add(account, "total", 1));
    long reachable = addOne();
    stopShard(7);
    FindTransactionsRequest.Builder find =
        FindTransactionsRequest.newBuilder().setNewestFirst(true);

    assertThatThrownBy(() -> await(getNode(1).findTransactions(OPERATOR, find.build())))
        .hasMessageContaining("shard 7");
    FindTransactionsResponse page =
        await(getNode(1).findTransactions(OPERATOR, find.setAllowsMissingShards(true).build()));

    assertThat(page.getMissingShardIdsList()).containsExactly(7);
    assertThat(page.getRecordsList())
        .hasSize(2)
        .allMatch(record -> record.getAuthor().equals("office"));
    assertThat(page.getRecords(0).getVerdict().getTimestamp()).isEqualTo(reachable);
  }

  @Test
  void feedPagesAreFullAlthoughOneShardHasMostVerdicts() {
    long position = await(createFeedPoll(1, 100, 0).readFirstPage(0)).getThrough();
    SimulatedDevice clerk = addDevice("clerk", 9);
    List<Long> expected = new ArrayList<>();
    for (int index = 0; index < 70; index++) {
      expected.add(commit(index % 10 == 0 ? clerk : office, tx -> tx.add(account, "total", 1)));
    }

    FeedPage first = await(createFeedPoll(1, 50, 0).readFirstPage(position));
    FeedPage second = await(createFeedPoll(2, 50, 0).readFirstPage(first.getThrough()));

    assertThat(listTimestamps(first)).isEqualTo(expected.subList(0, 50));
    assertThat(listTimestamps(second)).isEqualTo(expected.subList(50, 70));
  }

  @Test
  void streamGetsAChangeWhoseNoticeWasLost() {
    List<Long> timestamps = new ArrayList<>();
    var _ = watchAccounts(1, "reader", timestamps::add);
    simulation.runFor(5000);
    timestamps.clear();

    simulation.getNetwork().dropMessages((channel, _) -> channel == Channel.NOTICES);
    long timestamp = addOne();
    simulation.runFor(500);
    assertThat(timestamps).isEmpty();
    simulation.getNetwork().dropMessages((_, _) -> false);
    simulation.runFor(2000);

    assertThat(timestamps).containsExactly(timestamp);
  }

  @Test
  void streamContinuesOnANewLeaderWithoutAGap() {
    List<Long> timestamps = new ArrayList<>();
    var _ = watchAccounts(1, "reader", timestamps::add);
    simulation.runFor(5000);
    timestamps.clear();

    long beforeCrash = addOne();
    simulation.getNode(3).kill();
    simulation.runFor(5000);
    simulation.getNode(3).start();
    simulation.runFor(30_000);
    long afterRestart = addOne();
    simulation.runFor(300);

    assertThat(timestamps).containsExactly(beforeCrash, afterRestart);
  }

  @Test
  void revocationEndsAStreamWithinASecond() {
    CompletableFuture<Void> stream = watchAccounts(2, "reader", _ -> {});
    simulation.runFor(5000);

    UpdateDeviceRequest.Builder revoke =
        UpdateDeviceRequest.newBuilder()
            .setSubject("reader")
            .setAction(UpdateDeviceRequest.Action.REVOKE);
    await(getNode(1).updateDevice(OPERATOR, revoke.build()));
    simulation.runFor(500);

    assertThatThrownBy(() -> stream.getNow(null)).hasMessageContaining("revoked");
  }
}
