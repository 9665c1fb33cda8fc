package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.download.ReadServices;
import io.nomadtree.server.proto.FindDetail;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.rpc.BudgetedCalls;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.runtime.MemoryAccount;
import io.nomadtree.server.simulation.MemoryObjectStore;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.sync.SyncInput;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the nodes load and send for large data on many shards, with budgets of 1 MiB. */
class MemoryBudgetScriptTest {
  private static final int SHARD_COUNT = 24;
  private static final int TEXT_BYTES = 400_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, SHARD_COUNT, RetentionPolicy.DEFAULT);
  private final List<Transaction> transactions = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listingLoadsOnlyItsPage(boolean isNewestFirst) {
    uploadTexts(SHARD_COUNT);
    var request =
        FindTransactionsRequest.newBuilder().setNewestFirst(isNewestFirst).setMaxRecordCount(2);
    List<Transaction> listed = new ArrayList<>();

    List<RpcMessage> messages = recordCalls(() -> listed.addAll(listTransactions(find(request))));

    assertThat(listed)
        .isEqualTo((isNewestFirst ? transactions.reversed() : transactions).subList(0, 2));
    assertThat(messages.stream().mapToInt(RpcMessage::getSerializedSize).sum())
        .isLessThan(3 * TEXT_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pagesThatEndBySizeListEachTransactionOnce(boolean isNewestFirst) {
    uploadTexts(SHARD_COUNT + 5);
    var request = FindTransactionsRequest.newBuilder().setNewestFirst(isNewestFirst);
    List<Transaction> listed = new ArrayList<>();
    FindTransactionsResponse page;
    do {
      page = find(request);
      assertThat(page.getRecordsCount()).isBetween(1, 11);
      listed.addAll(listTransactions(page));
      long lastTimestamp = page.getRecordsList().getLast().getVerdict().getTimestamp();
      if (isNewestFirst) {
        request.setBeforeTimestamp(lastTimestamp);
      } else {
        request.setAfterTimestamp(lastTimestamp);
      }
    } while (page.getHasMore());

    assertThat(listed).isEqualTo(isNewestFirst ? transactions.reversed() : transactions);
  }

  @Test
  void concurrentReadsLoadTheirLargeNodesOneAtATime() {
    uploadTexts(3);
    List<ReadResponse> pages = new ArrayList<>();
    ReadRequest request = ReadRequest.newBuilder().setPath("/text-1").build();
    List<TrafficRecorder.Message> messages = new ArrayList<>();

    // One of the nodes leads the shard, and its calls are no messages.
    for (String url : cluster.getUrls()) {
      messages.addAll(
          cluster
              .getTraffic()
              .record(
                  () ->
                      pages.addAll(
                          cluster.call(
                              (_, operator) ->
                                  Futures.collect(
                                      Stream.generate(
                                              () -> cluster.findNode(url).read(operator, request))
                                          .limit(8)
                                          .toList())))));
    }

    assertThat(pages).hasSize(24).allMatch(page -> page.getSerializedSize() > TEXT_BYTES);
    int largeCallCount = 0;
    int runningCount = 0;
    for (TrafficRecorder.Message message : messages) {
      if (message.rpc().getRequest().getMaxResponseBytes() > TEXT_BYTES) {
        largeCallCount++;
        assertThat(++runningCount).isEqualTo(1);
      } else if (message.rpc().getResponse().getSerializedSize() > TEXT_BYTES) {
        runningCount--;
      }
    }
    assertThat(largeCallCount).isEqualTo(16);
  }

  @Test
  void fanOutLoadsOnlyTheResponsesThatFillItsPage() {
    uploadTexts(SHARD_COUNT);
    ShardRequest.Builder find =
        ShardRequest.newBuilder()
            .setFind(FindTransactionsRequest.newBuilder().setMaxRecordCount(1));

    List<ShardResponse> responses =
        cluster.call(
            (node, _) ->
                node.getReadServices()
                    .runBudgeted(
                        calls ->
                            calls.callPrefix(
                                calls.router().getShardMap().shards().stream()
                                    .map(shard -> new BudgetedCalls.Call(shard, find, 1000))
                                    .toList(),
                                18 * TEXT_BYTES)));

    assertThat(responses)
        .flatMap(response -> listTransactions(response.getFind()))
        .isEqualTo(transactions.subList(0, 18));
  }

  @Test
  void concurrentListingsRepeatTheirFirstRoundAtMostOnce() {
    int listingCount = 12;
    uploadTexts(SHARD_COUNT, /* evaluationBytes= */ 200 << 20);
    var request = FindTransactionsRequest.newBuilder().setMaxRecordCount(10).build();
    // A call to a local leader is no message, so the leaders must have stopped moving.
    simulation.runFor(30_000);
    long callsPerRound = countKeyListings(request, 1);

    assertThat(countKeyListings(request, listingCount))
        .isBetween(listingCount * callsPerRound + 1, 2L * listingCount * callsPerRound);
  }

  private long countKeyListings(FindTransactionsRequest request, int listingCount) {
    return recordCalls(
            () ->
                cluster.call(
                    (_, operator) ->
                        Futures.collect(
                            Stream.generate(
                                    () ->
                                        cluster
                                            .findNode(cluster.getUrls().getFirst())
                                            .findTransactions(operator, request))
                                .limit(listingCount)
                                .toList())))
        .stream()
        .filter(message -> message.getRequest().getFindDetail() == FindDetail.KEYS)
        .count();
  }

  @Test
  void fanOutSendsNoCallOfARoundThatDoesNotFit() {
    uploadTexts(0);
    ShardRequest.Builder find =
        ShardRequest.newBuilder()
            .setFind(FindTransactionsRequest.newBuilder().setMaxRecordCount(1));
    ReadServices reads = cluster.findNode(cluster.getUrls().getFirst()).getReadServices();
    List<BudgetedCalls.Call> fanOut =
        reads.router().getShardMap().shards().stream()
            .map(shard -> new BudgetedCalls.Call(shard, find, BudgetedCalls.USUAL_RESPONSE_BYTES))
            .toList();
    MemoryAccount account =
        new MemoryAccount(byteCount -> assertThat(byteCount).isLessThan(8 << 20));
    BudgetedCalls calls = new BudgetedCalls(reads.router(), account);

    List<RpcMessage> messages =
        recordCalls(
            () -> {
              assertThatThrownBy(() -> calls.callPrefix(fanOut, 1 << 20))
                  .isInstanceOf(AssertionError.class);
              simulation.runFor(100);
            });

    assertThat(messages).noneMatch(message -> message.getRequest().hasFind());
  }

  @Test
  void largeRequestToAllShardsHasFewCopiesInFlight() {
    uploadTexts(0);
    ShardRequest.Builder request =
        ShardRequest.newBuilder()
            .setInspection(
                InspectionRequest.newBuilder()
                    .setSubject("s".repeat(3 << 20))
                    .setRevocations(true));
    Set<Long> pendingCallIds = new HashSet<>();
    int peakCount = 0;

    for (RpcMessage message :
        recordCalls(
            () -> cluster.call((node, _) -> node.getReadServices().router().callAll(request)))) {
      if (message.getRequest().getSerializedSize() > 3 << 20) {
        pendingCallIds.add(message.getCallId());
      } else if (message.hasResponse()) {
        pendingCallIds.remove(message.getCallId());
      }
      peakCount = Math.max(peakCount, pendingCallIds.size());
    }

    assertThat(peakCount).isBetween(1, 5);
  }

  @Test
  void archiveAndBaseBackupHoldFewObjectsAtATime() {
    MemoryObjectStore store = new MemoryObjectStore(simulation);
    store.setDown(true);
    cluster.setArchive(SimulatedCluster.archiveTo(store));
    uploadTexts(SHARD_COUNT);
    store.setMaxDelayMillis(50);
    IntSupplier segmentCount =
        store.trackPeakPutCount(
            (name, content) -> name.contains("/segments/") && content.size() > TEXT_BYTES / 2);
    IntSupplier pageCount = store.trackPeakPutCount((name, _) -> name.contains("/pages/"));

    store.setDown(false);
    simulation.runUntil(
        "a base backup",
        120_000,
        () -> cluster.getReplicas().stream().anyMatch(replica -> replica.getLastBackup() != 0));

    assertThat(segmentCount.getAsInt()).isBetween(1, 3);
    assertThat(pageCount.getAsInt()).isBetween(2, 12);
  }

  /** Restarts the nodes with small budgets, and commits on one home shard after the other. */
  private void uploadTexts(int count) {
    uploadTexts(count, /* evaluationBytes= */ 2 << 20);
  }

  private void uploadTexts(int count, long evaluationBytes) {
    cluster.awaitSettled();
    cluster.setEvaluationBytes(evaluationBytes);
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);
    cluster.awaitSettled();
    for (int index = 0; index < count; index++) {
      long homeKey = Long.divideUnsigned(-1, SHARD_COUNT) * (index % SHARD_COUNT) + 1000;
      Insert.Builder insert =
          Insert.newBuilder()
              .setParent(NodeId.ROOT.toBytes())
              .setName("text-" + index)
              .addFields(
                  Field.newBuilder().setName("text").setValue(Values.ofText(createRandomText())));
      if (index % SHARD_COUNT == 0) {
        // With its record on its home shard, the text would be in the archive only once.
        insert.setPlacementKey(-1);
      }
      Transaction transaction =
          Transaction.newBuilder()
              .setId(TransactionIds.create(homeKey, index + 1))
              .addOperations(Operation.newBuilder().setInsert(insert))
              .build();
      SyncInput input =
          new SyncInput(
              SyncRequest.newBuilder()
                  .setProtocolVersion(Limits.PROTOCOL_VERSION)
                  .setHomeKey(homeKey)
                  .setSkipDownload(true)
                  .build(),
              List.of(new SyncInput.SerializedTransaction(transaction.toByteString(), 0, 1)));
      cluster.call(
          (node, operator) ->
              node.sync(operator, input, _ -> CompletableFuture.completedFuture(null)));
      transactions.add(transaction);
    }
  }

  private String createRandomText() {
    byte[] bytes = new byte[TEXT_BYTES / 4 * 3];
    simulation.getRandom().nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private FindTransactionsResponse find(FindTransactionsRequest.Builder request) {
    return cluster.call((node, operator) -> node.findTransactions(operator, request.build()));
  }

  private List<RpcMessage> recordCalls(Runnable action) {
    return cluster.getTraffic().record(action).stream().map(TrafficRecorder.Message::rpc).toList();
  }

  private static List<Transaction> listTransactions(FindTransactionsResponse page) {
    return page.getRecordsList().stream().map(TransactionRecord::getTransaction).toList();
  }
}
