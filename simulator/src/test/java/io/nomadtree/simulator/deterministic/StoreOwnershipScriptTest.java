package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictBatch;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.shard.Epochs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** What a token subject can do with the home key and the transaction IDs of another's store. */
class StoreOwnershipScriptTest extends ScriptedTestBase {
  private static final Principal INTRUDER =
      new Principal("intruder", false, List.of(), List.of("/west"), List.of());

  private final List<SyncFrame> frames = new ArrayList<>();

  @Test
  void keepsChainAndVerdictsWhenStoreLogsInAsAnotherSubject() {
    TransactionId first = queue(tx -> tx.set(acme, "phone", "2"));
    Transaction sent = rep.getDevice().getPendingTransactions().getFirst();
    TransactionId second = queue(tx -> tx.set(acme, "phone", "3"));
    rep.getMonitor()
        .getRecorder()
        .recordRequest(createRequest(first).addTransactions(sent).build());
    Verdict verdict = upload(rep.getPrincipal(), sent);

    rep.setPrincipal(Principal.createAdministrator("successor"));

    assertThat(getVerdict(first)).isEqualTo(verdict);
    assertCommitted(second);
  }

  @Test
  void treatsClaimedPredecessorAsUnseen() {
    long base = rep.getDevice().getWatermark();
    TransactionId victim = commit(rep, tx -> tx.set(acme, "phone", "2"));

    Verdict verdict = upload(INTRUDER, createSuccessor(victim, base, acme));

    assertThat(verdict.getConflict().getTransaction()).isEqualTo(victim);
  }

  @Test
  void copiesNothingFromClaimedPredecessorThatFailed() {
    AtomicReference<NodeId> order = new AtomicReference<>();
    TransactionId victim = queueRefused(tx -> order.set(tx.insert(bolt, "order", Map.of())));
    sync(rep);

    Verdict verdict =
        upload(INTRUDER, createSuccessor(victim, rep.getDevice().getWatermark(), order.get()));

    assertThat(verdict).returns(false, Verdict::hasDependsOn).returns(false, Verdict::hasConflict);
  }

  @Test
  void extendsNoRecordedGrantThroughPredecessorWithoutSecret() {
    Transaction victim =
        rep.getDevice().transact(tx -> tx.insert(acme, "", Map.of())).transaction();
    sendSync(INTRUDER, createRequest(victim.getId()).setSkipDownload(false));
    long base = frames.getLast().getEnd().getWatermark();
    commit(office, tx -> tx.move(acme, east));
    Transaction withoutSecret =
        victim.toBuilder().clearStoreSecret().setId(victim.getId().toBuilder().setNonce(1)).build();
    SyncRequest.Builder request = createRequest(victim.getId()).addTransactions(withoutSecret);
    rep.getMonitor().getRecorder().recordRequest(request.build());
    rep.getMonitor().getRecorder().recordVerdicts(sendSync(rep.getPrincipal(), request));

    NodeId inserted =
        NodeId.ofInserted(withoutSecret.getId(), 0, withoutSecret.getOperations(0).getInsert());

    Verdict verdict = upload(INTRUDER, createSuccessor(withoutSecret.getId(), base, inserted));

    assertThat(verdict.getError().getCode()).isEqualTo(ErrorCode.NOT_AUTHORIZED);
  }

  @Test
  void confirmsNoGuessOfTheContent() {
    Transaction victim = rep.getDevice().transact(tx -> tx.set(bolt, "phone", "2")).transaction();
    sync(rep);

    Verdict verdict = upload(INTRUDER, victim.toBuilder().clearStoreSecret().build());

    assertThat(verdict.getError().getCode()).isEqualTo(ErrorCode.ID_REUSED);
  }

  @Test
  void tellsOnlyTheAuthorWhoResolvedItsRefusal() {
    TransactionId victim = queueRefused(_ -> {});
    sync(rep);
    office.getDevice().dismiss(victim, rep.getDevice().getRefusals());
    sync(office);
    SyncRequest.Builder request = createRequest(victim).addUnresolvedNonces(victim.getNonce());

    assertThat(sendSync(rep.getPrincipal(), request).getResolutions(0).getResolvedBy().getAuthor())
        .isEqualTo("office");
    assertThat(sendSync(INTRUDER, request).getResolutions(0).getResolvedBy().getAuthor()).isEmpty();
  }

  /** A node in another partition is not among the facts of the first round. */
  @Test
  void rejectsNonceOfNodeThatOnlyTheEvaluationReaches() {
    Transaction transaction =
        Transaction.newBuilder()
            .setId(TransactionIds.create(1, west.group()))
            .addOperations(
                Operation.newBuilder()
                    .setInsert(
                        Insert.newBuilder().setParent(NodeId.ROOT.toBytes()).setName("west")))
            .build();

    assertThat(upload(SimulatedCluster.OPERATOR, transaction).getError().getMessage())
        .contains("part of the ID of an existing node");
  }

  @Test
  void leavesTheStoreItsShareOfTheQueue() {
    TransactionId victim = commit(rep, tx -> tx.set(acme, "phone", "2"));
    simulation.getNodes().forEach(node -> node.setSchedulerDelay("raft-log", 50));
    // Each node has at most 8 uploads in flight to a shard.
    for (int nonce = 1; nonce <= 16; nonce++) {
      Transaction empty =
          Transaction.newBuilder().setId(victim.toBuilder().setNonce(nonce)).build();
      var _ = startSync(nonce % 2, INTRUDER, createRequest(victim).addTransactions(empty));
    }
    simulation.runFor(20);

    CompletableFuture<Void> sync = startSync(2, rep.getPrincipal(), createRequest(victim));

    simulation.runUntil("the sync to end", 60_000, sync::isDone);
    assertThat(sync).isCompleted();
  }

  @Test
  void cannotTakeTheIdOfALostCommit() {
    commit(rep, tx -> tx.set(acme, "phone", "2"));
    BackupOperator.Backup backup = createBackup();
    TransactionId victim = commit(rep, tx -> tx.add(acme, "stock", -1));
    restoreBackup(backup);
    upload(INTRUDER, Transaction.newBuilder().setId(victim).build());

    assertCommitted(victim);
    restoreBackup(createBackup());
    assertCommitted(victim);
    assertThat(getNumber("/west/acme", "stock")).isEqualTo(9);
  }

  @Test
  void cannotTakeAnIdOfAStoreThatTheBackupKnows() {
    commit(rep, tx -> tx.add(acme, "stock", -1));

    assertResendWithoutClaimCommits();
  }

  /** The backup has no transaction of the store. */
  @Test
  void inboxGetsOneCopyOfAResendWhoseIdIsTaken() {
    BackupOperator.Backup backup = createBackup();
    Transaction victim =
        rep.getDevice()
            .transact(tx -> tx.insert(tx.insert(acme, "4711", Map.of()), "line", Map.of()))
            .transaction();
    sync(rep);
    restoreBackup(backup);
    upload(INTRUDER, Transaction.newBuilder().setId(victim.getId()).build());

    List<Verdict> verdicts =
        List.of(upload(rep.getPrincipal(), victim), upload(rep.getPrincipal(), victim));
    List<TransactionRecord> copies =
        listInbox().stream()
            .filter(entry -> entry.getAuthor().equals(rep.getPrincipal().subject()))
            .toList();
    // This discards the uploads, which are not part of the checked history.
    restoreBackup(backup);

    assertThat(verdicts)
        .allMatch(verdict -> verdict.getTransaction().equals(victim.getId()))
        .allMatch(verdict -> verdict.getError().getCode() == ErrorCode.ID_REUSED);
    assertThat(copies).hasSize(1);
    Transaction copy = copies.getFirst().getTransaction();
    assertThat(NodeId.of(copy.getOperations(1).getInsert().getParent()))
        .isEqualTo(NodeId.ofInserted(copy.getId(), 0, copy.getOperations(0).getInsert()));
  }

  @Test
  void cannotDisplaceATransactionAfterUsingItsHomeKeyBeforeTheBackup() {
    TransactionId first = commit(rep, tx -> tx.add(acme, "stock", -1));
    Transaction.Builder empty =
        Transaction.newBuilder().setStoreSecret(1).setEpoch(Epochs.INITIAL.getCurrent());
    upload(INTRUDER, empty.setId(first.toBuilder().setNonce(1)).build());
    restoreBackup(createBackup());
    TransactionId victim = commit(rep, tx -> tx.add(acme, "stock", -1));

    Verdict verdict = upload(INTRUDER, empty.setId(victim).build());

    assertThat(verdict.getError().getCode()).isEqualTo(ErrorCode.ID_REUSED);
  }

  /** An SDK before 0.4.0 resends without a claim. */
  private void assertResendWithoutClaimCommits() {
    BackupOperator.Backup backup = createBackup();
    Transaction victim = rep.getDevice().transact(tx -> tx.add(acme, "stock", -1)).transaction();
    sync(rep);
    restoreBackup(backup);
    upload(INTRUDER, Transaction.newBuilder().setId(victim.getId()).build());

    Verdict verdict = upload(rep.getPrincipal(), victim);
    // This discards the two uploads, which are not part of the checked history.
    restoreBackup(backup);

    assertThat(verdict.getStatus()).as("%s", verdict).isEqualTo(VerdictStatus.COMMITTED);
  }

  private static Transaction createSuccessor(TransactionId predecessor, long base, NodeId node) {
    SetField.Builder set =
        SetField.newBuilder()
            .setNode(node.toBytes())
            .setField("phone")
            .setValue(Values.ofText("9"));
    return Transaction.newBuilder()
        .setId(predecessor.toBuilder().setNonce(~predecessor.getNonce()))
        .setBase(base)
        .setEpoch(Epochs.INITIAL.getCurrent())
        .setPredecessorNonce(predecessor.getNonce())
        .setPendingPredecessorCount(1)
        .addOperations(Operation.newBuilder().setSet(set))
        .build();
  }

  private static SyncRequest.Builder createRequest(TransactionId id) {
    return SyncRequest.newBuilder()
        .setProtocolVersion(Limits.PROTOCOL_VERSION)
        .setHomeKey(id.getHomeKey())
        .setSkipDownload(true);
  }

  private Verdict upload(Principal principal, Transaction transaction) {
    return sendSync(principal, createRequest(transaction.getId()).addTransactions(transaction))
        .getVerdicts(0);
  }

  /** The request is not part of the checked history. */
  private CompletableFuture<Void> startSync(
      int nodeIndex, Principal principal, SyncRequest.Builder request) {
    return cluster
        .findNode(cluster.getUrls().get(nodeIndex))
        .sync(
            principal,
            SimulatedLink.toInput(request.build()),
            frame -> {
              frames.add(frame);
              return CompletableFuture.completedFuture(null);
            });
  }

  private VerdictBatch sendSync(Principal principal, SyncRequest.Builder request) {
    frames.clear();
    cluster.call((_, _) -> startSync(0, principal, request));
    VerdictBatch.Builder batch = VerdictBatch.newBuilder();
    frames.forEach(frame -> batch.mergeFrom(frame.getVerdicts()));
    return batch.build();
  }
}
