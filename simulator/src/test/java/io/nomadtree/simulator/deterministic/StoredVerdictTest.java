package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Resolve;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.sync.NodeService;
import io.nomadtree.server.sync.SyncInput;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resends of hand-encoded uploads, before and after their operations are pruned. */
class StoredVerdictTest {
  private static final long HOME_KEY = 7;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation, 3, 2, new RetentionPolicy(Duration.ofSeconds(1), Duration.ofMinutes(1)));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void comparesTheContentOfAResendAndNotItsEncoding(boolean isPruned) {
    Transaction first = createInsert(1, "a");
    Transaction second = createInsert(2, "b").toBuilder().setPredecessorNonce(1).build();
    List<Verdict> verdicts = upload(first.toByteString(), encodeIdLast(second));
    assertThat(verdicts).extracting(Verdict::getStatus).containsOnly(VerdictStatus.COMMITTED);
    if (isPruned) {
      for (int nonce = 10; nonce < 30; nonce++) {
        upload(createInsert(nonce, "").toByteString());
        simulation.runFor(1000);
      }
    }

    assertThat(find(second.getId()))
        .extracting(TransactionRecord::getTransaction)
        .containsExactly(isPruned ? second.toBuilder().clearOperations().build() : second);
    assertThat(upload(encodeIdLast(first), second.toByteString())).isEqualTo(verdicts);
    assertThat(upload(createInsert(1, "c").toByteString()))
        .extracting(verdict -> verdict.getError().getCode())
        .containsExactly(ErrorCode.ID_REUSED);
  }

  @Test
  void storesNoClaimThatIsLargerThanItsTransaction() {
    BackupOperator.Backup backup = new BackupOperator(simulation, cluster).createBackup();
    Simulation next = new Simulation(2);
    SimulatedCluster restored =
        new SimulatedCluster(next, 3, 2, RetentionPolicy.DEFAULT, /* isRestoreTarget= */ true);
    new BackupOperator(next, restored).restoreBackup(backup);
    Claim claim =
        Claim.newBuilder()
            .setTimestamp(backup.timestamp() + 1)
            .addAllFallbackIndexes(Collections.nCopies(1000, 0))
            .build();

    List<Verdict> verdicts =
        upload(
            restored,
            SyncRequest.newBuilder().putClaims(1, claim),
            createInsert(1, "a").toByteString());

    assertThat(verdicts.getFirst().getClaim().getFallbackIndexesList()).containsExactly(0);
  }

  @Test
  void rejectsATransactionWithInvalidUtf8AndStoresNothing() {
    Transaction transaction = createInsert(1, "a");
    byte[] bytes = transaction.toByteArray();
    bytes[bytes.length - 1] = (byte) 0xFF;

    assertThatThrownBy(() -> upload(ByteString.copyFrom(bytes)))
        .cause()
        .isInstanceOfSatisfying(
            NomadtreeException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.MALFORMED));
    assertThat(find(transaction.getId())).isEmpty();
  }

  @Test
  void failsAnOperationWithAnUnknownFieldAndKeepsItWhole() {
    Transaction.Builder builder = createInsert(1, "a").toBuilder();
    builder
        .getOperationsBuilder(0)
        .getInsertBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().mergeVarintField(14, 1).build());
    Transaction transaction = builder.build();

    assertThat(upload(transaction.toByteString()))
        .extracting(verdict -> verdict.getError().getCode())
        .containsExactly(ErrorCode.UNSUPPORTED_VERSION);
    assertThat(find(transaction.getId()))
        .extracting(TransactionRecord::getTransaction)
        .containsExactly(transaction);
  }

  /** The retry is encoded as the TypeScript SDK 0.1.0 does, which drops with_children. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsTheRetryOfAMergeWithoutAHash(boolean withChildren) {
    Transaction duplicate = createInsert(1, "duplicate");
    Transaction survivor = createInsert(2, "survivor");
    long base =
        upload(
                duplicate.toByteString(),
                survivor.toBuilder().setPredecessorNonce(1).build().toByteString())
            .getLast()
            .getTimestamp();
    Merge merge =
        Merge.newBuilder()
            .setNode(getInsertedId(duplicate))
            .setInto(getInsertedId(survivor))
            .build();
    Transaction failed =
        createInsert(3, "survivor").toBuilder()
            .setBase(base)
            .addOperations(
                Operation.newBuilder().setMerge(merge.toBuilder().setWithChildren(withChildren)))
            .build();
    assertThat(upload(failed.toByteString()).getFirst().getStatus())
        .isEqualTo(VerdictStatus.INVALID);
    Transaction retry =
        Transaction.newBuilder()
            .setId(TransactionIds.create(HOME_KEY, 4))
            .setBase(base)
            .addOperations(
                Operation.newBuilder()
                    .setResolve(Resolve.newBuilder().setTransaction(failed.getId())))
            .addOperations(Operation.newBuilder().setMerge(merge))
            .build();

    Verdict verdict = upload(retry.toByteString()).getFirst();

    assertThat(verdict.getError().getCode()).isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
  }

  private static ByteString getInsertedId(Transaction transaction) {
    return NodeId.ofInserted(transaction.getId(), 0, transaction.getOperations(0).getInsert())
        .toBytes();
  }

  private static Transaction createInsert(long nonce, String name) {
    Insert.Builder insert = Insert.newBuilder().setParent(NodeId.ROOT.toBytes()).setName(name);
    return Transaction.newBuilder()
        .setId(TransactionIds.create(HOME_KEY, nonce))
        .addOperations(Operation.newBuilder().setInsert(insert))
        .build();
  }

  private static ByteString encodeIdLast(Transaction transaction) {
    return transaction.toBuilder()
        .clearId()
        .build()
        .toByteString()
        .concat(Transaction.newBuilder().setId(transaction.getId()).build().toByteString());
  }

  private List<Verdict> upload(ByteString... transactions) {
    return upload(cluster, SyncRequest.newBuilder(), transactions);
  }

  private static List<Verdict> upload(
      SimulatedCluster target, SyncRequest.Builder request, ByteString... transactions) {
    SyncInput input =
        new SyncInput(
            request
                .setProtocolVersion(Limits.PROTOCOL_VERSION)
                .setHomeKey(HOME_KEY)
                .setSkipDownload(true)
                .build(),
            Stream.of(transactions)
                .map(bytes -> new SyncInput.SerializedTransaction(bytes, 0, 1))
                .toList());
    List<Verdict> verdicts = new ArrayList<>();
    NodeService.FrameSink sink =
        frame -> {
          verdicts.addAll(frame.getVerdicts().getVerdictsList());
          return CompletableFuture.completedFuture(null);
        };
    target.call((node, principal) -> node.sync(principal, input, sink));
    return verdicts;
  }

  private List<TransactionRecord> find(TransactionId id) {
    FindTransactionsRequest request =
        FindTransactionsRequest.newBuilder().setTransaction(id).build();
    return cluster
        .call((node, principal) -> node.findTransactions(principal, request))
        .getRecordsList();
  }
}
