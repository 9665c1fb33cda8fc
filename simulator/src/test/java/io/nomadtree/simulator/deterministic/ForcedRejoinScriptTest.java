package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.RuleSet;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.proto.CommitQuery;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.InspectionResponse;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.proto.StoredRules;
import io.nomadtree.server.proto.TokenEnding;
import io.nomadtree.server.replication.ReplicatedLog;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.simulation.MemoryStorageEngine;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.topology.ClusterMaps;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Overrides that follow the loss of recent commits. */
final class ForcedRejoinScriptTest extends ForcedRejoinTestBase {
  @Test
  void appliesNoResendThatAnotherShardHasKept() {
    NodeId stock = insertNamed(1, "stock");
    share(tx -> tx.set(stock, "available", 5000));
    SimulatedDevice seller = addSeller();
    stopReplication();
    // More than one page of the other shard's records.
    List<TransactionId> orders =
        Stream.generate(
                () -> seller.getDevice().transact(tx -> tx.add(stock, "available", -1)).id())
            .limit(1500)
            .toList();
    sync(seller);

    loseMajorityAndOverride();
    commit(seller, tx -> tx.add(stock, "available", -7));

    sync(rep);
    assertThat(getNumber("/stock", "available")).isEqualTo(5000 - 1500 - 7);
    assertThat(orders)
        .extracting(id -> seller.getDevice().findVerdict(id).getStatus())
        .containsOnly(VerdictStatus.COMMITTED);
  }

  @Test
  void removesLostCommitsFromReplicasUntilTheirAuthorResendsThem() {
    NodeId prices = insertNamed(LOST_SHARD_ID, "prices");
    SimulatedDevice seller = addSeller();
    stopReplication();
    TransactionId id =
        commit(seller, tx -> tx.insert(prices, "sku", Map.of("price", 5), Placement.INHERIT));
    sync(rep);

    loseMajorityAndOverride();

    sync(rep);
    assertThat(findId("/prices/sku")).isNull();
    sync(seller);
    sync(rep);
    assertThat(seller.getDevice().findVerdict(id).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    assertThat(getNumber("/prices/sku", "price")).isEqualTo(5);
  }

  @Test
  void reusesTheNameOfALostChildAndDeletesItsParent() {
    NodeId territory = insertNamed(1, "territory");
    SimulatedDevice author = addDeviceOnShard(1);
    author.getDevice().subscribe("/");
    sync(author);
    stopReplication();
    List.of("first", "second").forEach(name -> insertNamed(author, LOST_SHARD_ID, territory, name));

    loseMajorityAndOverride();

    sync(rep);
    assertThat(findId("/territory/first")).isNull();
    commit(rep, tx -> tx.insert(territory, "first", Map.of("credit", 3), Placement.INHERIT));
    assertThat(getNumber("/territory/first", "credit")).isEqualTo(3);
    commit(rep, tx -> tx.delete(territory));
    assertThat(findId("/territory")).isNull();
  }

  @Test
  void keepsSubtreesWhoseNewEdgesWereLost() {
    NodeId account = insertNamed(1, "account");
    NodeId territory = insertNamed(LOST_SHARD_ID, "territory");
    NodeId renamed = insertNamed(office, 3, territory, "old");
    SimulatedDevice seller = addSeller();
    stopReplication();
    commit(
        seller,
        tx -> {
          tx.move(account, territory);
          tx.rename(renamed, "new");
        });

    loseMajorityAndOverride();

    sync(rep);
    assertThat(findId("/territory/account")).isEqualTo(account);
    assertThat(findId("/territory/new")).isEqualTo(renamed);
    commit(rep, tx -> tx.insert(territory, "old", Map.of(), Placement.INHERIT));
  }

  @Test
  void keepsAnInsertedSubtreeWhoseEdgeWasLost() {
    NodeId territory = insertNamed(LOST_SHARD_ID, "territory");
    SimulatedDevice seller = addSeller(3);
    stopReplication();
    NodeId account = insertNamed(seller, 1, territory, "account");
    commit(seller, tx -> tx.insert(account, "order", Map.of(), Placement.INHERIT));

    loseMajorityAndOverride();

    assertThat(listNames(territory)).containsExactly("account", "order", "territory");
  }

  /** Shard 2 loses any one or two of the old edge, the header and the new edge. */
  @ParameterizedTest
  @CsvSource({"2, 1, 1", "1, 2, 1", "1, 1, 2", "2, 2, 1", "2, 1, 2", "1, 2, 2"})
  void completesMovesThatHaveLostAPart(int westShardId, int accountShardId, int eastShardId) {
    NodeId source = insertNamed(westShardId, "source");
    NodeId destination = insertNamed(eastShardId, "destination");
    NodeId account = insertNamed(office, accountShardId, source, "account");
    NodeId namesake = insertNamed(office, accountShardId, destination, "account");
    commit(office, tx -> tx.insert(account, "order", Map.of(), Placement.INHERIT));
    SimulatedDevice seller = addSeller(3);
    stopReplication();
    commit(
        seller,
        tx -> {
          tx.rename(namesake, "other");
          tx.move(account, destination);
          tx.move(namesake, source);
        });

    loseMajorityAndOverride();

    assertThat(listNames(source)).containsExactly("other", "source");
    assertThat(listNames(destination)).containsExactly("account", "destination", "order");
    sync(rep);
    assertThat(findId("/destination/account")).isEqualTo(account);
    commit(rep, tx -> tx.delete(source));
    commit(rep, tx -> tx.move(account, NodeId.ROOT));
    assertThat(listNames(destination)).containsExactly("destination");
    assertThat(findId("/account/order")).isNotNull();
  }

  /** The shards 2 and 3 lose the header and one edge, and shard 1 keeps the other edge. */
  @ParameterizedTest
  @CsvSource({"1, 2, 3", "1, 3, 2", "2, 3, 1", "3, 2, 1"})
  void completesMovesOfWhichTwoShardsHaveLostAPart(
      int westShardId, int accountShardId, int eastShardId) {
    NodeId source = insertNamed(westShardId, "source");
    NodeId destination = insertNamed(eastShardId, "destination");
    NodeId account = insertNamed(office, accountShardId, source, "account");
    SimulatedDevice seller = addSeller(1);
    simulation.runFor(1000);
    cluster.setRaftFilter((targetNodeId, message) -> targetNodeId != 1 || message.getGroupId() < 2);
    commit(seller, tx -> tx.move(account, destination));

    loseMajority();
    for (int shardId = 0; shardId <= 3; shardId++) {
      cluster.forceRejoin(2, shardId);
      simulation.runFor(10_000);
    }
    fleet.getDevices().forEach(device -> device.getMonitor().allowRestore());

    assertThat(listNames(source)).containsExactly("source");
    assertThat(listNames(destination)).containsExactly("account", "destination");
    commit(rep, tx -> tx.insert(source, "account", Map.of(), Placement.INHERIT));
  }

  @Test
  void freesTheNameOfADeletedNodeWhoseEdgeHasSurvived() {
    NodeId territory = insertNamed(LOST_SHARD_ID, "territory");
    NodeId account = insertNamed(office, 1, territory, "account");
    SimulatedDevice seller = addSeller(3);
    stopReplication();
    commit(seller, tx -> tx.delete(account));

    loseMajorityAndOverride();

    sync(rep);
    commit(rep, tx -> tx.insert(territory, "account", Map.of(), Placement.INHERIT));
    assertThat(listNames(territory)).containsExactly("account", "territory");
  }

  @Test
  void keepsASubtreeWhoseParentIsLostAndResent() {
    SimulatedDevice author = addSeller();
    NodeId region = insertNamed(LOST_SHARD_ID, "region");
    sync(author);
    stopReplication();
    NodeId territory = insertNamed(author, LOST_SHARD_ID, region, "territory");
    insertNamed(addSeller(3), 1, territory, "account");

    loseMajorityAndOverride();

    sync(author);
    simulation.runFor(2000);
    assertThat(listNames(region)).contains("territory", "account");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsSubtreesWhoseLostParentIsResentAfterARestore(int restoreCount) {
    SimulatedDevice author = addSeller();
    NodeId region = insertNamed(LOST_SHARD_ID, "region");
    sync(author);
    stopReplication();
    NodeId territory = insertNamed(author, LOST_SHARD_ID, region, "territory");
    insertNamed(addSeller(3), 1, territory, "first");
    insertNamed(addSeller(3), 1, territory, "second");
    loseMajorityAndOverride();
    sync(rep);
    for (int index = 0; index < restoreCount; index++) {
      restoreBackup(createBackup());
    }

    sync(author);
    simulation.runFor(2000);

    assertThat(listNames(region)).containsExactly("first", "region", "second", "territory");
  }

  /** The leader that finds the orphans has been replaced by the time that their parents return. */
  @Test
  void reattachesSubtreesAfterARestartUnlessTheirNameIsTaken() {
    NodeId region = insertNamed(LOST_SHARD_ID, "region");
    SimulatedDevice author = addSeller();
    stopReplication();
    commit(author, tx -> tx.ensure(region, "accounts"));
    NodeId accounts = NodeId.ofEnsured(region, "accounts");
    SimulatedDevice seller = addSeller(3);
    NodeId account = insertNamed(seller, 1, accounts, "account");
    commit(seller, tx -> tx.insert(account, "order", Map.of("count", 3), Placement.INHERIT));
    insertNamed(seller, 1, accounts, "taken");
    loseMajorityAndOverride();
    sync(rep);
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);

    commit(author, tx -> tx.insert(accounts, "taken", Map.of(), Placement.INHERIT));
    sync(rep);
    simulation.runFor(3000);

    assertThat(listNames(accounts)).containsExactly("account", "accounts", "order", "taken");
    sync(rep);
    assertThat(getNumber("/region/accounts/account/order", "count")).isEqualTo(3);
    assertThat(listTransactions(/* isUnresolvedOnly= */ true))
        .filteredOn(record -> record.getAuthor().equals("force-rejoin"))
        .extracting(record -> record.getVerdict().getGuardFailure())
        .containsExactly(GuardFailure.NAME_TAKEN);
  }

  @Test
  void listsANodeOnceIfItsInsertIsResentAndItsNewEdgeHasSurvived() {
    NodeId source = insertNamed(LOST_SHARD_ID, "source");
    NodeId destination = insertNamed(1, "destination");
    SimulatedDevice author = addSeller();
    stopReplication();
    NodeId account = insertNamed(author, LOST_SHARD_ID, source, "account");
    commit(addSeller(3), tx -> tx.move(account, destination));

    loseMajorityAndOverride();

    sync(rep);
    sync(author);
    assertThat(listNames(source)).containsExactly("account", "source");
    assertThat(listNames(destination)).containsExactly("destination");
    sync(rep);
    assertThat(findId("/source/account")).isEqualTo(account);
    commit(author, tx -> tx.move(account, destination));
    sync(rep);
    assertThat(findId("/destination/account")).isEqualTo(account);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void keepsASubtreeWhoseParentNeverReturns() {
    NodeId region = insertNamed(LOST_SHARD_ID, "region");
    SimulatedDevice author = addSeller();
    stopReplication();
    NodeId territory = insertNamed(author, LOST_SHARD_ID, region, "territory");
    insertNamed(addSeller(3), 1, territory, "account");

    loseMajorityAndOverride();

    assertThat(listNames(region)).contains("account");
  }

  /** Returns the sorted names in a snapshot read of the subtree, which follows the edges. */
  private List<String> listNames(NodeId top) {
    ReadRequest request = ReadRequest.newBuilder().setNode(top.toBytes()).build();
    return cluster.call((node, operator) -> node.read(operator, request)).getNodesList().stream()
        .map(Node::getName)
        .sorted()
        .toList();
  }

  @Test
  void appliesATransactionOnAllShardsOrOnNone() {
    assertOrderIsAtomic(LOST_SHARD_ID);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void appliesATransactionOfASurvivingHomeOnAllShardsOrOnNone() {
    assertOrderIsAtomic(3);
  }

  private void assertOrderIsAtomic(int homeShardId) {
    NodeId stock = insertNamed(1, "stock");
    NodeId orders = insertNamed(LOST_SHARD_ID, "orders");
    share(tx -> tx.set(stock, "available", 100));
    SimulatedDevice seller = addSeller(homeShardId);
    stopReplication();
    commit(
        seller,
        tx -> {
          tx.insert(orders, "order", Map.of(), Placement.INHERIT);
          tx.add(stock, "available", -5);
        });

    loseMajorityAndOverride();

    sync(seller);
    sync(rep);
    assertThat(getNumber("/stock", "available"))
        .isEqualTo(findId("/orders/order") == null ? 100 : 95);
  }

  @Test
  void reportsTheCommitsOfASurvivingHomeThatHaveLostAPart() {
    NodeId stock = insertNamed(1, "stock");
    NodeId orders = insertNamed(LOST_SHARD_ID, "orders");
    share(tx -> tx.set(stock, "available", 5000));
    SimulatedDevice seller = addSeller(3);
    Consumer<TransactionBuilder> order =
        tx -> {
          tx.insert(orders, "", Map.of(), Placement.INHERIT);
          tx.add(stock, "available", -1);
        };
    TransactionId completeId = commit(seller, order);
    stopReplication();
    // More than one page of the home's commits.
    List<TransactionId> lostIds =
        Stream.generate(() -> seller.getDevice().transact(order).id()).limit(600).toList();
    TransactionId unaffectedId = commit(seller, tx -> tx.add(stock, "available", -7));

    loseMajorityAndOverride();

    sync(seller);
    sync(rep);
    assertThat(lostIds)
        .extracting(id -> seller.getDevice().findVerdict(id).getError().getCode())
        .containsOnly(ErrorCode.PARTLY_LOST);
    assertThat(List.of(completeId, unaffectedId))
        .extracting(id -> seller.getDevice().findVerdict(id).getStatus())
        .containsOnly(VerdictStatus.COMMITTED);
    assertThat(getNumber("/stock", "available")).isEqualTo(5000 - 601 - 7);
    assertThat(listTransactions(/* isUnresolvedOnly= */ true))
        .allMatch(entry -> entry.getTransaction().getOperationsCount() == 2)
        .extracting(entry -> entry.getTransaction().getId())
        .containsExactlyInAnyOrderElementsOf(lostIds);
    assertThat(listTransactions(/* isUnresolvedOnly= */ false))
        .filteredOn(record -> lostIds.contains(record.getTransaction().getId()))
        .extracting(record -> record.getVerdict().getStatus())
        .containsOnly(VerdictStatus.INVALID);

    restoreBackup(createBackup());
    assertThat(listTransactions(/* isUnresolvedOnly= */ false))
        .filteredOn(record -> lostIds.contains(record.getTransaction().getId()))
        .hasSameSizeAs(lostIds);
  }

  @Test
  void reportsARetryThatHasLostAPart() {
    NodeId stock = insertNamed(1, "stock");
    NodeId orders = insertNamed(LOST_SHARD_ID, "orders");
    rep = addSeller(3);
    commit(office, tx -> tx.insert(orders, "order", Map.of(), Placement.INHERIT));
    TransactionId firstId =
        queue(
            tx -> {
              tx.insert(orders, "order", Map.of(), Placement.INHERIT);
              tx.add(stock, "sold", 1);
            });
    sync(rep);
    share(tx -> tx.delete(findId("/orders/order")));
    stopReplication();
    TransactionId retryId = queueRetry(createRetry(firstId));
    assertCommitted(retryId);

    loseMajorityAndOverride();

    assertInvalid(retryId, ErrorCode.PARTLY_LOST);
    assertThat(listTransactions(/* isUnresolvedOnly= */ true))
        .extracting(entry -> entry.getTransaction().getId())
        .containsExactly(retryId);
  }

  /** With {@code losesRefusal}, the home has lost the first attempt's verdict too. */
  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "3, false"})
  void keepsWorkResolvedIfItsRetryHasKeptEffects(int retryHomeShardId, boolean losesRefusal) {
    NodeId stock = insertNamed(1, "stock");
    share(tx -> tx.set(stock, "available", 100));
    rep = addSeller();
    SimulatedDevice clerk = addSeller(retryHomeShardId);
    TransactionId firstId = queueRefused(tx -> tx.add(stock, "available", -5));
    if (losesRefusal) {
      stopReplication();
    }
    sync(rep);
    stopReplication();
    Consumer<TransactionBuilder> repair =
        tx -> {
          tx.append(Resolutions.createResolve(firstId, false));
          tx.add(stock, "available", -5);
        };
    commit(clerk, repair);

    loseMajorityAndOverride();

    assertThat(listTransactions(/* isUnresolvedOnly= */ true))
        .extracting(entry -> entry.getTransaction().getId())
        .doesNotContain(firstId);
    sync(rep);
    assertThat(rep.getDevice().getRefusals()).isEmpty();
    sync(clerk);
    clerk.getDevice().transact(repair);
    sync(clerk);
    assertThat(listTransactions(/* isUnresolvedOnly= */ true))
        .extracting(entry -> entry.getTransaction().getId())
        .doesNotContain(firstId);
    sync(rep);
    assertThat(getNumber("/stock", "available")).isEqualTo(95);
  }

  /** A copy of the redirects in each partition would exceed the limit of a log entry. */
  @Test
  void commitsARetryWithManyRedirectsAndPartitionsAndKeepsItsRedirects() {
    int childCount = 1100;
    NodeId deleted = insertNamed(1, "deleted");
    NodeId target = insertNamed(1, "target");
    rep = addSeller();
    commit(office, tx -> tx.delete(deleted));
    TransactionId firstId =
        queue(
            tx -> {
              for (int index = 0; index < childCount; index++) {
                tx.insert(tx.ensure(deleted, "child" + index), "account", Map.of(), Placement.NEAR);
              }
            });
    sync(rep);
    stopReplication();
    assertCommitted(queueRetry(createRetry(firstId).redirect(deleted, target)));
    List<Redirect> expected = listResolutionRedirects(firstId);

    loseMajorityAndOverride();

    assertThat(listResolutionRedirects(firstId)).hasSizeGreaterThan(childCount).isEqualTo(expected);
  }

  @Test
  void keepsTheRedirectsOfARetryThatSurvivesOnlyOnTheMiddleShardOfTwoSplits() {
    NodeId deleted = insertNamed(1, "deleted");
    NodeId target = insertNamed(LOST_SHARD_ID, "target");
    NodeId stock = insertNamed(LOST_SHARD_ID, "stock");
    NodeId ledger = insertNamed(LOST_SHARD_ID, "ledger");
    rep = addSeller();
    commit(office, tx -> tx.delete(deleted));
    TransactionId firstId =
        queue(tx -> List.of(deleted, stock, ledger).forEach(node -> tx.add(node, "count", 1)));
    sync(rep);
    stopReplication();
    assertCommitted(queueRetry(createRetry(firstId).redirect(deleted, target)));
    List<Redirect> expected = listResolutionRedirects(firstId);
    splitWithoutReplication(ledger);
    splitShard(LOST_SHARD_ID, stock.placementKey());
    simulation.runFor(20_000);

    loseMajorityAndOverride();
    List.of(1, 2, 3).forEach(cluster::forceRejoin);
    simulation.runFor(20_000);

    assertThat(listResolutionRedirects(firstId)).isNotEmpty().isEqualTo(expected);
  }

  /** Node 1 gets no entries of the new shard, which begins at {@code firstNode}, either. */
  private void splitWithoutReplication(NodeId firstNode) {
    List<Integer> lostShardIds = List.of(LOST_SHARD_ID, cluster.getMap().getShardsCount());
    cluster.setRaftFilter(
        (targetNodeId, message) ->
            targetNodeId != 1 || !lostShardIds.contains(message.getGroupId()));
    splitShard(LOST_SHARD_ID, firstNode.placementKey());
  }

  private List<Redirect> listResolutionRedirects(TransactionId id) {
    return listTransactions(/* isUnresolvedOnly= */ false).stream()
        .filter(record -> record.getTransaction().getId().equals(id))
        .flatMap(record -> record.getResolution().getRedirectsList().stream())
        .toList();
  }

  /** After splits, the commit survives only on the last new shard, which has the stock. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void appliesNoWorkTwiceThatOneTransactionHadResolvedWithOtherWork(int splitCount) {
    repeatLastRepairAfterOverride(splitCount, /* resolutionCount= */ 2);

    assertThat(getNumber("/stock", "available")).isEqualTo(100 - 5 - 7);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void appliesNoWorkTwiceThatOneTransactionHadResolvedWithSixteenOthers(int splitCount) {
    repeatLastRepairAfterOverride(splitCount, /* resolutionCount= */ 17);

    assertThat(getNumber("/stock", "available")).isEqualTo(100 - 5 - 7);
  }

  private void repeatLastRepairAfterOverride(int splitCount, int resolutionCount) {
    rep = addSeller();
    SimulatedDevice clerk = addSeller();
    NodeId audit = insertNamed(LOST_SHARD_ID, "audit");
    NodeId stock = insertNamed(splitCount > 0 ? LOST_SHARD_ID : 1, "stock");
    NodeId ledger = insertNamed(LOST_SHARD_ID, "ledger");
    share(tx -> tx.set(stock, "available", 100));
    sync(clerk);
    List<TransactionId> earlierIds = new ArrayList<>();
    for (int index = 1; index < resolutionCount; index++) {
      earlierIds.add(queueRefused(tx -> tx.add(stock, "available", -5)));
      sync(rep);
      commit(office, tx -> tx.set(west, "owner", "nobody"));
      sync(rep);
    }
    TransactionId secondId = queueRefused(tx -> tx.add(stock, "available", -7));
    sync(rep);
    stopReplication();
    Consumer<TransactionBuilder> repairSecond =
        tx -> {
          tx.append(Resolutions.createResolve(secondId, false));
          tx.add(stock, "available", -7);
        };
    commit(
        clerk,
        tx -> {
          earlierIds.forEach(id -> tx.append(Resolutions.createResolve(id, false)));
          tx.set(audit, "isRepaired", true);
          tx.add(stock, "available", -5);
          repairSecond.accept(tx);
          if (splitCount > 1) {
            tx.set(ledger, "isRepaired", true);
          }
        });
    if (splitCount > 1) {
      splitWithoutReplication(ledger);
    }
    if (splitCount > 0) {
      splitShard(LOST_SHARD_ID, stock.placementKey());
      simulation.runFor(20_000);
    }

    loseMajorityAndOverride();
    if (splitCount > 1) {
      List.of(1, 2, 3).forEach(cluster::forceRejoin);
      simulation.runFor(20_000);
    }

    SimulatedDevice otherClerk = addSeller(3);
    otherClerk.getDevice().transact(repairSecond);
    sync(otherClerk);
    sync(rep);
  }

  @Test
  void retriesACommitOfASurvivingHomeThatHasLostAllEffects() {
    NodeId stock = insertNamed(LOST_SHARD_ID, "stock");
    share(tx -> tx.set(stock, "available", 100));
    SimulatedDevice seller = addSeller(3);
    stopReplication();
    commit(seller, tx -> tx.add(stock, "available", -5));

    loseMajorityAndOverride();

    sync(seller);
    sync(seller);
    sync(rep);
    assertThat(getNumber("/stock", "available")).isEqualTo(95);
    assertThat(listTransactions(/* isUnresolvedOnly= */ true)).isEmpty();
  }

  /** The first leader's query for the commits is answered only after its successor has served. */
  @Test
  void keepsTheCommitsThatADeposedLeaderOfTheRecoveryLacks() {
    NodeId stock = insertNamed(LOST_SHARD_ID, "stock");
    share(tx -> tx.set(stock, "available", 100));
    SimulatedDevice seller = addSeller(3);
    stopReplication();
    loseMajority();
    // The leaders of the other shards move to their nodes, so that the query needs the network.
    List.of(ClusterMaps.METADATA_GROUP_ID, 1, 3)
        .forEach(shardId -> cluster.forceRejoin(2, shardId));
    simulation.runFor(20_000);
    Set<Long> callIds = new HashSet<>();
    simulation
        .getNetwork()
        .dropMessages(
            (channel, message) -> {
              RpcMessage call = findCommitQuery(channel, message);
              if (call != null) {
                callIds.add(call.getCallId());
              }
              return call != null;
            });
    cluster.forceRejoin(2, LOST_SHARD_ID);
    simulation.runFor(3000);
    fleet.getDevices().forEach(device -> device.getMonitor().allowRestore());
    assertThat(callIds).hasSize(1);

    int leaderNodeId = findLeaderNodeId(LOST_SHARD_ID);
    cluster.setRaftFilter(
        (targetNodeId, message) ->
            targetNodeId != leaderNodeId || message.getGroupId() != LOST_SHARD_ID);
    simulation
        .getNetwork()
        .dropMessages(
            (channel, message) -> {
              RpcMessage call = findCommitQuery(channel, message);
              return call != null && callIds.contains(call.getCallId());
            });
    simulation.runFor(6000);
    commit(seller, tx -> tx.add(stock, "available", -5));
    simulation.getNetwork().dropMessages((_, _) -> false);

    simulation.runFor(30_000);
    cluster.setRaftFilter((_, _) -> true);

    assertThat(listTransactions(/* isUnresolvedOnly= */ true)).isEmpty();
    sync(seller);
    sync(rep);
    assertThat(getNumber("/stock", "available")).isEqualTo(95);
  }

  private int findLeaderNodeId(int shardId) {
    return cluster.getReplicas().stream()
        .filter(replica -> replica.getShardId() == shardId)
        .findFirst()
        .orElseThrow()
        .getLeaderNodeId();
  }

  /** Returns null unless {@code message} is a query of the middle shard for its commits. */
  private static RpcMessage findCommitQuery(Transport.Channel channel, ByteString message) {
    if (channel != Transport.Channel.COMMIT) {
      return null;
    }
    RpcMessage call = Messages.parse(RpcMessage.parser(), message);
    CommitQuery query = call.getRequest().getLoss().getCommitQuery();
    return query.getFirstKey() != 0 && query.getLastKey() != -1 ? call : null;
  }

  @Test
  void servesAfterAnOverrideThatLostASplit() {
    simulation.runFor(1000);
    List<Integer> lostShardIds = List.of(LOST_SHARD_ID, cluster.getMap().getShardsCount());
    cluster.setRaftFilter(
        (targetNodeId, message) ->
            targetNodeId != 1 || !lostShardIds.contains(message.getGroupId()));
    cluster.change(
        ClusterChange.newBuilder()
            .setSplitShard(
                SplitShardRequest.newBuilder()
                    .setShardId(LOST_SHARD_ID)
                    .setSplitKey(createKey(LOST_SHARD_ID))));

    loseMajorityAndOverride();
    List.of(1, 3).forEach(cluster::forceRejoin);
    simulation.runFor(20_000);

    isStuck =
        cluster.getReplicas().stream().anyMatch(replica -> !replica.getWaitingFor().isEmpty());
    assertThat(isStuck).as(() -> cluster.getReplicas().toString()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void keepsTheDataOfAnOverrideThatLostAChainOfSplits(
      boolean hasEarlierSplit, boolean isNewShardFirst) {
    NodeId lower = insertNamed(LOST_SHARD_ID, "lower");
    long splitKey = createKey(LOST_SHARD_ID);
    NodeId middle = insertNamed(LOST_SHARD_ID, "middle");
    long secondSplitKey = createKey(LOST_SHARD_ID);
    NodeId upper = insertNamed(LOST_SHARD_ID, "upper");
    List<NodeId> nodes = List.of(lower, middle, upper);
    share(tx -> nodes.forEach(node -> tx.set(node, "count", 10)));
    if (hasEarlierSplit) {
      splitShard(LOST_SHARD_ID, createKey(LOST_SHARD_ID));
    }
    SimulatedDevice seller = addSeller(3);
    simulation.runFor(1000);
    int newShardId = cluster.getMap().getShardsCount();
    cluster.setRaftFilter(
        (targetNodeId, message) ->
            targetNodeId != 1
                || (message.getGroupId() != LOST_SHARD_ID && message.getGroupId() < newShardId));
    splitShard(LOST_SHARD_ID, splitKey);
    splitShard(newShardId, secondSplitKey);
    commit(seller, tx -> tx.add(upper, "count", 100));

    loseMajority();
    if (isNewShardFirst) {
      List.of(1, 2, 3).forEach(nodeId -> cluster.forceRejoin(nodeId, newShardId));
    }
    List.of(1, 2, 3).forEach(cluster::forceRejoin);
    simulation.runFor(20_000);
    fleet.getDevices().forEach(device -> device.getMonitor().allowRestore());

    isStuck =
        cluster.getReplicas().stream().anyMatch(replica -> !replica.getWaitingFor().isEmpty());
    assertThat(isStuck).as(() -> cluster.getReplicas().toString()).isFalse();
    sync(seller);
    commit(seller, tx -> nodes.forEach(node -> tx.add(node, "count", 1)));
    splitShard(newShardId + 1, upper.placementKey());
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);
    rep = addSeller(1);
    assertThat(List.of("/lower", "/middle", "/upper"))
        .extracting(path -> getNumber(path, "count"))
        .containsExactly(11, 11, 111);
  }

  /** Only the new shard completes its move to the added nodes, so node 1 keeps all others. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void servesAfterAnOverrideThatLostASplitWhoseShardsShareNoNode() {
    int oldShardId = 3;
    int newShardId = cluster.getMap().getShardsCount();
    simulation.runFor(1000);
    cluster.setRaftFilter(
        (targetNodeId, message) ->
            targetNodeId == 1
                ? message.getGroupId() != oldShardId
                : targetNodeId <= 3 || message.getGroupId() == newShardId);
    List.of(oldShardId, 1, 2).forEach(shardId -> splitShard(shardId, createKey(shardId)));
    for (int nodeId = 4; nodeId <= 9; nodeId++) {
      cluster.change(SimulatedCluster.createAddition(nodeId));
    }
    for (int nodeId = 4; nodeId <= 9; nodeId++) {
      cluster.addMachine();
    }
    simulation.runUntil(
        "the move of the new shard",
        120_000,
        () -> listHosts(newShardId).stream().noneMatch(listHosts(oldShardId)::contains));

    for (int nodeId : listHosts(newShardId)) {
      simulation.getNode(nodeId).replaceDisk(new MemoryStorageEngine());
    }
    simulation.getNodes().forEach(SimulatedNode::start);
    loseMajority();
    for (int round = 0; round < 3; round++) {
      simulation.getNodes().forEach(node -> cluster.forceRejoin(node.getNodeId()));
      simulation.runFor(20_000);
    }
    fleet.getDevices().forEach(device -> device.getMonitor().allowRestore());

    isStuck =
        cluster.getReplicas().stream().anyMatch(replica -> !replica.getWaitingFor().isEmpty());
    assertThat(isStuck).as(() -> cluster.getReplicas().toString()).isFalse();
  }

  private List<Integer> listHosts(int shardId) {
    return cluster.getMap().getShards(shardId).getHostNodeIdsList();
  }

  @Test
  void servesAfterAnOverrideThatCommitsASplit() {
    long splitKey = createKey(LOST_SHARD_ID);
    NodeId upper = insertNamed(LOST_SHARD_ID, "upper");
    share(tx -> tx.set(upper, "count", 10));
    int newShardId = cluster.getMap().getShardsCount();
    // Node 1 logs the fork entry, but does not learn that it has committed.
    AtomicBoolean hasForkEntry = new AtomicBoolean();
    cluster.setRaftFilter(
        (targetNodeId, message) -> {
          if (targetNodeId != 1 || message.getGroupId() != LOST_SHARD_ID) {
            return targetNodeId == 1
                ? message.getGroupId() != newShardId
                : targetNodeId == 2 || message.getGroupId() != LOST_SHARD_ID || hasForkEntry.get();
          }
          return hasForkEntry.compareAndSet(
              false,
              message.getAppend().getEntriesList().stream()
                  .anyMatch(entry -> entry.getForkGroupId() != 0));
        });
    splitShard(LOST_SHARD_ID, splitKey);

    loseMajority();
    List.of(1, 2, 3).forEach(cluster::forceRejoin);
    simulation.runFor(20_000);
    fleet.getDevices().forEach(device -> device.getMonitor().allowRestore());

    isStuck =
        cluster.getReplicas().stream().anyMatch(replica -> !replica.getWaitingFor().isEmpty());
    assertThat(isStuck).as(() -> cluster.getReplicas().toString()).isFalse();
    assertThat(hasForkEntry).isTrue();
    rep = addSeller(1);
    assertThat(getNumber("/upper", "count")).isEqualTo(10);
  }

  @Test
  void adoptsTheRevocationsTokenEndingsAndRulesOfTheOtherShards() {
    updateDevice("reinstated", UpdateDeviceRequest.Action.REVOKE);
    stopReplication();
    updateDevice("reinstated", UpdateDeviceRequest.Action.REINSTATE);
    updateDevice("revoked", UpdateDeviceRequest.Action.REVOKE);
    TokenEnding ending =
        TokenEnding.newBuilder().setSubject("ended").setIssuedBeforeMillis(1).build();
    inspectAll(InspectionRequest.newBuilder().setEndTokens(ending));
    inspectAll(
        InspectionRequest.newBuilder()
            .setInstallRules(
                StoredRules.newBuilder().setRules(RuleSet.newBuilder().setVersion(7))));

    loseMajorityAndOverride();

    assertThat(inspectAll(InspectionRequest.newBuilder().setTokenEndings(0)))
        .extracting(InspectionResponse::getTokenEndings)
        .allSatisfy(
            list -> {
              // All shards were overridden, so none can prove the reinstatement to be later.
              assertThat(list.getRevokedSubjectsList())
                  .containsExactlyInAnyOrder("reinstated", "revoked");
              assertThat(list.getEndingsList()).containsExactly(ending);
            });
    assertThat(inspectAll(InspectionRequest.newBuilder().setRules(true)))
        .extracting(response -> response.getRules().getRules().getVersion())
        .containsOnly(7);
  }

  @Test
  void commitsAPendingOrderOfAnAccountThatWasReassigned() {
    NodeId territory = insertNamed(1, "territory");
    NodeId account = insertNamed(office, 1, territory, "account");
    MemoryStore store = new MemoryStore();
    store.writeEntries(DeviceState.newBuilder().setHomeKey(createKey(1)).build(), List.of());
    rep =
        fleet.addDevice(
            new Principal("seller", false, List.of(), List.of("/territory"), List.of()), store);
    rep.getDevice().subscribe("/");
    sync(rep);
    TransactionId order = queue(tx -> tx.insert(account, "4711", Map.of()));
    commit(office, tx -> tx.move(account, east));

    loseMajorityAndOverride();

    assertCommitted(order);
  }

  /** A second override, whose survivor has missed the first, continues in a lower term. */
  @Test
  void releasesTheLocksOfAnAttemptFromALostTerm() {
    NodeId stock = insertNamed(1, "stock");
    SimulatedDevice seller = addSeller();
    ShardRequest.Builder prepare =
        cluster
            .getTraffic()
            .record(() -> commit(seller, tx -> tx.set(stock, "available", 1)))
            .stream()
            .map(TrafficRecorder.Message::rpc)
            .filter(rpc -> rpc.getShardId() == 1 && rpc.getRequest().hasPrepare())
            .findFirst()
            .orElseThrow()
            .getRequest()
            .toBuilder();
    prepare.getPrepareBuilder().getAttemptBuilder().setTerm(ReplicatedLog.TERMS_PER_OVERRIDE + 5);
    cluster.call(
        (node, _) -> node.getReadServices().router().callOwner(stock.placementKey(), prepare));

    simulation.runFor(5000);

    isStuck =
        cluster.getReplicas().stream().anyMatch(replica -> replica.getPreparedAttemptCount() > 0);
    assertThat(isStuck).isFalse();
    commit(seller, tx -> tx.set(stock, "available", 2));
  }

  @Test
  void tellsARunningNodeOfTheNewEpoch() {
    int epoch = readEpoch();
    loseMajorityAndOverride();
    assertThat(readEpoch()).isNotEqualTo(epoch);
  }

  private int readEpoch() {
    return cluster.call((node, _) -> node.getReadServices().clock().getEpochs()).getCurrent();
  }

  private List<InspectionResponse> inspectAll(InspectionRequest.Builder request) {
    ShardRequest.Builder wrapped = ShardRequest.newBuilder().setInspection(request);
    return cluster.call((node, _) -> node.getReadServices().router().callAll(wrapped)).stream()
        .map(ShardResponse::getInspection)
        .toList();
  }

  private void updateDevice(String subject, UpdateDeviceRequest.Action action) {
    UpdateDeviceRequest request =
        UpdateDeviceRequest.newBuilder().setSubject(subject).setAction(action).build();
    cluster.call((node, operator) -> node.updateDevice(operator, request));
  }

  private void splitShard(int shardId, long splitKey) {
    cluster.change(
        ClusterChange.newBuilder()
            .setSplitShard(
                SplitShardRequest.newBuilder().setShardId(shardId).setSplitKey(splitKey)));
    simulation.runUntil(
        "the end of the split",
        60_000,
        () -> ClusterMaps.listSplittingShardIds(cluster.getMap()).isEmpty());
  }
}
