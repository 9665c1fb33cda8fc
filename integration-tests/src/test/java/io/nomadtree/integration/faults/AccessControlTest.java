package io.nomadtree.integration.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Grants and revocation. The checker also compares every download and read with the grants. */
final class AccessControlTest extends FaultTestBase {
  private static final String ACCOUNT_PATH = "/territory-1/account-0";
  private static final String SECRET = "only for territory 2";

  private RecordedDevice rep;
  private NodeId account;

  @BeforeEach
  void openRep() {
    rep = openRep("rep", 1);
    account = office.getSdk().read(reader -> reader.getNode(ACCOUNT_PATH).id());
  }

  @Test
  void repMayAddToStockButNeitherSetItNorWritePrices() {
    rep.transact(SalesTree.createEdit("/prices/sku-1", "price", 1));
    rep.transact(SalesTree.createEdit("/stock/sku-1", "available", 1));
    rep.transact(SalesTree.createOrder(1));

    List<Verdict> verdicts = rep.sync();

    assertThat(verdicts.subList(0, 2))
        .allMatch(verdict -> verdict.getError().getCode() == ErrorCode.NOT_AUTHORIZED);
    assertAllCommitted(verdicts.subList(2, 3), 1);
  }

  @Test
  void ordersCommitAlthoughAccountAndRepWereReassigned() {
    rep.transact(SalesTree.createOrder(1));
    rep.transact(SalesTree.createOrder(1));
    moveAccountAndAddSecret();
    Principal reassigned = SalesTree.createRep("rep", 3);
    rep.setToken(reassigned, issueToken(reassigned));

    assertAllCommitted(rep.sync(), 2);

    assertThat(rep.hasNode("/territory-1/account-1")).isFalse();
    assertThat(findTransactions(FindTransactionsRequest.newBuilder().setRecordedGrantsOnly(true)))
        .hasSize(2);
  }

  @Test
  void recordedGrantsEndWithTheSyncThatRevealsTheMove() {
    moveAccountAndAddSecret();
    rep.sync();

    rep.transact(transaction -> transaction.add(account, "balance", 1));

    assertThat(rep.sync().getFirst().getError().getCode()).isEqualTo(ErrorCode.NOT_AUTHORIZED);
  }

  @Test
  void accountThatMovedAwayLeaksThroughNoDownloadOrRead() {
    moveAccountAndAddSecret();
    rep.getSdk().subscribe("/");

    assertThat(rep.collectDownload().toString()).doesNotContain(SECRET);
    assertFailsWith(
        ErrorCode.NOT_AUTHORIZED,
        () -> rep.readSnapshot(ReadRequest.newBuilder().setNode(account.toBytes())));
    assertFailsWith(
        ErrorCode.NOT_AUTHORIZED,
        () -> rep.readSnapshot(ReadRequest.newBuilder().setPath("/territory-2/moved")));
    assertThat(rep.readSnapshot(ReadRequest.newBuilder().setPath("/territory-1")).toString())
        .doesNotContain(SECRET);
  }

  @Test
  void refusalHidesOperationThatFollowedTheMoveOutOfTheGrants() {
    rep.transact(SalesTree.createEdit(ACCOUNT_PATH, "note", "mine"));
    Verdict conflicting = moveAccountAndAddSecret();

    assertThat(rep.sync().getFirst().getConflict())
        .isEqualTo(
            CommittedOperation.newBuilder()
                .setTransaction(conflicting.getTransaction())
                .setCommitTimestamp(conflicting.getTimestamp())
                .build());
  }

  @Test
  void revokedDeviceReadsNothingAndItsUploadIsKeptForReview() throws Exception {
    Transaction order = rep.transact(SalesTree.createOrder(1)).transaction();
    rep.getRecorder().allowError(ErrorCode.DEVICE_REVOKED);
    updateDevice("rep", UpdateDeviceRequest.Action.REVOKE);
    killAllNodes();
    cluster.startMissingNodes();

    assertFailsWith(ErrorCode.DEVICE_REVOKED, rep::sync);
    assertFailsWith(
        ErrorCode.DEVICE_REVOKED,
        () -> rep.readSnapshot(ReadRequest.newBuilder().setPath("/prices")));
    assertThat(findTransactions(FindTransactionsRequest.newBuilder().setUnresolvedOnly(true)))
        .extracting(TransactionRecord::getTransaction)
        .containsExactly(order);

    updateDevice("rep", UpdateDeviceRequest.Action.REINSTATE);
    rep.sync();
    rep.commit(SalesTree.createOrder(1));
    assertThat(rep.readDecimal(ACCOUNT_PATH, "balance")).isEqualByComparingTo("10");
  }

  /** Returns the verdict of the write that follows the move. */
  private Verdict moveAccountAndAddSecret() {
    office.commit(
        transaction -> {
          transaction.rename(account, "moved");
          transaction.move(account, transaction.resolve("/territory-2"));
        });
    return office.commit(
        transaction -> {
          transaction.set(account, "note", SECRET);
          transaction.insert(account, SECRET, Map.of());
        });
  }

  private List<TransactionRecord> findTransactions(FindTransactionsRequest.Builder request) {
    return office.getSdk().getServer().findTransactions(request.build());
  }
}
