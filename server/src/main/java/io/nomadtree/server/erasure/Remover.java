package io.nomadtree.server.erasure;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Delete;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.commit.Trials;
import io.nomadtree.server.download.ClusterClock;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.NodeInspection;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.proto.Trial;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.rpc.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Removes erased values from the current tree with an ordinary transaction of the erasure's author.
 * Rules apply to it, and downloads and the feed carry it. Thread-safe.
 */
public record Remover(ErasureCalls calls, ClusterClock clock, LongSupplier random) {
  private static final String LABEL = "erasure";
  private static final int MAX_ATTEMPT_COUNT = 10;

  /**
   * Removes the values of {@code request}, which has no timestamp and no nodes yet, and yields it
   * with those. A dry run judges the transaction and stores nothing.
   */
  public CompletableFuture<ErasureDocument> removeValues(
      StoredErasure request, CopyFinder copyFinder, boolean isDryRun) {
    return clock
        .probeAll()
        .thenCompose(
            timestamp -> MemberCollector.collectMembers(calls, copyFinder, request, timestamp))
        .thenCompose(planned -> commitRemoval(planned, request.getFieldsCount() == 0, isDryRun, 1))
        .thenCompose(
            timestamp -> MemberCollector.collectMembers(calls, copyFinder, request, timestamp));
  }

  /** Removes what was written since, and yields a timestamp at which no field has a value. */
  CompletableFuture<Long> removeLateValues(ErasureDocument document) {
    return commitRemoval(document, /* deletesNode= */ false, /* isDryRun= */ false, 1);
  }

  private CompletableFuture<Long> commitRemoval(
      ErasureDocument document, boolean deletesNode, boolean isDryRun, int attemptNumber) {
    return clock
        .probeAll()
        .thenCompose(
            base ->
                planOperations(document, deletesNode, base)
                    .thenCompose(
                        operations ->
                            operations.isEmpty()
                                ? CompletableFuture.completedFuture(base)
                                : uploadOperations(
                                        document.getErasure(), operations, base, isDryRun)
                                    .thenCompose(
                                        verdict -> {
                                          if (verdict.getStatus() == VerdictStatus.REFUSED
                                              && attemptNumber < MAX_ATTEMPT_COUNT) {
                                            return commitRemoval(
                                                document, deletesNode, isDryRun, attemptNumber + 1);
                                          }
                                          checkCommitted(verdict);
                                          return CompletableFuture.completedFuture(
                                              isDryRun ? base : verdict.getTimestamp());
                                        })));
  }

  private CompletableFuture<List<Operation>> planOperations(
      ErasureDocument document, boolean deletesNode, long base) {
    Redaction redaction = new Redaction(document);
    NodeInspection query =
        NodeInspection.newBuilder().setTimestamp(base).setListsFields(!deletesNode).build();
    return calls
        .inspectNodes(
            deletesNode
                ? List.of(NodeId.of(document.getErasure().getNode()))
                : redaction.listNodes(),
            query)
        .thenApply(
            inspected -> {
              List<Operation> operations = new ArrayList<>();
              inspected.forEach(
                  (node, result) -> {
                    if (deletesNode && result.getIsLive()) {
                      operations.add(
                          Operation.newBuilder()
                              .setDelete(Delete.newBuilder().setNode(node.toBytes()))
                              .build());
                    }
                    result.getFieldsList().stream()
                        .filter(field -> redaction.erasesField(node, field))
                        .forEach(field -> operations.add(createRemoval(node, field)));
                  });
              return operations;
            });
  }

  /** It observes nothing, so it holds no value, and is refused after a concurrent write. */
  private static Operation createRemoval(NodeId node, String field) {
    return Operation.newBuilder()
        .setSet(
            SetField.newBuilder().setNode(node.toBytes()).setField(field).setValue(Values.ABSENT))
        .build();
  }

  private CompletableFuture<Verdict> uploadOperations(
      StoredErasure erasure, List<Operation> operations, long base, boolean isDryRun) {
    Transaction.Builder transaction =
        Transaction.newBuilder()
            .setId(TransactionIds.create(random.getAsLong() | 1, random.getAsLong() | 1))
            .setBase(base)
            .addAllOperations(operations)
            .setMetadata(
                Metadata.newBuilder()
                    .setLabel(LABEL)
                    .setBusinessKey(ErasureRegistry.formatId(erasure.getId())));
    return clock
        .getEpochs()
        .thenCompose(
            epochs ->
                Trials.uploadTrial(
                    calls.router(),
                    erasure.getAuthor(),
                    erasure.getGrants(),
                    transaction.setEpoch(epochs.getCurrent()).build(),
                    base,
                    Trial.newBuilder().setStoresCommit(!isDryRun).build()));
  }

  private static void checkCommitted(Verdict verdict) {
    if (verdict.getStatus() == VerdictStatus.REFUSED) {
      throw Futures.createUnavailable(
          "concurrent writes have refused the removal %d times (%s); repeat the request"
              .formatted(MAX_ATTEMPT_COUNT, verdict.getGuardFailure()));
    }
    if (verdict.getStatus() != VerdictStatus.COMMITTED) {
      throw new NomadtreeException(verdict.getError());
    }
  }
}
