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
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.commit.Trials;
import io.nomadtree.server.download.ClusterClock;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.InspectedNode;
import io.nomadtree.server.proto.NodeInspection;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.proto.Trial;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.rpc.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;

/**
 * Removes erased values from the current tree with an ordinary transaction of the erasure's author.
 * Rules apply to it, and downloads and the feed carry it. Thread-safe.
 */
public record Remover(ErasureCalls calls, ClusterClock clock, LongSupplier random) {
  private static final String LABEL = "erasure";
  private static final int MAX_ATTEMPT_COUNT = 10;

  /** Yields the nodes that {@code request}, which has no timestamp and no nodes yet, has now. */
  public CompletableFuture<Members> collectMembers(StoredErasure request, CopyFinder copyFinder) {
    return clock
        .probeAll()
        .thenCompose(
            timestamp -> MemberCollector.collectMembers(calls, copyFinder, request, timestamp));
  }

  /**
   * Removes the values of {@code request}, and yields it with its timestamp and nodes. A dry run
   * judges the transaction and stores nothing.
   *
   * @param removalId the transaction's ID, which only a commit uses up
   */
  public CompletableFuture<ErasureDocument> removeValues(
      StoredErasure request, TransactionId removalId, CopyFinder copyFinder, boolean isDryRun) {
    return commitRemoval(request, removalId, base -> planRemoval(request, base), isDryRun, 1)
        .thenCompose(timestamp -> createDocument(request, copyFinder, timestamp));
  }

  /**
   * Yields {@code request} with its nodes, for a removal that has committed at {@code timestamp}.
   */
  public CompletableFuture<ErasureDocument> createDocument(
      StoredErasure request, CopyFinder copyFinder, long timestamp) {
    return MemberCollector.collectMembers(calls, copyFinder, request, timestamp)
        .thenApply(Members::document);
  }

  public TransactionId createRandomId() {
    return TransactionIds.create(random.getAsLong() | 1, random.getAsLong() | 1);
  }

  /**
   * Removes what was written to the target since, and yields {@code document} with its {@code
   * through}. A predecessor that is live again at that timestamp is no member any more.
   */
  CompletableFuture<ErasureDocument> seal(ErasureDocument document) {
    Redaction redaction = new Redaction(document);
    return commitRemoval(
            document.getErasure(),
            createRandomId(),
            base -> planLateRemoval(redaction, base),
            /* isDryRun= */ false,
            1)
        .thenCompose(
            through ->
                inspectNodes(redaction.listNodes(), through)
                    .thenApply(
                        nodes -> new MemberTree(redaction, nodes).createSealedDocument(through)));
  }

  private CompletableFuture<Long> commitRemoval(
      StoredErasure erasure,
      TransactionId id,
      LongFunction<CompletableFuture<List<Operation>>> planner,
      boolean isDryRun,
      int attemptNumber) {
    return clock
        .probeAll()
        .thenCompose(
            base ->
                planner
                    .apply(base)
                    .thenCompose(
                        operations ->
                            operations.isEmpty()
                                ? CompletableFuture.completedFuture(base)
                                : uploadOperations(erasure, id, operations, base, isDryRun)
                                    .thenCompose(
                                        verdict -> {
                                          if (verdict.getStatus() == VerdictStatus.REFUSED
                                              && attemptNumber < MAX_ATTEMPT_COUNT) {
                                            return commitRemoval(
                                                erasure, id, planner, isDryRun, attemptNumber + 1);
                                          }
                                          checkCommitted(verdict);
                                          return CompletableFuture.completedFuture(
                                              isDryRun ? base : verdict.getTimestamp());
                                        })));
  }

  /** It names the absent fields too, so that the rules judge all that the erasure destroys. */
  private CompletableFuture<List<Operation>> planRemoval(StoredErasure request, long base) {
    NodeId target = NodeId.of(request.getNode());
    return inspectNodes(List.of(target), base)
        .thenApply(
            inspected -> {
              InspectedNode result = Objects.requireNonNull(inspected.get(target));
              if (!result.getIsLive()) {
                return List.of();
              }
              if (request.getFieldsCount() == 0) {
                Delete.Builder delete = Delete.newBuilder().setNode(request.getNode());
                return List.of(Operation.newBuilder().setDelete(delete).build());
              }
              return request.getFieldsList().stream()
                  .map(field -> createRemoval(target, field, result))
                  .toList();
            });
  }

  private CompletableFuture<List<Operation>> planLateRemoval(Redaction redaction, long base) {
    return inspectNodes(redaction.listNodes(), base)
        .thenApply(
            inspected -> {
              List<Operation> operations = new ArrayList<>();
              new MemberTree(redaction, inspected)
                  .forEachLiveTargetNode(
                      (node, result) ->
                          result.getFieldsList().stream()
                              .filter(field -> redaction.erasesField(node, field))
                              .forEach(
                                  field -> operations.add(createRemoval(node, field, result))));
              return operations;
            });
  }

  private CompletableFuture<Map<NodeId, InspectedNode>> inspectNodes(
      List<NodeId> nodes, long timestamp) {
    return calls.inspectNodes(
        nodes, NodeInspection.newBuilder().setTimestamp(timestamp).setListsFields(true).build());
  }

  /** It observes no value, so it holds none, and is refused after a concurrent write. */
  private static Operation createRemoval(NodeId node, String field, InspectedNode state) {
    SetField.Builder set =
        SetField.newBuilder().setNode(node.toBytes()).setField(field).setValue(Values.ABSENT);
    return Operation.newBuilder()
        .setSet(state.getFieldsList().contains(field) ? set : set.setObserved(Values.ABSENT))
        .build();
  }

  private CompletableFuture<Verdict> uploadOperations(
      StoredErasure erasure,
      TransactionId id,
      List<Operation> operations,
      long base,
      boolean isDryRun) {
    Transaction.Builder transaction =
        Transaction.newBuilder()
            .setId(id)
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
