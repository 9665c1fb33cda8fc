package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The server's retries of waiting work, whose devices do not sync again. */
class ServerRetryScriptTest extends ScriptedTestBase {
  private static final long PASS_MILLIS = 3000;
  private static final long MAX_BACKOFF_MILLIS = 70_000;

  private BackupOperator.Backup backup;
  private NodeId branch;

  /** The restores of these scripts lose the office's insert of {@link #branch}. */
  @BeforeEach
  void shareBranchAfterBackup() {
    backup = createBackup();
    share(tx -> branch = tx.insert(acme, "branch", Map.of(), Placement.SPREAD));
  }

  @Test
  void commitsOnceWithTheAuthorsSubjectAndNodeIds() {
    TransactionId order = makeOrderWait();

    sync(office);
    simulation.runFor(PASS_MILLIS);

    assertThat(listRetries(order))
        .singleElement()
        .returns(VerdictStatus.COMMITTED, retry -> retry.getVerdict().getStatus())
        .returns("rep", TransactionRecord::getAuthor);
    sync(rep);
    assertThat(findId("/west/acme/branch/order").group()).isEqualTo(order.getNonce());
    assertThat(getNumber("/west/acme", "stock")).isEqualTo(9);
    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  @Test
  void continuesAfterAllLeadersHaveChanged() {
    TransactionId order = makeOrderWait();
    sync(office);

    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);
    assertThat(isCommitted(order)).isFalse();
    simulation.runFor(MAX_BACKOFF_MILLIS);

    assertThat(isCommitted(order)).isTrue();
  }

  @Test
  void commitsOnceOrdinaryWorkHasMadeItPossible() {
    share(tx -> tx.add(acme, "stock", 10));
    TransactionId sale = commit(rep, tx -> tx.add(acme, "stock", -15, Bounds.atLeast(0)));
    restoreBackup(backup);
    sync(rep);
    simulation.runFor(10 * MAX_BACKOFF_MILLIS);
    assertThat(listRetries(sale)).as("stored failures with the same cause").isEmpty();

    commit(addDevice(Principal.createAdministrator("depot")), tx -> tx.add(acme, "stock", 20));
    simulation.runFor(MAX_BACKOFF_MILLIS);

    assertThat(isCommitted(sale)).isTrue();
  }

  /** In any other order the addition would commit first, and stop the set as its successor. */
  @ParameterizedTest
  @CsvSource({"1,3", "3,1"})
  void followsTheOrderOfOriginsAcrossShards(int earlierShardId, int laterShardId) {
    SimulatedDevice earlier = addDeviceOnShard(earlierShardId);
    earlier.getDevice().subscribe("/");
    sync(earlier);
    SimulatedDevice later = addDeviceOnShard(laterShardId);
    TransactionId restock = commit(earlier, tx -> tx.set(branch, "stock", 40));
    TransactionId sale = commit(later, tx -> tx.add(branch, "stock", -5));
    restoreBackup(backup);
    sync(later);
    sync(earlier);
    simulation.runFor(PASS_MILLIS);

    sync(office);
    simulation.runFor(PASS_MILLIS);

    assertThat(List.of(restock, sale)).allMatch(this::isCommitted);
    sync(rep);
    assertThat(getNumber("/west/acme/branch", "stock")).isEqualTo(35);
  }

  @Test
  void commitsABacklogOfSeveralPages() {
    List<TransactionId> visits = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      visits.add(queue(tx -> tx.add(branch, "visitCount", 1)));
    }
    sync(rep);
    restoreBackup(backup);
    sync(rep);

    sync(office);
    simulation.runFor(MAX_BACKOFF_MILLIS);

    assertThat(isCommitted(visits.getLast())).isTrue();
    sync(rep);
    assertThat(getNumber("/west/acme/branch", "visitCount")).isEqualTo(visits.size());
  }

  @Test
  void storesTheSuccessorThatARetryMeets() {
    TransactionId order = commitOrder();
    TransactionId restock = commit(rep, tx -> tx.max(acme, "stock", 40));
    restoreBackup(backup);
    sync(rep);

    sync(office);
    simulation.runFor(5 * MAX_BACKOFF_MILLIS);

    assertThat(listRetries(order)).hasSize(1);
    Verdict failure = listRetries(order).getFirst().getVerdict();
    assertThat(failure.getConflictingIndexesList()).containsExactly(2);
    assertThat(failure.getConflict().getTransaction()).isEqualTo(restock);
  }

  @Test
  void neverCommitsDismissedWork() {
    TransactionId order = makeOrderWait();
    rep.getDevice().dismiss(order);
    sync(rep);

    sync(office);
    simulation.runFor(MAX_BACKOFF_MILLIS);

    assertThat(listRetries(order)).isEmpty();
  }

  @Test
  void leavesWorkWhoseDismissalAFurtherRestoreHasLost() {
    TransactionId order = makeOrderWait();
    BackupOperator.Backup secondBackup = createBackup();
    rep.getDevice().dismiss(order);
    sync(rep);
    restoreBackup(secondBackup);

    sync(office);
    simulation.runFor(MAX_BACKOFF_MILLIS);

    assertThat(listRetries(order)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void entryShowsAnotherStoresWaitingRetryAlsoAfterAFurtherRestore(int homeShardId) {
    SimulatedDevice clerk = addDeviceOnShard(homeShardId);
    SimulatedDevice depot = addDevice(Principal.createAdministrator("depot"));
    commit(office, tx -> tx.add(bolt, "stock", -10));
    TransactionId sale = queue(tx -> tx.add(bolt, "stock", -10, Bounds.atLeast(0)));
    sync(rep);
    BackupOperator.Backup withRefusal = createBackup();
    commit(depot, tx -> tx.add(bolt, "stock", 10));
    TransactionId retry = clerk.getDevice().retry(createRetry(sale)).getFirst().id();
    sync(clerk);
    restoreBackup(withRefusal);
    sync(clerk);
    assertWaitingAttempt(retry);

    restoreBackup(createBackup());

    assertWaitingAttempt(retry);
  }

  @Test
  void reasonBaseLostMatchesWorkWhoseWaitingVerdictAFurtherRestoreHasLost() {
    TransactionId order = makeOrderWait();
    restoreBackup(backup);
    assertInvalid(order, ErrorCode.FAILED_BEFORE_RESTORE);

    assertWaitingAttempt(order);
  }

  private void assertWaitingAttempt(TransactionId expected) {
    FindTransactionsRequest request =
        FindTransactionsRequest.newBuilder().setUnresolvedOnly(true).setReason("BASE_LOST").build();
    assertThat(
            cluster
                .call((node, operator) -> node.findTransactions(operator, request))
                .getRecordsList())
        .extracting(entry -> Resolutions.getLatestAttempt(entry).getTransaction().getId())
        .containsExactly(expected);
  }

  @Test
  void sendsNoRequestOnceNothingWaits() {
    makeOrderWait();
    assertThat(countRetryRequests()).isPositive();
    sync(office);
    simulation.runFor(MAX_BACKOFF_MILLIS);

    assertThat(countRetryRequests()).isZero();
  }

  private long countRetryRequests() {
    return cluster.getTraffic().record(() -> simulation.runFor(2 * MAX_BACKOFF_MILLIS)).stream()
        .filter(message -> message.rpc().getRequest().hasRetry())
        .count();
  }

  private TransactionId commitOrder() {
    return commit(
        rep,
        tx -> {
          tx.insert(branch, "order", Map.of());
          tx.add(acme, "stock", -1);
        });
  }

  private TransactionId makeOrderWait() {
    TransactionId order = commitOrder();
    restoreBackup(backup);
    assertInvalid(order, ErrorCode.BASE_LOST);
    return order;
  }

  private boolean isCommitted(TransactionId work) {
    return listRetries(work).stream()
        .anyMatch(retry -> retry.getVerdict().getStatus() == VerdictStatus.COMMITTED);
  }

  private List<TransactionRecord> listRetries(TransactionId work) {
    FindTransactionsRequest request =
        FindTransactionsRequest.newBuilder().setMaxRecordCount(1000).build();
    return cluster
        .call((node, operator) -> node.findTransactions(operator, request))
        .getRecordsList()
        .stream()
        .filter(record -> record.getTransaction().getFirstAttempt().equals(work))
        .toList();
  }
}
