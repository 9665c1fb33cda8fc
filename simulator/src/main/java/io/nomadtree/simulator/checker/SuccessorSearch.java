package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.simulator.checker.Fact.Aspect;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the successors with which the next operation of recovered work conflicts, by clauses 3 and
 * 4 of the rule. Use an instance for one operation.
 */
final class SuccessorSearch {
  private final ModelTree tree;
  private final Chain chain;
  private final Recovery recovery;
  private final Operation operation;
  private final Set<Write> successors = new LinkedHashSet<>();

  private SuccessorSearch(ModelTree tree, Chain chain) {
    this.tree = tree;
    this.chain = chain;
    recovery = Objects.requireNonNull(chain.getRecovery());
    operation = chain.getOperation();
  }

  static List<Write> listConflicts(ModelTree tree, Chain chain, Evaluation evaluation) {
    SuccessorSearch search = new SuccessorSearch(tree, chain);
    for (ByteString id : ModelOperations.listNamedNodes(search.operation)) {
      search.checkUse(id);
      evaluation.getPassedNodes(id).forEach(node -> search.checkUse(node.getId()));
    }
    evaluation.getRedirects().stream().map(Redirect::getTo).forEach(search::checkUse);
    evaluation.getSearchedNodes().forEach(node -> search.checkUse(node.getId()));
    for (Forwarding.Lookup lookup : evaluation.getLookups()) {
      search.checkChildren(
          lookup.parent(), position -> position.holdsName(lookup.parent(), lookup.name()));
    }
    Outcome outcome =
        Objects.requireNonNullElseGet(
            evaluation.getOutcome(),
            () -> Outcome.createPlain(chain.getTransaction(), chain.getIndex()));
    if (!outcome.runsFallback() && !evaluation.repeatsConcurrentEdit()) {
      search.checkWrites(outcome.nodeId(), evaluation);
    }
    return List.copyOf(search.successors);
  }

  /** {@code nodeId} is the node that the operation creates or acts on, after forwarding. */
  private void checkWrites(ByteString nodeId, Evaluation evaluation) {
    Stream<ByteString> passedIds = evaluation.getCounterparts().stream().map(ModelNode::getId);
    if (operation.getIsErased()) {
      return;
    }
    switch (operation.getKindCase()) {
      case ENSURE -> {
        checkNotEnded(nodeId);
        passedIds
            .map(parent -> Identifiers.getEnsuredId(parent, operation.getEnsure().getName()))
            .forEach(this::checkNotEnded);
        evaluation.getRedirects().stream()
            .filter(redirect -> redirect.getFrom().equals(operation.getEnsure().getParent()))
            .forEach(redirect -> checkChildrenOfSurvivor(tree.getNode(redirect.getTo())));
      }
      case SET, REPOINT, MAX, MIN -> checkWrite(FieldOperation.of(operation).getFact());
      case ADD ->
          Stream.concat(Stream.of(nodeId), passedIds)
              .forEach(id -> checkWrite(Fact.ofField(id, operation.getAdd().getField())));
      case MOVE, RENAME -> {
        checkWrite(Fact.of(nodeId, operation.hasMove() ? Aspect.PARENT : Aspect.NAME));
        addSuccessors(tree.listImplicitEnsures(nodeId).stream());
      }
      case DELETE, MERGE -> {
        if (evaluation.getOutcome() != null && tree.getNode(nodeId).isLive()) {
          checkEnding(tree.getNode(nodeId));
        }
      }
      case INSERT, EXPECT, EXPECT_CHILDREN, RESOLVE, KIND_NOT_SET -> {}
    }
  }

  private void checkEnding(ModelNode top) {
    if (!operation.getMerge().getWithChildren()) {
      top.listSubtree().forEach(this::checkAllFacts);
      if (operation.hasMerge()) {
        checkNotEnded(operation.getMerge().getInto());
      }
      return;
    }
    Expansion expansion = Expansion.create(tree, top, tree.getNode(operation.getMerge().getInto()));
    for (Expansion.Pair pair : expansion.pairs()) {
      checkAllFacts(pair.source());
      checkNotEnded(pair.destinationId());
      if (pair.isCopy()) {
        pair.source()
            .getValues()
            .keySet()
            .forEach(field -> checkWrite(Fact.ofField(pair.destinationId(), field)));
      } else {
        checkChildrenOfSurvivor(tree.getNode(pair.destinationId()));
      }
    }
    expansion.moves().keySet().forEach(child -> checkWrite(Fact.of(child.getId(), Aspect.PARENT)));
  }

  /** The names below a survivor decide what a merge combines and an ensure adopts. */
  private void checkChildrenOfSurvivor(ModelNode survivor) {
    checkChildren(survivor, position -> position.isLiveChildOf(survivor));
  }

  /** Checks the children that have had a position which {@code isUsed} since the cut. */
  private void checkChildren(ModelNode parent, Predicate<Position> isUsed) {
    for (ModelNode child : parent.getAllChildren()) {
      Position atCut = child.findPositionAt(recovery.cut());
      List<PositionVersion> versions =
          child
              .streamVersions()
              .takeWhile(version -> version.write().getTimestamp() > recovery.cut())
              .toList();
      if ((atCut != null && isUsed.test(atCut))
          || versions.stream().anyMatch(version -> isUsed.test(version.position()))) {
        addSuccessors(
            versions.stream()
                .filter(version -> version.kind() != PositionVersion.Kind.CREATE)
                .map(PositionVersion::write));
      }
    }
  }

  private void checkAllFacts(ModelNode node) {
    addSuccessors(node.streamVersions().map(PositionVersion::write));
    addSuccessors(tree.listImplicitEnsures(node.getId()).stream());
    node.getFields().keySet().forEach(field -> checkWrite(Fact.ofField(node.getId(), field)));
    checkWrite(Fact.of(node.getId(), Aspect.CHILDREN));
  }

  private void checkWrite(Fact fact) {
    int kind = operation.getKindCase().getNumber();
    addSuccessors(
        tree.listHistories(fact).stream()
            .flatMap(history -> history.getVersionsAbove(recovery.cut()).stream())
            .map(Version::write)
            .filter(write -> !write.isRelative() || write.kind().getNumber() != kind));
  }

  private void checkNotEnded(ByteString nodeId) {
    addSuccessors(
        streamVersions(nodeId)
            .filter(version -> !version.position().isLive())
            .map(PositionVersion::write));
  }

  /** Checks a node that the operation names, or is forwarded through or to. */
  private void checkUse(ByteString nodeId) {
    checkNotEnded(nodeId);
    addSuccessors(
        streamVersions(nodeId)
            .filter(SuccessorSearch::reopensMergedNode)
            .map(PositionVersion::write));
  }

  private static boolean reopensMergedNode(PositionVersion version) {
    PositionVersion previous = version.previous();
    Position.Ending ending = previous == null ? null : previous.position().ending();
    return version.opensInterval() && ending != null && ending.into() != null;
  }

  private Stream<PositionVersion> streamVersions(ByteString nodeId) {
    return Stream.ofNullable(tree.findNode(nodeId)).flatMap(ModelNode::streamVersions);
  }

  private void addSuccessors(Stream<Write> writes) {
    writes.filter(write -> isSuccessor(write) && !isPassed(write)).forEach(successors::add);
  }

  private boolean isSuccessor(Write write) {
    Recovery other = write.transaction().getRecovery();
    return other != null
        && write.getTimestamp() > recovery.cut()
        && !write.transaction().equals(chain.getEntry())
        && recovery.precedes(other);
  }

  /** An applied operation passes the successors that had committed at the retry's base. */
  private boolean isPassed(Write successor) {
    return chain.getTransaction().hasFirstAttempt()
        && !operation.getIsReplayed()
        && successor.getTimestamp() <= chain.getBase();
  }
}
