package io.nomadtree.server.validation;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.codec.DecodedTransaction;
import io.nomadtree.core.rules.RuleViolationException;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.NodeHistory;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the failed predecessors whose effects the current transaction needs. Its verdict describes
 * only the first failure. Use it once the effects of the transaction are undone.
 */
record DependencyFinder(
    TreeFacts tree,
    TreeEffects effects,
    Chain chain,
    AuthorHistory author,
    AccessCheck accessCheck) {

  /**
   * Adds those that were to ensure a node which is not live, or to write a field whose guard is
   * false. {@link AuthorView#listInsertDependencies} has the others.
   */
  void collectDependencies(Set<TransactionId> ids) {
    ChainLink current = chain.getCurrent();
    if (!chain.hasFailedPendingPredecessor() || !current.transaction.defects().isEmpty()) {
      return;
    }
    Set<Fact> visitedFacts = new HashSet<>();
    MissingFact.forEach(
        current.operations,
        operation -> {
          for (NodeId node : DecodedTransaction.listUsedNodes(operation)) {
            Fact existence = Fact.ofExistence(node);
            if (node.isEnsured() && visitedFacts.add(existence)) {
              addDependency(
                  node,
                  chain
                      .getView()
                      .findLastFailed(existence, own -> own.getKind() == OperationKind.ENSURE),
                  () -> !isLive(node, NodeHistory.LATEST) && !isLive(node, chain.getBase()),
                  ids);
            }
          }
          if (operation instanceof DecodedOperation.Ensuring ensure) {
            visitedFacts.add(Fact.ofExistence(ensure.node()));
          } else if (operation instanceof DecodedOperation.FieldAccess access) {
            Fact field = Fact.ofField(access.node(), access.field());
            if (visitedFacts.add(field) && canDependOnValue(access)) {
              addDependency(
                  access.node(),
                  chain.getView().findLastFailed(field, _ -> true),
                  () -> isGuardFalse(access) && author.isWrittenByChain(field, chain.getBase()),
                  ids);
            }
          }
        });
  }

  /** In a lost view, a bound can lack the work of any device. */
  private boolean canDependOnValue(DecodedOperation.FieldAccess access) {
    boolean hasBound = access.min() != null || access.max() != null;
    return !access.isOverwrite()
        && access.otherwise().isEmpty()
        && !access.isReplayed()
        && (access.expected() != null || (hasBound && !chain.hasLostView()));
  }

  private boolean isGuardFalse(DecodedOperation.FieldAccess access) {
    if (!isLive(access.node(), NodeHistory.LATEST)) {
      return false;
    }
    Cell cell = new Cell(access.node(), access.field());
    effects.lockField(cell, access);
    return access.checkGuard(tree.getValue(cell)) != null;
  }

  private boolean isLive(NodeId node, long timestamp) {
    return tree.getLiveHeader(node, timestamp) != null;
  }

  private void addDependency(
      NodeId node,
      @Nullable OwnOperation failed,
      BooleanSupplier isNeeded,
      Set<TransactionId> ids) {
    try {
      if (failed != null
          && Objects.equals(
              tree.readOptionalFacts(() -> accessCheck.allowsRead(node) && isNeeded.getAsBoolean()),
              true)) {
        ids.add(failed.link().envelope.getId());
      }
    } catch (Failure | RuleViolationException _) {
      // The history is pruned, or a rule forbids the operation.
      // The verdict is already decided.
    }
  }
}
