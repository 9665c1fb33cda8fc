package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Device;
import io.nomadtree.client.NodeReference;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.ErrorCode;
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
import org.junitpioneer.jupiter.ExpectedToFail;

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
  void acknowledgedEditReturnsWhileItsSealIsStillInPlace() {
    setRules("{'path':'/*/*','roles':'rep','sealed':{'field':'status','values':['blocked']}}");
    commit(office, tx -> tx.set(acme, "status", "blocked"));
    BackupOperator.Backup backup = createBackup();
    commit(office, tx -> tx.set(acme, "status", "open"));
    rep = addDevice(Principal.createAdministrator("sealed-rep").withRoles(List.of("rep")));
    TransactionId acknowledged = commit(rep, tx -> tx.set(contact, "phone", "2"));
    TransactionId pending = queue(tx -> tx.set(contact, "phone", "3"));
    restoreBackup(backup);

    rep.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED);
    assertViolation(pending);
    assertCommitted(acknowledged);
    List.of(office, rep).forEach(this::sync);
    assertThat(getNode("/west/acme/contact").getText("phone")).isEqualTo("3");
  }

  @Test
  void acknowledgedOrderReturnsAfterItsAccountWasArchived() {
    assertCommitted(resendOrderBehindMove("'sealed':true"));
  }

  @Test
  void sealHoldsForAResendIfItsAccountWasMovedSinceTheRestore() {
    TransactionId order = resendOrderBehindMove("'sealed':true");
    commit(office, tx -> tx.move(acme, bolt));

    assertViolation(order);
  }

  @Test
  void acknowledgedOrderReturnsAfterItsAccountCameUnderOtherPermissions() {
    assertCommitted(resendOrderBehindMove("'allow':{}"));
  }

  @Test
  void permissionsHoldForAResendIfItsAccountWasMovedSinceTheRestore() {
    TransactionId order = resendOrderBehindMove("'allow':{}");
    commit(office, tx -> tx.move(acme, bolt));

    assertViolation(order);
  }

  @Test
  void permissionsHoldForAResendIfBothPathsDenyIt() {
    TransactionId order = resendOrderBehindMove("'allow':{}");
    setRules("{'path':['/east/**','/west/**'],'roles':'rep','allow':{}}");

    assertViolation(order);
  }

  @Test
  void acknowledgedRenameAndMoveReturnAfterTheirAccountCameUnderOtherPermissions() {
    restrictRepInEast("'allow':{}");
    BackupOperator.Backup backup = createBackup();
    TransactionId edit =
        commit(
            rep,
            tx -> {
              tx.rename(acme, "acme-ltd");
              tx.move(contact, tx.insert(acme, "staff", Map.of()));
              tx.set(contact, "phone", "2");
            });
    sync(office);
    commit(office, tx -> tx.move(acme, east));
    restoreAndSyncInOrder(backup, office);

    assertCommitted(edit);
    assertThat(getNode("/east/acme-ltd/staff/contact").getText("phone")).isEqualTo("2");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void acknowledgedOrderReturnsIfOnlyASupersededMoveHadPermittedIt() {
    restrictRepInEast("'allow':{}");
    BackupOperator.Backup backup = createBackup();
    commit(office, tx -> tx.move(bolt, west));
    sync(rep);
    TransactionId order = commit(rep, tx -> tx.insert(bolt, "order", Map.of()));
    SimulatedDevice manager = addDevice(Principal.createAdministrator("manager"));
    commit(manager, tx -> tx.move(bolt, east));
    restoreAndSyncInOrder(backup, manager, office);

    assertCommitted(order);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void acknowledgedOrderReturnsAfterItsAccountCameUnderABound() {
    assertCommitted(resendOrderBehindMove("'fields':{'stock':{'min':10}}"));
  }

  @Test
  void boundHoldsForAResentAdditionAfterALaterMove() {
    restrictRepInEast("'fields':{'stock':{'min':0}}");
    BackupOperator.Backup backup = createBackup();
    SimulatedDevice buyer = addDevice(Principal.createAdministrator("buyer"));
    commit(buyer, tx -> tx.move(acme, east));
    commit(buyer, tx -> tx.add(acme, "stock", 10));
    sync(rep);
    TransactionId order = commit(rep, tx -> tx.add(acme, "stock", -15));
    sync(office);
    commit(office, tx -> tx.move(acme, bolt));
    restoreAndSyncInOrder(backup, office);

    assertViolation(order);
  }

  private void restrictRepInEast(String restriction) {
    setRules("{'path':'/east/**','roles':'rep'," + restriction + "}");
    rep = addDevice(Principal.createAdministrator("sealed-rep").withRoles(List.of("rep")));
    rep.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED);
  }

  /**
   * Returns an order that the rep's next sync resends, after a later move of its account to /east.
   */
  private TransactionId resendOrderBehindMove(String restriction) {
    restrictRepInEast(restriction);
    BackupOperator.Backup backup = createBackup();
    TransactionId order =
        commit(
            rep,
            tx -> {
              tx.insert(acme, "order", Map.of());
              tx.add(acme, "stock", -1);
              tx.delete(contact);
            });
    commit(office, tx -> tx.move(acme, east));
    restoreBackup(backup);
    sync(office);
    return order;
  }

  @Test
  void boundDoesNotStopAResentAdditionThatALaterSetHasReplaced() {
    setRules("{'path':'/*/*','fields':{'stock':{'min':0}}}");
    rep.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED);
    BackupOperator.Backup backup = createBackup();
    TransactionId order = commit(rep, tx -> tx.add(acme, "stock", -4));
    sync(office);
    commit(office, tx -> tx.set(acme, "stock", 0));
    restoreBackup(backup);
    sync(office);

    assertCommitted(order);
    assertThat(getNumber("/west/acme", "stock")).isZero();
  }

  @Test
  void boundHoldsForAResentSetWithItsLaterAdditions() {
    setRules("{'path':'/*/*','fields':{'stock':{'min':0}}}");

    assertResentSetKeepsBound();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void boundOfALaterAdditionHoldsForAResentSet() {
    assertResentSetKeepsBound();
  }

  @Test
  void resentSetDoesNotWaitForAnAdditionThatNeedsItsTransaction() {
    BackupOperator.Backup backup = createBackup();
    commit(
        rep,
        tx -> {
          tx.set(acme, "stock", 5);
          tx.insert(acme, "purchase", Map.of());
        });
    NodeId purchase = getNode("/west/acme/purchase").id();
    SimulatedDevice buyer = addDevice(Principal.createAdministrator("buyer"));
    commit(
        buyer,
        tx -> {
          tx.set(purchase, "status", "received");
          tx.add(acme, "stock", 10);
        });
    commit(office, tx -> tx.add(acme, "stock", -8, Bounds.atLeast(0)));

    restoreAndSyncInOrder(backup, office, rep, buyer);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(7);
  }

  private void assertResentSetKeepsBound() {
    rep.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED);
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.set(acme, "stock", 5));
    SimulatedDevice buyer = addDevice(Principal.createAdministrator("buyer"));
    commit(buyer, tx -> tx.add(acme, "stock", 10));
    commit(office, tx -> tx.add(acme, "stock", -8, Bounds.atLeast(0)));

    restoreAndSyncInOrder(backup, office, rep);
    assertThat(getNumber("/west/acme", "stock")).isNotNegative();

    List.of(buyer, rep, rep).forEach(this::sync);
    assertThat(getNumber("/west/acme", "stock")).isEqualTo(7);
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
  @ExpectedToFail(withExceptions = AssertionError.class)
  void copyRuleConfirmsNoGuessOfAPriceOutsideTheGrants() {
    NodeId product = shareProduct("prices");
    share(tx -> tx.set(product, "price", 7));
    setRules(COPY_RULE);
    rep = addDevice(new Principal("writer", false, List.of(), List.of("/west"), List.of()));
    TransactionId wrongGuess = queuePricedLine(product, 6);
    sync(rep);
    TransactionId correctGuess = queuePricedLine(product, 7);
    sync(rep);

    assertThat(rep.getDevice().findVerdict(correctGuess).getStatus())
        .isEqualTo(rep.getDevice().findVerdict(wrongGuess).getStatus());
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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pendingCopyOfALostPriceCommitsAlthoughThePriceHasChangedAgain(boolean isRepFirst) {
    NodeId product = shareProduct("prices");
    setRules(COPY_RULE);
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.set(product, "price", 7));
    queuePricedLine(product, 7);
    commit(office, tx -> tx.set(product, "price", 8));

    restoreBackup(backup);
    List.of(isRepFirst ? rep : office, office, rep, rep).forEach(this::sync);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
    assertThat(getNumber("/west/acme/line", "price")).isEqualTo(7);
  }

  @Test
  void pendingCopyOfAPriceThatNeverExistedIsAViolationAfterARestore() {
    NodeId product = shareProduct("prices");
    setRules(COPY_RULE);
    rep.getDevice().subscribe("/west");
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.set(product, "price", 7));
    TransactionId order = queuePricedLine(product, 1);

    restoreBackup(backup);
    List.of(office, rep, rep).forEach(this::sync);

    assertViolation(order);
    assertThat(findId("/west/acme/line")).isNull();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void pendingCopyCommitsAlthoughTheResendOfItsPriceWasSuperseded() {
    NodeId product = shareProduct("prices");
    setRules(COPY_RULE);
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.set(product, "price", 7));
    queuePricedLine(product, 7);
    SimulatedDevice buyer = addDevice(Principal.createAdministrator("buyer"));
    commit(buyer, tx -> tx.set(product, "price", 8));

    restoreBackup(backup);
    List.of(buyer, office, rep, rep).forEach(this::sync);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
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
