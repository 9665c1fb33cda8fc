package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.NodeReference;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** Recovered work that returns after work which had followed or seen it. */
class SuccessorScriptTest extends ScriptedTestBase {
  private NodeId account;

  /** A lost write, and a later one that commits without it. */
  enum Race {
    ADD_AND_MAX,
    INEFFECTIVE_MAX_AND_ADD,
    SET_AND_ADD,
    ADD_AND_SET,
    ADD_AND_MERGE,
    ENSURE_AND_DELETE,
    ENSURE_AND_MERGE,
    DELETE_AND_ENSURE,
    ORDER_AND_MERGE_WITH_CHILDREN,
    SET_AND_MERGE_THAT_COPIES_ITS_NODE
  }

  @CartesianTest
  void resendWaitsAndNamesItsSuccessor(
      @CartesianTest.Enum Race race,
      @CartesianTest.Values(booleans = {false, true}) boolean isPending) {
    List<Consumer<TransactionBuilder>> writes = listWrites(race, shareEnsured(acme, "orders"));
    BackupOperator.Backup backup = createBackup();
    TransactionId lost = commit(office, writes.getFirst());
    sync(rep);
    TransactionId later = isPending ? queue(writes.getLast()) : commit(rep, writes.getLast());

    restoreAndSyncInOrder(backup, rep, office);

    assertCommitted(later);
    assertWaitsFor(lost, later);
  }

  @ParameterizedTest
  @ValueSource(strings = {"set", "move", "rename"})
  void resendDoesNotUndoARepetitionOfWhatItHadReversed(String kind) {
    SimulatedDevice clerk = addDevice(Principal.createAdministrator("clerk"));
    BackupOperator.Backup backup = createBackup();
    share(tx -> change(tx, kind, /* isReversal= */ false));
    TransactionId reversal = commit(rep, tx -> change(tx, kind, /* isReversal= */ true));
    sync(clerk);
    TransactionId repetition =
        clerk.getDevice().transact(tx -> change(tx, kind, /* isReversal= */ false)).id();

    restoreAndSyncInOrder(backup, clerk, office, rep);

    assertWaitsFor(reversal, repetition);
  }

  @Test
  void resentSetDoesNotBreakTheBoundOfALaterAddition() {
    BackupOperator.Backup backup = createBackup();
    TransactionId count = commit(rep, tx -> tx.set(acme, "stock", 5));
    commit(addDevice(Principal.createAdministrator("buyer")), tx -> tx.add(acme, "stock", 10));
    TransactionId sale = commit(office, tx -> tx.add(acme, "stock", -8, Bounds.atLeast(0)));

    restoreAndSyncInOrder(backup, office, rep);

    assertWaitsFor(count, sale);
    assertThat(getNumber("/west/acme", "stock")).isEqualTo(2);
  }

  @Test
  void newMergeDoesNotReleaseASupersededAddition() {
    BackupOperator.Backup backup = createBackup();
    TransactionId sale = commit(rep, tx -> tx.add(acme, "stock", -5));
    commit(office, tx -> tx.add(acme, "stock", 5));
    SimulatedDevice clerk = addDevice(Principal.createAdministrator("clerk"));
    TransactionId count = commit(clerk, tx -> tx.set(acme, "stock", 40));
    restoreAndSyncInOrder(backup, clerk);
    commit(addDevice(Principal.createAdministrator("manager")), tx -> tx.merge(acme, bolt));

    syncInOrder(rep);

    assertWaitsFor(sale, count);
    assertThat(getNumber("/east/bolt", "stock")).isEqualTo(10);
  }

  @Test
  void resendDoesNotOverwriteAnEditThatWasMadeAfterTheRestore() {
    BackupOperator.Backup backup = createBackup();
    TransactionId edit = commit(rep, tx -> tx.set(acme, "phone", "3"));
    restoreBackup(backup);
    TransactionId rival =
        commit(
            addDevice(Principal.createAdministrator("newcomer")), tx -> tx.set(acme, "phone", "4"));

    syncInOrder(rep, office);

    assertThat(assertWaits(edit, GuardFailure.VALUE_CHANGED).getConflict().getTransaction())
        .isEqualTo(rival);
    assertThat(getNode("/west/acme").getText("phone")).isEqualTo("4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitingOrderDoesNotPassLaterWorkOfItsStore(boolean omitsClaims) {
    if (omitsClaims) {
      rep.omitClaims();
    }
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    TransactionId order =
        queue(
            tx -> {
              tx.insert(account, "4711", Map.of());
              tx.add(acme, "visits", 1);
            });
    TransactionId later = queue(tx -> tx.max(acme, "visits", 100));

    restoreAndSyncInOrder(backup, rep, office);

    assertWaitsFor(order, later);
    assertThat(getNumber("/west/acme", "visits")).isEqualTo(100);
  }

  @Test
  void resendWithoutAClaimDoesNotPassAnotherStoresLaterWork() {
    rep.omitClaims();
    BackupOperator.Backup backup = createBackup();
    TransactionId sale = commit(rep, tx -> tx.add(acme, "stock", -5));
    TransactionId minimum = commit(office, tx -> tx.max(acme, "stock", 20));

    restoreAndSyncInOrder(backup, office, rep);

    assertWaitsFor(sale, minimum);
  }

  @Test
  void editThatHasNotSeenAWaitingAdditionIsNoSuccessor() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    commit(
        rep,
        tx -> {
          tx.insert(account, "4711", Map.of());
          tx.add(acme, "stock", -5);
        });
    restoreAndSyncInOrder(backup, rep);
    commit(rep, tx -> tx.set(acme, "stock", 100));

    syncInOrder(office, rep);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(95);
    assertInboxIsEmpty();
  }

  @Test
  void pendingDeleteSurvivesTheEnsureOfAResentOrder() {
    NodeId drafts = shareEnsured(acme, "drafts");
    BackupOperator.Backup backup = createBackup();
    TransactionId order =
        commit(office, tx -> tx.insert(tx.ensure(acme, "drafts"), "4711", Map.of()));
    share(tx -> tx.move(tx.resolve("/west/acme/drafts/4711"), bolt));
    TransactionId delete = queue(tx -> tx.delete(drafts));

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(findId("/west/acme/drafts")).isNull();
    assertWaitsFor(order, delete);
  }

  @Test
  void forwardedEnsureWaitsForTheReopeningOfItsMergedTarget() {
    NodeId target = shareEnsured(bolt, "orders");
    TransactionId ensure = queue(tx -> tx.ensure(acme, "orders"));
    commit(office, tx -> tx.merge(target, west));
    commit(office, tx -> tx.merge(acme, bolt));
    BackupOperator.Backup backup = createBackup();
    sync(rep);
    sync(office);
    TransactionId reopening = commit(office, tx -> tx.ensure(bolt, "orders"));

    restoreAndSyncInOrder(backup, office, rep);

    assertWaitsFor(ensure, reopening);
  }

  @Test
  void mergeIgnoresALaterMoveOfAChildThatHadLeftTheSurvivor() {
    share(tx -> tx.insert(bolt, "branch", Map.of()));
    NodeId branch = findId("/east/bolt/branch");
    commit(rep, tx -> tx.move(branch, west));
    BackupOperator.Backup backup = createBackup();
    // The addition makes the evaluation list the branch under each parent that it has had.
    commit(
        rep,
        tx -> {
          tx.add(branch, "visits", 1);
          tx.mergeWithChildren(acme, bolt);
        });
    sync(office);
    commit(office, tx -> tx.move(branch, NodeId.ROOT));

    restoreAndSyncInOrder(backup, office, rep);

    assertInboxIsEmpty();
  }

  /** The rep's view shows the addition as its lost verdict had forwarded it. */
  @Test
  void workThatHadSeenALostRedirectWaits() {
    commit(office, tx -> tx.set(west, "owner", "office"));
    BackupOperator.Backup backup = createBackup();
    commit(office, tx -> tx.merge(acme, bolt));
    queue(tx -> tx.add(acme, "visits", 2));
    upload(rep);
    TransactionId order = queue(tx -> tx.expectEquals(bolt, "visits", 2));

    restoreAndSyncInOrder(backup, rep);

    assertThat(rep.getDevice().findVerdict(order).getError().getCode())
        .isEqualTo(ErrorCode.BASE_LOST);
  }

  @Test
  void mergeDoesNotReopenANamesakeThatWasDeletedLater() {
    shareEnsured(acme, "orders");
    NodeId namesake = shareEnsured(bolt, "orders");
    BackupOperator.Backup backup = createBackup();
    TransactionId merge = commit(rep, tx -> tx.mergeWithChildren(acme, bolt));
    sync(office);
    TransactionId delete = commit(office, tx -> tx.delete(namesake));

    restoreAndSyncInOrder(backup, office, rep);

    assertThat(findId("/east/bolt/orders")).isNull();
    assertWaitsFor(merge, delete);
  }

  @Test
  void deleteDoesNotEndTheSurvivorOfALaterMerge() {
    shareEnsured(acme, "orders");
    NodeId survivor = shareEnsured(bolt, "orders");
    BackupOperator.Backup backup = createBackup();
    TransactionId delete = commit(rep, tx -> tx.delete(survivor));
    sync(office);
    TransactionId merge = commit(office, tx -> tx.mergeWithChildren(acme, bolt));

    restoreAndSyncInOrder(backup, office, rep);

    assertThat(findId("/east/bolt/orders")).isEqualTo(survivor);
    assertWaitsFor(delete, merge);
  }

  @Test
  void renameDoesNotTakeAlongWhatALaterMergeGaveItsNamesake() {
    shareEnsured(acme, "orders");
    share(tx -> tx.insert(bolt, "orders", Map.of()));
    BackupOperator.Backup backup = createBackup();
    TransactionId rename = commit(rep, tx -> tx.rename(tx.resolve("/east/bolt/orders"), "archive"));
    sync(office);
    TransactionId merge = commit(office, tx -> tx.mergeWithChildren(acme, bolt));

    restoreAndSyncInOrder(backup, office, rep);

    assertThat(findId("/east/bolt/orders")).isNotNull();
    assertWaitsFor(rename, merge);
  }

  @Test
  void renameWaitsForAMergeThatAlsoCopiesAReferenceToItsSurvivor() {
    NodeId orders = shareEnsured(acme, "orders");
    share(tx -> tx.repoint(orders, "payer", NodeReference.live(bolt)));
    BackupOperator.Backup backup = createBackup();
    TransactionId rename = commit(rep, tx -> tx.rename(bolt, "archive"));
    sync(office);
    TransactionId merge = commit(office, tx -> tx.mergeWithChildren(acme, bolt));

    restoreAndSyncInOrder(backup, office, rep);

    assertWaitsFor(rename, merge);
  }

  @Test
  void mergeDoesNotCopyAChildWhoseNamesakeWasDeletedLater() {
    shareEnsured(acme, "orders");
    share(tx -> account = tx.insert(bolt, "orders", Map.of()));
    BackupOperator.Backup backup = createBackup();
    TransactionId merge = commit(rep, tx -> tx.mergeWithChildren(acme, bolt));
    sync(office);
    TransactionId delete = commit(office, tx -> tx.delete(account));

    restoreAndSyncInOrder(backup, office, rep);

    assertWaitsFor(merge, delete);
  }

  @Test
  void forwardedEnsureWaitsIfTheChildThatItAdoptedHasMovedLater() {
    NodeId[] orders = new NodeId[1];
    share(tx -> orders[0] = tx.insert(bolt, "orders", Map.of()));
    TransactionId sale = queue(tx -> tx.add(tx.ensure(acme, "orders"), "stock", 1));
    commit(office, tx -> tx.merge(acme, bolt));
    BackupOperator.Backup backup = createBackup();
    sync(rep);
    assertThat(getNumber("/east/bolt/orders", "stock")).isEqualTo(1);
    sync(office);
    TransactionId move = commit(office, tx -> tx.move(orders[0], NodeId.ROOT));

    restoreAndSyncInOrder(backup, office, rep);

    assertWaitsFor(sale, move);
  }

  @Test
  void forwardedAdditionDoesNotGoToTheNodeThatWasReopenedLater() {
    NodeId orders = shareEnsured(acme, "orders");
    commit(office, tx -> tx.merge(orders, bolt));
    BackupOperator.Backup backup = createBackup();
    TransactionId sale = commit(rep, tx -> tx.add(orders, "stock", 1));
    sync(office);
    TransactionId reopening = commit(office, tx -> tx.ensure(acme, "orders"));

    restoreAndSyncInOrder(backup, office, rep);

    assertWaitsFor(sale, reopening);
  }

  @Test
  void additionToAReopenedNodeDoesNotFollowItsFormerMerge() {
    NodeId orders = shareEnsured(acme, "orders");
    share(tx -> tx.merge(orders, bolt));
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.ensure(acme, "orders"));
    sync(office);
    commit(office, tx -> tx.add(orders, "stock", 1));

    restoreAndSyncInOrder(backup, office, rep);

    assertThat(getNumber("/east/bolt", "stock")).isEqualTo(10);
    assertThat(getNumber("/west/acme/orders", "stock")).isEqualTo(1);
  }

  @Test
  void additionWaitsForAStockCountBehindManyLaterAdditions() {
    BackupOperator.Backup backup = createBackup();
    commit(addDevice(Principal.createAdministrator("buyer")), tx -> tx.add(acme, "stock", 1));
    TransactionId sale = commit(rep, tx -> tx.add(acme, "stock", -1));
    sync(office);
    TransactionId count = commit(office, tx -> tx.set(acme, "stock", 100));
    IntStream.range(0, 40).forEach(_ -> commit(office, tx -> tx.add(acme, "stock", 1)));

    restoreAndSyncInOrder(backup, office, rep);

    assertWaitsFor(sale, count);
    assertThat(getNumber("/west/acme", "stock")).isEqualTo(140);
  }

  @Test
  void orderWaitsBehindALaterDeleteOfItsFirstParent() {
    BackupOperator.Backup backup = createBackup();
    TransactionId order = commit(rep, tx -> tx.insert(acme, "4711", Map.of()));
    commit(rep, tx -> tx.move(tx.resolve("/west/acme/4711"), bolt));
    sync(office);
    TransactionId delete = commit(office, tx -> tx.delete(acme));

    restoreAndSyncInOrder(backup, office, rep);

    assertWaitsFor(order, delete);
  }

  private List<Consumer<TransactionBuilder>> listWrites(Race race, NodeId orders) {
    return switch (race) {
      case ADD_AND_MAX -> List.of(tx -> tx.add(acme, "stock", 5), tx -> tx.max(acme, "stock", 12));
      case INEFFECTIVE_MAX_AND_ADD ->
          List.of(tx -> tx.max(acme, "stock", 0), tx -> tx.add(acme, "stock", -1));
      case SET_AND_ADD -> List.of(tx -> tx.set(acme, "stock", 5), tx -> tx.add(acme, "stock", 1));
      case ADD_AND_SET -> List.of(tx -> tx.add(acme, "stock", 0), tx -> tx.set(acme, "stock", 40));
      case ADD_AND_MERGE -> List.of(tx -> tx.add(acme, "stock", 0), tx -> tx.merge(acme, east));
      case ENSURE_AND_DELETE -> List.of(tx -> tx.ensure(acme, "orders"), tx -> tx.delete(orders));
      case ENSURE_AND_MERGE ->
          List.of(tx -> tx.ensure(acme, "orders"), tx -> tx.merge(orders, bolt));
      case DELETE_AND_ENSURE -> List.of(tx -> tx.delete(orders), tx -> tx.ensure(acme, "orders"));
      case ORDER_AND_MERGE_WITH_CHILDREN ->
          List.of(
              tx -> tx.insert(orders, "4711", Map.of()), tx -> tx.mergeWithChildren(acme, bolt));
      case SET_AND_MERGE_THAT_COPIES_ITS_NODE ->
          List.of(tx -> tx.set(orders, "count", 1), tx -> tx.mergeWithChildren(acme, bolt));
    };
  }

  private void change(TransactionBuilder tx, String kind, boolean isReversal) {
    switch (kind) {
      case "set" -> tx.set(acme, "phone", isReversal ? "1" : "2");
      case "move" -> tx.move(acme, isReversal ? west : east);
      default -> tx.rename(acme, isReversal ? "acme" : "apex");
    }
  }
}
