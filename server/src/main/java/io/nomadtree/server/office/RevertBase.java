package io.nomadtree.server.office;

import static io.nomadtree.server.office.NodeFacts.createFact;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.OperationNodes;
import io.nomadtree.core.Operations;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.erasure.CopyFinder;
import io.nomadtree.server.proto.NodeFact;
import io.nomadtree.server.proto.NodeFact.Kind;
import io.nomadtree.server.proto.RevertDryRunState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A snapshot with the earlier reverts of a dry run on top. Not thread-safe. */
final class RevertBase {
  private final SnapshotTree snapshot;
  private final List<Transaction> reverts = new ArrayList<>();
  private final Map<NodeFact, Set<TransactionId>> revertsByFact = new HashMap<>();
  private final Map<NodeId, CopyFinder.Copy> copiesByOriginal = new HashMap<>();
  private DraftTree tree;

  RevertBase(SnapshotTree snapshot) {
    this.snapshot = snapshot;
    tree = new DraftTree(snapshot);
  }

  /** Continues after the pages that have yielded {@code state}. */
  static RevertBase restoreState(ClusterAccess cluster, RevertDryRunState state) {
    RevertBase base =
        new RevertBase(new SnapshotTree(cluster, cluster.checkPast(state.getTimestamp())));
    for (Transaction revert : state.getRevertsList()) {
      base.addRevert(revert);
      revert.getOperationsList().stream()
          .filter(
              operation -> operation.hasMove() || operation.hasRename() || operation.hasEnsure())
          .forEach(
              operation -> base.snapshot.expectNodes(OperationNodes.listRequiredNodes(operation)));
    }
    base.discardDraft();
    return base;
  }

  RevertDryRunState getState() {
    RevertDryRunState.Builder state =
        RevertDryRunState.newBuilder().setTimestamp(snapshot.getTimestamp());
    for (Transaction revert : reverts) {
      state
          .addRevertsBuilder()
          .setId(revert.getId())
          .addAllOperations(revert.getOperationsList())
          .getMetadataBuilder()
          .setNodeCopies(revert.getMetadata().getNodeCopies());
    }
    return state.build();
  }

  /** A plan applies its operations to the result. Then add its revert, or discard them. */
  DraftTree getTree() {
    return tree;
  }

  /** Returns the added reverts, oldest first. */
  List<Transaction> getReverts() {
    return reverts;
  }

  void addRevert(Transaction revert) {
    reverts.add(revert);
    CopyFinder.decodeCopies(revert.getMetadata().getNodeCopies())
        .forEach(pair -> copiesByOriginal.put(pair.original(), pair));
    forEachOperation(
        revert,
        (operation, createdNode) -> {
          NodeFact fact = NodeFacts.getReversedFact(operation, createdNode);
          List<Kind> kinds =
              switch (fact.getKind()) {
                case FIELD -> List.of(Kind.FIELD, Kind.COUNTER_ORIGIN);
                case COUNTER_ORIGIN -> List.of(Kind.FIELD);
                default -> List.of(fact.getKind());
              };
          kinds.forEach(
              kind ->
                  revertsByFact
                      .computeIfAbsent(fact.toBuilder().setKind(kind).build(), _ -> new HashSet<>())
                      .add(revert.getId()));
        });
  }

  /** Removes the operations from the tree that belong to no added revert. */
  void discardDraft() {
    tree = new DraftTree(snapshot);
    reverts.forEach(revert -> forEachOperation(revert, tree::applyOperation));
  }

  /** Returns the copies that the added reverts have made of {@code originals}. */
  List<CopyFinder.Copy> listCopies(List<NodeId> originals) {
    return originals.stream().map(copiesByOriginal::get).filter(Objects::nonNull).toList();
  }

  /** Returns a new set of the added reverts that write {@code fact}. */
  Set<TransactionId> listWriters(NodeFact fact) {
    Set<TransactionId> writers = new HashSet<>(revertsByFact.getOrDefault(fact, Set.of()));
    writers.addAll(
        revertsByFact.getOrDefault(
            createFact(Kind.EXISTENCE, NodeId.of(fact.getNode())), Set.of()));
    return writers;
  }

  private static void forEachOperation(
      Transaction revert, BiConsumer<Operation, @Nullable NodeId> action) {
    for (int index = 0; index < revert.getOperationsCount(); index++) {
      Operation operation = revert.getOperations(index);
      action.accept(operation, Operations.findCreatedNode(revert.getId(), index, operation));
    }
  }
}
