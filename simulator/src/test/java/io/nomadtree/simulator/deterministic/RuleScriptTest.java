package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Device;
import io.nomadtree.client.NodeReference;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.simulation.FaultInjector;
import io.nomadtree.server.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules under concurrency, faults, splits and restores. */
class RuleScriptTest extends ScriptedTestBase {
  private static final String COPY_RULE =
      "{'path':'/west/acme/*','fields':{'price':{'copyOf':{'reference':'product','path':'/prices/*'}}}}";

  private int version;

  @Test
  void sealHoldsForWorkThatWasSavedBeforeItsFieldWasSet() {
    setRules("{'path':'/*/*','roles':'rep','sealed':{'field':'status','values':['shipped']}}");
    rep = addDevice(Principal.createAdministrator("sealed-rep").withRoles(List.of("rep")));
    TransactionId edit = queue(tx -> tx.set(contact, "phone", "2"));
    commit(office, tx -> tx.set(acme, "status", "shipped"));

    assertViolation(edit);
  }

  @Test
  void sealHoldsForWorkThatWasSavedBeforeItsNodeWasArchived() {
    setRules("{'path':'/east','roles':'rep','sealed':true}");
    rep = addDevice(Principal.createAdministrator("sealed-rep").withRoles(List.of("rep")));
    TransactionId edit = queue(tx -> tx.set(acme, "phone", "2"));
    commit(office, tx -> tx.move(acme, east));

    assertViolation(edit);
  }

  @Test
  void settingTheRulesAgainCoversOtherPartitionsOfAMovedSubtree() {
    String rule = "{'path':'/east','roles':'rep','sealed':true}";
    setRules(rule);
    rep = addDevice(Principal.createAdministrator("sealed-rep").withRoles(List.of("rep")));
    commit(rep, tx -> tx.set(contact, "phone", "1"));
    TransactionId edit = queue(tx -> tx.set(contact, "phone", "2"));
    commit(office, tx -> tx.move(west, east));
    setRules(rule);

    assertViolation(edit);
  }

  @Test
  void moveOfAnAncestorPutsNoNodeAtASealedPath() {
    rep = addDevice(new Principal("writer", false, List.of(), List.of("/"), List.of()));
    TransactionId move = queue(tx -> tx.move(acme, east));
    setRules("{'path':'/east/*/contact','exceptRoles':'office','sealed':true}");

    assertViolation(move);
  }

  @Test
  void forwardedWorkIsJudgedWhereItLands() {
    setRules("{'path':'/east','roles':'rep','sealed':true}");
    rep = addDevice(Principal.createAdministrator("sealed-rep").withRoles(List.of("rep")));
    TransactionId order = queue(tx -> tx.insert(acme, "order", Map.of()));
    commit(office, tx -> tx.merge(acme, bolt));

    assertViolation(order);
  }

  @Test
  void concurrentUnboundedAdditionsStopAtTheBound() {
    setRules("{'path':'/*/*','fields':{'stock':{'min':0}}}");
    List<SimulatedDevice> reps =
        IntStream.range(0, 8).mapToObj(i -> addDeviceOnShard(1 + i % 3)).toList();
    for (SimulatedDevice device : reps) {
      device.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED);
      device.getDevice().transact(tx -> tx.add(acme, "stock", -3));
    }
    fleet.drain(reps);

    sync(rep);
    assertThat(getNumber("/west/acme", "stock")).isEqualTo(1);
  }

  @Test
  void recoveredEditsCommitOnceTheirSealIsLiftedAgain() {
    setRules("{'path':'/*/*','roles':'rep','sealed':{'field':'status','values':['blocked']}}");
    commit(office, tx -> tx.set(acme, "status", "blocked"));
    BackupOperator.Backup backup = createBackup();
    commit(office, tx -> tx.set(acme, "status", "open"));
    rep = addDevice(Principal.createAdministrator("sealed-rep").withRoles(List.of("rep")));
    TransactionId acknowledged = commit(rep, tx -> tx.set(contact, "phone", "2"));
    TransactionId pending = queue(tx -> tx.set(contact, "phone", "3"));
    restoreBackup(backup);

    rep.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED);
    assertInvalid(acknowledged, ErrorCode.BASE_LOST);
    assertInvalid(pending, ErrorCode.BASE_LOST);
    syncInOrder(office, rep);
    assertThat(getNode("/west/acme/contact").getText("phone")).isEqualTo("3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'sealed':true", "'allow':{}", "'fields':{'stock':{'min':10}}"})
  void resendWaitsIfALaterMoveHasPutItsAccountUnderARule(String restriction) {
    setRules("{'path':'/east/**','roles':'rep'," + restriction + "}");
    rep = addDevice(Principal.createAdministrator("sealed-rep").withRoles(List.of("rep")));
    rep.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED);
    BackupOperator.Backup backup = createBackup();
    TransactionId order =
        commit(
            rep,
            tx -> {
              tx.insert(acme, "order", Map.of());
              tx.add(acme, "stock", -1);
            });
    commit(office, tx -> tx.move(acme, east));

    restoreAndSyncInOrder(backup, office, rep);

    assertWaits(order, GuardFailure.GUARD_FAILURE_UNSPECIFIED);
  }

  @Test
  void resentAdditionWaitsForTheRestockThatKeepsARulesBound() {
    setRules("{'path':'/*/*','fields':{'stock':{'min':0}}}");
    rep.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED);
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.add(acme, "stock", 10));
    TransactionId order = commit(rep, tx -> tx.add(acme, "stock", -15));

    restoreAndSyncInOrder(backup, rep);
    assertWaits(order, GuardFailure.GUARD_FAILURE_UNSPECIFIED);
    syncInOrder(office, rep);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(5);
  }

  @Test
  void rulesSurviveRestartsSplitsAndARestore() {
    setRules("{'path':'/*/*','fields':{'stock':{'min':0}}}");
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(5000);
    cluster.change(
        ClusterChange.newBuilder()
            .setSplitShard(
                SplitShardRequest.newBuilder()
                    .setShardId(3)
                    .setSplitKey(Long.divideUnsigned(-1, 3) * 2 + 1000)));
    cluster.awaitSettled();
    assertStockIsBoundedOnShard(3);

    restoreBackup(createBackup());
    assertStockIsBoundedOnShard(2);
  }

  /**
   * The reps carry no prices, so only the server can judge their copies. Each states the price at
   * its base, or one that the product has at another time.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void copiesAreJudgedAtTheirPinWhilePricesChangeAndNodesFail(long seed) {
    Random random = new Random(seed);
    List<NodeId> products = new ArrayList<>();
    commit(
        office,
        tx -> {
          NodeId prices = tx.insert(NodeId.ROOT, "prices", Map.of(), Placement.SPREAD);
          IntStream.range(0, 4)
              .forEach(i -> products.add(tx.insert(prices, "p" + i, Map.of("price", 0))));
        });
    setRules(COPY_RULE);
    List<SimulatedDevice> reps =
        IntStream.range(0, 3).mapToObj(i -> addDeviceOnShard(1 + i)).toList();
    reps.forEach(device -> device.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED));
    reps.forEach(device -> device.getDevice().subscribe("/west"));
    fleet.drain(reps);
    FaultInjector faults =
        new FaultInjector(
            simulation, EnumSet.allOf(FaultInjector.Fault.class), cluster::canLoseDisk);

    record Order(Device device, Transaction transaction, int product, int price) {}
    List<Order> orders = new ArrayList<>();
    List<List<TransactionId>> repricings =
        products.stream().<List<TransactionId>>map(_ -> new ArrayList<>()).toList();
    for (int step = 0; step < 400; step++) {
      int product = random.nextInt(products.size());
      SimulatedDevice device = reps.get(random.nextInt(reps.size()));
      switch (random.nextInt(8)) {
        case 0, 1, 2 -> {
          repricings
              .get(product)
              .add(
                  office
                      .getDevice()
                      .transact(tx -> tx.add(products.get(product), "price", 1))
                      .id());
          office.startSync(0);
        }
        case 3 -> {
          office.getDevice().transact(tx -> tx.insert(tx.resolve("/prices"), "", Map.of()));
          device.startSync(0.05);
        }
        case 4 -> device.startSync(0.05);
        default -> {
          int price =
              Math.max(
                  0,
                  countUpTo(repricings.get(product), device.getDevice().getWatermark())
                      + random.nextInt(-1, 2));
          Map<String, ?> fields =
              Map.of("price", price, "product", NodeReference.pinned(products.get(product)));
          orders.add(
              new Order(
                  device.getDevice(),
                  device.getDevice().transact(tx -> tx.insert(acme, "", fields)).transaction(),
                  product,
                  price));
        }
      }
      simulation.runFor(random.nextInt(60));
    }
    faults.stop();
    fleet.drainAll();

    Map<Boolean, List<Order>> ordersByCommit =
        orders.stream()
            .collect(
                Collectors.partitioningBy(
                    order ->
                        order.device.findVerdict(order.transaction.getId()).getStatus()
                            == VerdictStatus.COMMITTED));
    Predicate<Order> hasPinnedPrice =
        order ->
            order.price == countUpTo(repricings.get(order.product), order.transaction.getBase());
    assertThat(ordersByCommit.get(true)).hasSizeGreaterThan(20).allMatch(hasPinnedPrice);
    assertThat(ordersByCommit.get(false)).hasSizeGreaterThan(20).noneMatch(hasPinnedPrice);
  }

  @Test
  void copyOfAPriceThatHasChangedManyTimesSinceCommits() {
    NodeId product = shareProduct("prices");
    setRules(COPY_RULE);
    share(tx -> tx.set(product, "price", 7));
    TransactionId order =
        queue(
            tx ->
                tx.insert(acme, "", Map.of("price", 7, "product", NodeReference.pinned(product))));
    IntStream.range(0, 20).forEach(_ -> commit(office, tx -> tx.add(product, "price", 1)));
    commit(
        office,
        tx -> tx.insert(acme, "", Map.of("price", 27, "product", NodeReference.pinned(product))));
    commit(office, tx -> tx.delete(product));

    assertCommitted(order);
  }

  @Test
  void copyCommitsAfterItsPriceListWasRenamed() {
    NodeId product = shareProduct("prices");
    NodeId prices = findId("/prices");
    setRules(COPY_RULE);
    TransactionId order = queueLine(product);
    commit(office, tx -> tx.rename(prices, "old-prices"));

    assertCommitted(order);
  }

  @Test
  void copyOfADraftIsAViolationAfterItsPriceListWasPublished() {
    NodeId product = shareProduct("draft");
    NodeId draft = findId("/draft");
    TransactionId order = queueLine(product);
    commit(office, tx -> tx.set(product, "price", 70));
    commit(office, tx -> tx.rename(draft, "prices"));
    setRules(COPY_RULE);

    assertViolation(order);
  }

  @Test
  void resentCopyOfALostPriceCommitsOnceThatPriceHasReturned() {
    NodeId product = shareProduct("prices");
    setRules(COPY_RULE);
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.set(product, "price", 7));
    assertCommitted(queuePricedLine(product, 7));

    restoreAndSyncInOrder(backup, rep, office);

    assertInboxIsEmpty();
    assertThat(getNumber("/west/acme/line", "price")).isEqualTo(7);
  }

  @Test
  void pendingCopyOfAPriceThatNeverExistedWaitsAfterARestore() {
    NodeId product = shareProduct("prices");
    setRules(COPY_RULE);
    rep.getDevice().subscribe("/west");
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.set(product, "price", 7));
    TransactionId order = queuePricedLine(product, 1);

    restoreAndSyncInOrder(backup, office, rep);

    assertWaits(order, GuardFailure.GUARD_FAILURE_UNSPECIFIED);
    assertThat(findId("/west/acme/line")).isNull();
  }

  private TransactionId queuePricedLine(NodeId product, int price) {
    rep.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED);
    Map<String, ?> fields = Map.of("price", price, "product", NodeReference.pinned(product));
    return queue(tx -> tx.insert(acme, "line", fields));
  }

  /** Returns a product with the price 0. */
  private NodeId shareProduct(String listName) {
    share(
        tx ->
            tx.insert(
                tx.insert(NodeId.ROOT, listName, Map.of(), Placement.SPREAD),
                "p",
                Map.of("price", 0)));
    return findId("/" + listName + "/p");
  }

  private TransactionId queueLine(NodeId product) {
    return queue(
        tx -> tx.insert(acme, "", Map.of("price", 0, "product", NodeReference.pinned(product))));
  }

  /**
   * Returns how many of the office's transactions it knows as committed up to {@code timestamp}.
   */
  private int countUpTo(List<TransactionId> ids, long timestamp) {
    return (int)
        ids.stream()
            .map(office.getDevice()::findVerdict)
            .filter(verdict -> verdict != null && verdict.getTimestamp() <= timestamp)
            .count();
  }

  private void assertStockIsBoundedOnShard(int shardId) {
    rep = addDeviceOnShard(shardId);
    assertViolation(queue(tx -> tx.add(acme, "stock", -11)));
  }

  private void assertViolation(TransactionId id) {
    rep.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED, id);
    assertInvalid(id, ErrorCode.RULE_VIOLATED);
  }

  private void setRules(String rules) {
    version++;
    TransactionId id = commit(office, tx -> tx.set(NodeId.ROOT, "rulesVersion", version));
    RuleOperator.installRules(
        simulation, cluster, version, office.getDevice().findVerdict(id), rules);
  }
}
