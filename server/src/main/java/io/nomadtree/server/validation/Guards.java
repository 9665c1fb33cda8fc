package io.nomadtree.server.validation;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.proto.NodeFact;
import io.nomadtree.server.shard.CommutingRuns;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Evaluates tree operations by the rules of docs/concepts/validation.md. The result depends only on
 * the operation, the facts and the chain. For one thread at a time.
 */
public final class Guards {
  private final Chain chain;

  private final NodeResolver resolver;
  private final FieldGuards fields;
  private final PositionGuards positions;
  private final EndingGuards endings;
  private final ChildrenGuard children;
  private final CauseFinder causes;
  private final RedirectGuard redirects;
  private final DependencyFinder dependencies;
  private final UnchangedFactGuard unchangedFacts;

  public Guards(
      TreeFacts tree, TreeEffects effects, Chain chain, AccessCheck access, CommutingRuns runs) {
    this.chain = chain;
    FactHistory history = new FactHistory(tree);
    AuthorHistory author = new AuthorHistory(tree, history, chain);
    SuccessorGuard successors =
        new SuccessorGuard(tree, history, chain, new StampedFieldWriters(tree, chain, runs));
    resolver = new NodeResolver(tree, effects, chain, access, successors);
    fields = new FieldGuards(tree, effects, chain, author, resolver, access, successors);
    positions = new PositionGuards(tree, effects, chain, author, resolver, access, successors);
    endings =
        new EndingGuards(
            tree,
            effects,
            chain,
            resolver,
            positions,
            new DiscardGuard(tree, history, chain, author, access),
            new ReferenceGuard(tree, history, chain, author),
            successors);
    children = new ChildrenGuard(tree, chain, author, resolver);
    causes = new CauseFinder(tree, history, chain);
    redirects = new RedirectGuard(tree, chain, access);
    unchangedFacts = new UnchangedFactGuard(tree, history, chain);
    dependencies = new DependencyFinder(tree, effects, chain, author, access);
  }

  /** Call it after {@link Chain#begin}. */
  public void beginTransaction() {
    endings.beginTransaction();
    redirects.beginTransaction();
  }

  /**
   * Call it before the first operation of the chain's current transaction.
   *
   * @throws Failure if a commit above the base has written one of {@code facts}
   * @throws MissingFact if the outcome needs another round
   */
  public void requireUnchanged(List<NodeFact> facts) {
    MissingFact.forEach(facts, unchangedFacts::checkFact);
  }

  /**
   * Checks the guards of an operation of the chain's current transaction, and passes on its
   * effects. A {@code resolve} is not a tree operation.
   *
   * @throws FailedGuard if a guard is false
   * @throws Failure if the transaction is invalid for another reason
   * @throws MissingFact if the outcome needs another round
   */
  public void evaluateOperation(DecodedOperation operation, Writer writer) {
    chain.setOperationIndex(writer.operationIndex());
    resolver.beginOperation(writer);
    redirects.checkOperation();

    switch (operation) {
      case DecodedOperation.Insertion insertion -> positions.insert(insertion, writer);
      case DecodedOperation.Ensuring ensure -> positions.ensure(ensure, writer);
      case DecodedOperation.FieldAccess access -> fields.evaluate(access, writer);
      case DecodedOperation.Other other -> evaluateOther(other.operation(), writer);
    }
  }

  private void evaluateOther(Operation operation, Writer writer) {
    switch (operation.getKindCase()) {
      case MOVE -> positions.move(operation.getMove(), writer);
      case RENAME -> positions.rename(operation.getRename(), writer);
      case DELETE -> endings.delete(operation.getDelete(), writer);
      case MERGE -> endings.merge(operation.getMerge(), writer);
      case EXPECT_CHILDREN -> children.check(operation.getExpectChildren());
      default -> throw new IllegalStateException("unexpected " + operation.getKindCase());
    }
  }

  /** Adds what the retries of the failed transaction need. Call it once its effects are undone. */
  public void addDependencies(Verdict.Builder verdict) {
    Set<TransactionId> ids = new LinkedHashSet<>(chain.getView().listInsertDependencies());
    try {
      dependencies.collectDependencies(ids);
    } catch (MissingFact _) {
      // It causes another round.
    }
    ids.remove(verdict.getDependsOn());
    // A dependent's verdict begins as a copy of its predecessor's.
    verdict
        .clearOtherDependencies()
        .addAllOtherDependencies(ids)
        .clearDependencyRedirects()
        .addAllDependencyRedirects(redirects.listMissedRedirects());
  }

  /**
   * Returns the verdict for the guard that the last operation failed on. Call it before the
   * transaction's effects are undone.
   *
   * @throws MissingFact if the search needs another round
   */
  public Failure findCause(FailedGuard failed) {
    RecoveredWork recovered = chain.getRecoveredWork();
    if (recovered != null) {
      return causes.findRecoveredCause(failed, recovered);
    }
    try {
      return causes
          .findCause(failed, listInvolvedNodes(failed), endings.getExpansions())
          .withFoundValue(failed.foundValue);
    } catch (Failure pruned) {
      return pruned;
    }
  }

  /** Returns the nodes that the guard depends on, and those that their forwarding passed. */
  private List<NodeId> listInvolvedNodes(FailedGuard failed) {
    DecodedOperation operation = chain.getCurrentOperation();
    List<NodeId> named = operation.listNamedNodes();
    List<NodeId> nodes =
        switch (failed.guard) {
          case NODE_ENDED, NODE_MISSING -> List.of(failed.facts.getFirst().node());
          case VALUE_CHANGED, POSITION_CHANGED -> List.of(named.getFirst());
          // In the other kinds, each further node is the target of a reference.
          default ->
              operation instanceof DecodedOperation.Other ? named : List.of(named.getFirst());
        };
    List<NodeId> involved = new ArrayList<>(nodes);
    nodes.forEach(node -> involved.addAll(resolver.listPassedNodes(node)));
    return involved;
  }
}
