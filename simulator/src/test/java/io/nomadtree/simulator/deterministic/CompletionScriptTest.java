package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.CommitQuery;
import io.nomadtree.server.proto.LossRequest;
import io.nomadtree.server.proto.LossResponse;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.WriterQuery;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.simulation.MemoryStorageEngine;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rep's home shard loses orders, and the shards of the products keep their debits. */
final class CompletionScriptTest extends ForcedRejoinTestBase {
  private NodeId orders;
  private NodeId nails;
  private NodeId screws;

  @BeforeEach
  void insertProducts() {
    orders = insertNamed(LOST_SHARD_ID, "orders");
    nails = insertNamed(1, "nails");
    screws = insertNamed(3, "screws");
    share(tx -> List.of(nails, screws).forEach(product -> tx.set(product, "available", 100)));
    rep = addSeller();
  }

  /** With a backup, the resends have signed receipts. Each debit is on another page of the scan. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesOrdersAndTheWorkThatDependsOnThem(boolean hasBackup) {
    if (hasBackup) {
      createBackup();
    }
    stopReplication();
    List<TransactionId> ids =
        IntStream.range(0, 10).mapToObj(i -> queue(tx -> addOrder(tx, "order" + i))).toList();
    commit(rep, tx -> tx.set(tx.resolve("/orders/order0"), "count", 7));

    loseMajorityAndOverride();

    ids.forEach(this::assertCommitted);
    assertAvailable(50);
    assertThat(getNumber("/orders/order0", "count")).isEqualTo(7);
    assertThat(findId("/orders/order9")).isNotNull();
    assertThat(listTransactions(/* isUnresolvedOnly= */ true)).isEmpty();
    assertThat(listTransactions(/* isUnresolvedOnly= */ false))
        .filteredOn(record -> ids.contains(record.getTransaction().getId()))
        .hasSameSizeAs(ids)
        .allMatch(record -> record.getVerdict().getStatus() == VerdictStatus.COMMITTED);
  }

  @Test
  void keepsTheBranchOfEachLine() {
    stopReplication();
    TransactionId id =
        commit(
            rep,
            tx -> {
              NodeId order = tx.insert(orders, "order", Map.of("nails", 100, "screws", 101));
              tx.add(nails, "available", -100, Bounds.atLeast(0), new Fallback(order, "nails", 0));
              tx.add(
                  screws, "available", -101, Bounds.atLeast(0), new Fallback(order, "screws", 0));
            });

    loseMajorityAndOverride();

    assertCommitted(id);
    assertThat(getNumber("/nails", "available")).isZero();
    assertThat(getNumber("/orders/order", "nails")).isEqualTo(100);
    assertThat(getNumber("/screws", "available")).isEqualTo(100);
    assertThat(getNumber("/orders/order", "screws")).isZero();
  }

  @Test
  void completesNoTransactionWhoseExpectWouldReadItsOwnDebit() {
    stopReplication();
    TransactionId id =
        commit(
            rep,
            tx -> {
              NodeId order = tx.insert(orders, "order", Map.of());
              tx.expectWithin(
                  nails, "available", Bounds.atLeast(100), new Fallback(order, "isShort", true));
              tx.add(nails, "available", -5);
            });

    loseMajorityAndOverride();

    assertInvalid(id, ErrorCode.PARTLY_LOST);
  }

  @Test
  void completesNoTransactionWhoseBoundWouldReadItsOwnLaterCredit() {
    assertInvalid(loseBackorderAndAdd(5), ErrorCode.PARTLY_LOST);
    assertThat(getNumber("/nails", "available")).isEqualTo(105);
  }

  @Test
  void completesABackorderThatPrecedesADebit() {
    assertCommitted(loseBackorderAndAdd(-5));
    assertThat(getNumber("/nails", "available")).isEqualTo(95);
    assertThat(getNumber("/orders/order", "nails")).isZero();
  }

  private TransactionId loseBackorderAndAdd(int delta) {
    stopReplication();
    TransactionId id =
        commit(
            rep,
            tx -> {
              NodeId order = tx.insert(orders, "order", Map.of("nails", 101));
              tx.add(nails, "available", -101, Bounds.atLeast(0), new Fallback(order, "nails", 0));
              tx.add(nails, "available", delta);
            });
    loseMajorityAndOverride();
    return id;
  }

  /** The merge is lost, so a resend would debit the merged node, whose target has the debit. */
  @Test
  void repeatsNoDebitThatALostMergeHadForwarded() {
    NodeId duplicate = insertNamed(LOST_SHARD_ID, "duplicate");
    sync(rep);
    stopReplication();
    commit(office, tx -> tx.merge(duplicate, nails));
    TransactionId id = commit(rep, tx -> tx.add(duplicate, "available", -5));

    loseMajorityAndOverride();

    assertInvalid(id, ErrorCode.PARTLY_LOST);
    assertThat(getNumber("/nails", "available")).isEqualTo(95);
  }

  @Test
  void retriesNoCompletionThatHasFailed() {
    createBackup();
    TransactionId id = loseOrder();
    sync(office);
    commit(office, tx -> tx.insert(orders, "order", Map.of()));
    assertInvalid(id, ErrorCode.PARTLY_LOST);

    share(tx -> tx.delete(tx.resolve("/orders/order")));
    simulation.runFor(60_000);
    sync(rep);

    assertInvalid(id, ErrorCode.PARTLY_LOST);
    assertAvailable(95);
    assertThat(listTransactions(/* isUnresolvedOnly= */ true))
        .map(TransactionRecord::getTransaction)
        .singleElement()
        .returns(3, Transaction::getOperationsCount)
        .returns(Omission.FORCED_REJOIN, Transaction::getOmission);
  }

  /** With {@code isDelayed}, the clerk's decision reaches the rep's home only during the resend. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesNoOrderThatAClerkHasDismissedAndEnteredAgain(boolean isDelayed) {
    TransactionId id = loseOrder();
    SimulatedDevice clerk = addSeller(3);
    clerk
        .getDevice()
        .transact(
            tx -> {
              tx.append(Resolutions.createResolve(id, true));
              tx.insert(orders, "manual", Map.of());
            });

    dropCalls(
        call -> isDelayed && call.getShardId() == LOST_SHARD_ID && call.getRequest().hasFinish());
    clerk.startSync(0);
    simulation.runFor(200);
    rep.startSync(0);
    simulation.runFor(2000);
    dropCalls(_ -> false);
    fleet.awaitSyncs(List.of(clerk, rep));
    fleet.drainAll();

    sync(rep);
    assertThat(findId("/orders/manual")).isNotNull();
    assertThat(findId("/orders/order")).isNull();
    assertAvailable(95);
    assertThat(listTransactions(/* isUnresolvedOnly= */ true))
        .noneMatch(record -> record.getTransaction().getId().equals(id));
  }

  @Test
  void keepsThePlaceholderInABackupThatTheCompletionOverlaps() {
    TransactionId id = loseOrder();

    restoreBackup(new BackupOperator(simulation, cluster).createBackup(() -> {}, () -> sync(rep)));

    assertInvalid(id, ErrorCode.PARTLY_LOST);
    assertAvailable(95);
  }

  @Test
  void repeatsNoDebitIfASecondOverrideLosesTheCompletion() {
    TransactionId id = loseOrder();
    stopReplication();
    assertCommitted(id);

    loseMajorityAndOverride();

    assertInvalid(id, ErrorCode.PARTLY_LOST);
    assertAvailable(95);
  }

  /** It calls the home as the recovery of shard 3 would, if that had lost its debit. */
  @Test
  void reportsACompletionWhoseDebitIsLostLater() {
    TransactionId id = loseOrder();
    assertCommitted(id);
    CommitQuery.Builder query =
        CommitQuery.newBuilder()
            .setFirstKey(screws.placementKey())
            .setLastKey(screws.placementKey());

    callHome(id, LossRequest.newBuilder().setCommitQuery(query)).getCommitPartsList().stream()
        .filter(part -> part.getTransaction().equals(id))
        .forEach(part -> callHome(id, LossRequest.newBuilder().setLostPart(part)));

    assertThat(listTransactions(/* isUnresolvedOnly= */ true))
        .extracting(record -> record.getVerdict().getError().getCode())
        .containsExactly(ErrorCode.PARTLY_LOST);
  }

  /** It begins an epoch as the recovery of shard 3 would, from before or after the debit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesAnOrderUnlessALaterOverrideCanHaveLostItsDebit(boolean canLackDebit) {
    TransactionId id = loseOrder();
    long commitTimestamp = rep.getDevice().findVerdict(id).getTimestamp();
    List<EpochOrigin> origins = callHome(id, LossRequest.newBuilder()).getOriginsList();
    LossRequest.Builder request =
        LossRequest.newBuilder()
            .addAllOrigins(origins)
            .addOrigins(
                origins.getLast().toBuilder()
                    .setParentEpoch(origins.getLast().getEpoch())
                    .setEpoch(2)
                    .setTimestamp(canLackDebit ? commitTimestamp - 1 : commitTimestamp));
    ShardRequest.Builder wrapped = ShardRequest.newBuilder().setLoss(request);

    cluster.call((node, _) -> node.getReadServices().router().callAll(wrapped));

    if (canLackDebit) {
      assertInvalid(id, ErrorCode.PARTLY_LOST);
    } else {
      assertCommitted(id);
    }
  }

  /**
   * The resend arrives after shard 3 has asked the home for its commits, and before its epoch. With
   * {@code isPrepareDelayed}, that attempt reaches shard 3 only after the recovery.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesNoOrderThatIsResentDuringTheRecoveryOfItsDebit(boolean isPrepareDelayed) {
    TransactionId id = loseOrderAndKeepOldReplica(Map.of(LOST_SHARD_ID, 3, 3, 3));
    dropCalls(
        call ->
            call.getRequest().getLoss().getOriginsCount() > 0
                || (isPrepareDelayed && call.getShardId() == 3 && call.getRequest().hasPrepare()));
    simulation.runFor(60_000);
    replaceDiskAndOverride(Map.of(3, 1));

    rep.startSync(0);
    simulation.runFor(200);
    dropCalls(call -> isPrepareDelayed && call.getShardId() == 3 && call.getRequest().hasPrepare());
    simulation.runFor(15_000);
    dropCalls(_ -> false);
    simulation.runFor(20_000);
    fleet.awaitSyncs(List.of(rep));
    sync(rep);

    assertThat(getNumber("/screws", "available")).isEqualTo(100);
    assertInvalid(id, ErrorCode.PARTLY_LOST);
    assertThat(listTransactions(/* isUnresolvedOnly= */ true))
        .extracting(record -> record.getTransaction().getId())
        .containsExactly(id);
  }

  /** The home has scanned the debit, and repeats its scan only after the override of shard 3. */
  @Test
  void appliesADebitAgainThatIsLostDuringTheRecoveryOfItsHome() {
    Set<WriterQuery> queries = new HashSet<>();
    dropCalls(
        call -> {
          WriterQuery query = call.getRequest().getLoss().getWriterQuery();
          return query.getShardId() == LOST_SHARD_ID && !queries.add(query);
        });
    // Node 1 leads the home and must not lead shard 1, because a local call cannot be dropped.
    TransactionId id = loseOrderAndKeepOldReplica(Map.of(1, 1, LOST_SHARD_ID, 3, 3, 3));
    simulation.runFor(60_000);
    replaceDiskAndOverride(Map.of(3, 1));

    dropCalls(_ -> false);
    simulation.runFor(60_000);
    TreeNode product = addSeller(1).getDevice().read(view -> view.getNode("/screws"));
    assertThat(product.getDecimal("available")).isEqualByComparingTo("100");

    sync(rep);

    assertCommitted(id);
    assertAvailable(95);
  }

  /** As {@link #loseOrder}, but the replica of shard 3 on node 3 lacks the debit. */
  private TransactionId loseOrderAndKeepOldReplica(Map<Integer, Integer> isolatedNodeIdsByShardId) {
    simulation.runFor(1000);
    isolateReplicas(Map.of(LOST_SHARD_ID, 1, 3, 3));
    TransactionId id = commit(rep, tx -> addOrder(tx, "order"));
    simulation.runFor(3000);
    replaceDiskAndOverride(isolatedNodeIdsByShardId);
    fleet.getDevices().forEach(device -> device.getMonitor().allowRestore());
    return id;
  }

  private void replaceDiskAndOverride(Map<Integer, Integer> isolatedNodeIdsByShardId) {
    isolateReplicas(isolatedNodeIdsByShardId);
    simulation.getNode(2).replaceDisk(new MemoryStorageEngine());
    simulation.getNode(2).start();
    simulation.runFor(20_000);
    isolatedNodeIdsByShardId.keySet().stream()
        .sorted()
        .forEach(shardId -> cluster.forceRejoin(2, shardId));
    simulation.runFor(20_000);
  }

  private void isolateReplicas(Map<Integer, Integer> nodeIdsByShardId) {
    cluster.setRaftFilter(
        (targetNodeId, message) ->
            !targetNodeId.equals(nodeIdsByShardId.get(message.getGroupId())));
  }

  private LossResponse callHome(TransactionId id, LossRequest.Builder request) {
    ShardRequest.Builder wrapped = ShardRequest.newBuilder().setLoss(request);
    return cluster
        .call((node, _) -> node.getReadServices().router().callOwner(id.getHomeKey(), wrapped))
        .getLoss();
  }

  /** The lost home's decision has reached shard 1, and reaches shard 3 long after the override. */
  @Test
  void repeatsNoDebitOfADelayedDecision() {
    stopReplication();
    List<ShardRequest> finishes = new ArrayList<>();
    dropCalls(
        call -> {
          boolean isDelayed = call.getShardId() == 3 && call.getRequest().hasFinish();
          if (isDelayed) {
            finishes.add(call.getRequest());
          }
          return isDelayed || call.getRequest().hasResolve();
        });
    TransactionId id = queue(tx -> addOrder(tx, "order"));
    upload(rep);
    // Only shard 2 lacks node 3, so no other shard needs an override.
    cluster.setRaftFilter(
        (targetNodeId, message) -> targetNodeId != 3 || message.getGroupId() != LOST_SHARD_ID);
    simulation.getNode(2).replaceDisk(new MemoryStorageEngine());
    simulation.getNode(2).start();
    simulation.runFor(20_000);
    cluster.forceRejoin(2, LOST_SHARD_ID);
    simulation.runFor(3000);
    fleet.getDevices().forEach(device -> device.getMonitor().allowRestore());

    dropCalls(_ -> false);
    cluster.call(
        (node, _) -> node.getReadServices().router().call(3, finishes.getFirst().toBuilder()));

    assertCommitted(id);
    assertAvailable(95);
  }

  private void dropCalls(Predicate<RpcMessage> isDropped) {
    simulation
        .getNetwork()
        .dropMessages(
            (channel, message) ->
                channel == Transport.Channel.COMMIT
                    && isDropped.test(Messages.parse(RpcMessage.parser(), message)));
  }

  private TransactionId loseOrder() {
    stopReplication();
    TransactionId id = commit(rep, tx -> addOrder(tx, "order"));
    loseMajorityAndOverride();
    return id;
  }

  private void addOrder(TransactionBuilder tx, String name) {
    tx.add(nails, "available", -5);
    tx.insert(orders, name, Map.of(), Placement.INHERIT);
    tx.add(screws, "available", -5);
  }

  private void assertAvailable(int expectedCount) {
    assertThat(List.of("/nails", "/screws"))
        .extracting(path -> getNumber(path, "available"))
        .containsOnly(expectedCount);
  }
}
