package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The guard on what a delete or merge of a live node discards. Use an instance once. */
final class DiscardGuard {
  private final ModelTree tree;
  private final Chain chain;
  private final ModelNode top;
  private final @Nullable Expansion expansion;
  private final List<ModelNode> endedNodes;

  /** The nodes that lose a fact, each with whether its position is among the facts. */
  private final Map<ModelNode, Boolean> losses = new LinkedHashMap<>();

  private final Set<Fact> discardedFacts = new LinkedHashSet<>();
  private boolean readsHistory;

  /** {@code expansion} is null unless the operation is a {@code mergeWithChildren}. */
  DiscardGuard(ModelTree tree, Chain chain, ModelNode top, @Nullable Expansion expansion) {
    this.tree = tree;
    this.chain = chain;
    this.top = top;
    this.expansion = expansion;
    if (expansion == null) {
      endedNodes = top.listSubtree();
      endedNodes.forEach(node -> addLoss(node, /* losesPosition= */ true));
    } else {
      endedNodes = expansion.pairs().stream().map(Expansion.Pair::source).toList();
      expansion.pairs().stream()
          .filter(pair -> !pair.isCopy())
          .forEach(pair -> addLoss(pair.source(), !pair.source().isEnsured()));
    }
  }

  Set<Fact> getDiscardedFacts() {
    return discardedFacts;
  }

  boolean readsHistory() {
    return readsHistory;
  }

  boolean hasObservedHash() {
    return getObservedHash().equals(ModelHashes.hashLosses(losses))
        || getObservedHash().equals(ModelHashes.hashAbbreviatedLosses(losses));
  }

  /** Returns the first clause that fails, or null. */
  @Nullable FailedGuard findFailure() {
    List<Fact> references = listUnseenReferences();
    if (!references.isEmpty()) {
      return FailedGuard.of(GuardFailure.UNSEEN_CHANGE, references);
    }
    if (hasObservedHash()) {
      return null;
    }
    readsHistory = true;
    Set<ModelNode> unlisted = new LinkedHashSet<>(losses.keySet());
    listObservedNodes().forEach(id -> unlisted.remove(tree.findNode(id)));
    Collection<Fact> facts = listCollisionFacts(unlisted);
    if (facts.isEmpty()) {
      facts =
          discardedFacts.stream()
              .filter(fact -> !chain.isUnchanged(fact, chain.getEffectiveBase()))
              .filter(fact -> !chain.hasDisplayedValue(fact))
              .toList();
    }
    if (!facts.isEmpty()) {
      return FailedGuard.of(GuardFailure.UNSEEN_CHANGE, facts);
    }
    Chain.OwnOperation cause = findFailedWrite();
    if (cause == null) {
      cause = findUnlistedPositioning(unlisted);
    }
    boolean lacksNamedNode =
        getObservedHash().isEmpty() || getObservedHash().equals(ModelHashes.hashLosses(Map.of()));
    if (cause == null && lacksNamedNode) {
      cause = chain.findOwnExpansion();
      cause = cause == null && !chain.isReplayed() ? chain.findHidingEnding() : cause;
    }
    if (cause == null && !chain.isReplayed() && lacksNamedNode) {
      cause =
          chain.listOwnOperations().stream()
              .filter(own -> own.hasFailed() && ModelOperations.isEnding(own.getOperation()))
              .findFirst()
              .orElse(null);
    }
    return cause == null ? null : FailedGuard.ofOwnCause(cause);
  }

  private void addLoss(ModelNode node, boolean losesPosition) {
    Set<String> fields = node.getValues().keySet();
    if (losesPosition || !fields.isEmpty()) {
      losses.put(node, losesPosition);
    }
    if (losesPosition) {
      discardedFacts.addAll(Fact.listPosition(node.getId()));
    }
    fields.forEach(field -> discardedFacts.add(Fact.ofField(node.getId(), field)));
  }

  /** Returns the newest of the remaining references to ended nodes that are not unchanged. */
  private List<Fact> listUnseenReferences() {
    NavigableMap<Write, List<Fact>> factsByWrite = new TreeMap<>(Write.COMMIT_ORDER);
    for (ModelNode node : endedNodes) {
      for (Fact fact : tree.listReferences(node)) {
        if (discardedFacts.contains(fact)) {
          continue;
        }
        readsHistory = true;
        if (!chain.isUnchanged(fact, chain.getEffectiveBase())) {
          Write write = Objects.requireNonNull(tree.getHistory(fact).findLastWrite());
          factsByWrite.computeIfAbsent(write, _ -> new ArrayList<>()).add(fact);
        }
      }
    }
    return factsByWrite.isEmpty() ? List.of() : factsByWrite.lastEntry().getValue();
  }

  private ByteString getObservedHash() {
    Operation operation = chain.getOperation();
    return operation.hasDelete()
        ? operation.getDelete().getObservedHash()
        : operation.getMerge().getObservedHash();
  }

  private List<ByteString> listObservedNodes() {
    Operation operation = chain.getOperation();
    if (getObservedHash().isEmpty()) {
      return chain.listEarlierOperations().stream()
          .map(own -> Outcome.createPlain(own.transaction(), own.index()))
          .filter(
              plain ->
                  plain.operation().hasInsert()
                      || plain.operation().hasEnsure()
                      || plain.operation().hasMove())
          .map(Outcome::nodeId)
          .toList();
    }
    return operation.hasDelete()
        ? operation.getDelete().getObservedNodesList()
        : operation.getMerge().getObservedNodesList();
  }

  /** Returns the facts that made namesakes of the unlisted combined nodes. */
  private Set<Fact> listCollisionFacts(Set<ModelNode> unlisted) {
    Set<Fact> facts = new LinkedHashSet<>();
    for (Expansion.Pair pair : expansion == null ? List.<Expansion.Pair>of() : expansion.pairs()) {
      ModelNode source = pair.source();
      if (pair.parent() == null || !unlisted.contains(source)) {
        continue;
      }
      source.getValues().keySet().forEach(field -> facts.add(Fact.ofField(source.getId(), field)));
      for (Expansion.Pair step = pair; step != null; step = step.parent()) {
        facts.addAll(Fact.listPosition(step.source().getId()));
        if (step.parent() != null) {
          facts.addAll(Fact.listPosition(step.destinationId()));
        }
      }
    }
    return facts;
  }

  /** Clause (b). */
  private Chain.@Nullable OwnOperation findFailedWrite() {
    Set<Fact> facts = new HashSet<>(discardedFacts);
    top.listEnsuredPath().forEach(node -> facts.add(Fact.ofExistence(node.getId())));
    return chain.findFailedWriter(
        facts,
        operation ->
            !operation.hasInsert()
                && !operation.hasEnsure()
                && !operation.hasMove()
                && !operation.hasExpect());
  }

  /** Clause (c), for own operations. */
  private Chain.@Nullable OwnOperation findUnlistedPositioning(Set<ModelNode> unlisted) {
    Set<Fact> parents = new HashSet<>();
    unlisted.forEach(node -> parents.add(Fact.of(node.getId(), Fact.Aspect.PARENT)));
    parents.retainAll(discardedFacts);
    Chain.OwnOperation failedMove = chain.findFailedWriter(parents, Operation::hasMove);
    if (failedMove != null) {
      return failedMove;
    }
    return parents.stream()
        .filter(fact -> !isEnsuredAndLiveSinceBase(tree.getNode(fact.nodeId())))
        .flatMap(fact -> tree.getHistory(fact).getVersionsAbove(chain.getBase()).stream())
        .map(Version::write)
        .filter(chain::isOwn)
        .max(Write.COMMIT_ORDER)
        .map(chain::getOwnOperation)
        .orElse(null);
  }

  private boolean isEnsuredAndLiveSinceBase(ModelNode node) {
    return node.isEnsured() && node.getCreation().getTimestamp() <= chain.getBase();
  }
}
