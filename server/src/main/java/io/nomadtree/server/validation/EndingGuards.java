package io.nomadtree.server.validation;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.view.DiscardedFacts;
import io.nomadtree.core.view.MergePlan;
import io.nomadtree.protocol.Coverage;
import io.nomadtree.protocol.Delete;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.shard.ListSelection;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The guards and effects of delete, merge and mergeWithChildren. */
final class EndingGuards {

  /** What a merge of the current transaction read. Without pairs, it found its node ended. */
  record Expansion(Writer writer, NodeId node, List<MergePlan.Pair> pairs) {}

  private final TreeFacts tree;
  private final TreeEffects effects;
  private final Chain chain;
  private final NodeResolver resolver;
  private final PositionGuards positions;
  private final DiscardGuard discards;
  private final ReferenceGuard references;
  private final SuccessorGuard successors;
  private final List<Expansion> expansions = new ArrayList<>(0);

  /**
   * Each merge of a chain needs the facts for the copies of the one before, and would take its own
   * rounds. So all but the first of an evaluation assume that their copies meet no namesakes.
   */
  private boolean hasMergedChildren;

  EndingGuards(
      TreeFacts tree,
      TreeEffects effects,
      Chain chain,
      NodeResolver resolver,
      PositionGuards positions,
      DiscardGuard discards,
      ReferenceGuard references,
      SuccessorGuard successors) {
    this.successors = successors;
    this.tree = tree;
    this.effects = effects;
    this.chain = chain;
    this.resolver = resolver;
    this.positions = positions;
    this.discards = discards;
    this.references = references;
  }

  void beginTransaction() {
    expansions.clear();
  }

  List<Expansion> getExpansions() {
    return expansions;
  }

  void delete(Delete delete, Writer writer) {
    NodeId node = NodeId.of(delete.getNode());
    effects.lockStructure(node);
    Header end = resolver.findEnd(node, Grants.Right.WRITE, "");
    if (end == null) {
      if (delete.getRejectsMergeSurvivors() && !chain.hasOriginalTree()) {
        rejectMergeSurvivors(node);
      }
      endSubtree(
          node,
          null,
          new DiscardGuard.Observed(
              delete.getObservedHash(), delete.getObservedNodesList(), delete.getCoverage()),
          writer);
    } else {
      checkRepetition(node);
    }
  }

  private void rejectMergeSurvivors(NodeId root) {
    long base = chain.getEffectiveBase();
    for (TreeFacts.Reference reference :
        tree.getSubtree(root, references.getOldestUnseenTimestamp(), ListSelection.ofMarks(base))
            .references()
            .selected()) {
      Writer writer = reference.writer();
      if (writer.kind() == OperationKind.MERGE
          && writer.timestamp() > base
          && reference.isPresenceMark()) {
        throw Failure.createRefusal(
            GuardFailure.UNSEEN_CHANGE, writer.toCommittedOperation(reference.target().toBytes()));
      }
    }
  }

  private void checkRepetition(NodeId node) {
    if (!chain.acceptsRepetition()) {
      throw FailedGuard.ofEndedNode(node);
    }
  }

  void merge(Merge merge, Writer writer) {
    NodeId node = NodeId.of(merge.getNode());
    NodeId into = NodeId.of(merge.getInto());
    effects.lockStructure(node);
    Header end = resolver.findEnd(node, Grants.Right.WRITE, "");
    if (end != null) {
      boolean isRepetition =
          !end.isForwarding()
              && node.equals(end.endedRoot())
              && into.equals(end.mergedInto())
              && end.isCombined() == merge.getWithChildren();
      if (!isRepetition) {
        throw FailedGuard.ofEndedNode(node);
      }
      checkRepetition(node);
      expansions.add(new Expansion(writer, node, List.of()));
      return;
    }

    resolver.requireLive(into, Grants.Right.WRITE);
    positions.requireOutside(into, node);
    if (merge.getObservedHash().isEmpty()) {
      // SDK 0.1.0 expanded a merge with children on the device, from data that can be out of date.
      throw Failure.createInvalid(
          GuardFailure.UNSEEN_CHANGE,
          ErrorCode.UNSUPPORTED_VERSION,
          "the merge has no observed_hash; retry it with consent");
    }
    DiscardGuard.Observed observed =
        new DiscardGuard.Observed(
            merge.getObservedHash(), merge.getObservedNodesList(), Coverage.COVERAGE_UNSPECIFIED);
    if (merge.getWithChildren()) {
      mergeWithChildren(node, into, observed, writer);
      return;
    }
    endSubtree(node, into, observed, writer);
    effects.addPresenceMark(into, writer);
  }

  /** Writes one tombstone for each partition, so the effects do not grow with the subtree. */
  private void endSubtree(
      NodeId root, @Nullable NodeId into, DiscardGuard.Observed observed, Writer writer) {
    successors.checkSubtree(root);
    long since = references.getOldestUnseenTimestamp();
    TreeFacts.Subtree subtree = tree.getSubtree(root, since, ListSelection.NEWEST_REFERENCES);
    Set<Long> partitions = new HashSet<>();
    subtree.partitionTops().forEach(top -> partitions.add(top.placementKey()));
    references.check(
        selection ->
            (selection.equals(ListSelection.NEWEST_REFERENCES)
                    ? subtree
                    : tree.getSubtree(root, since, selection))
                .references(),
        source -> isInside(source, root, partitions),
        target -> into != null && target.equals(root));
    discards.checkSubtree(root, observed);

    for (NodeId top : subtree.partitionTops()) {
      effects.replaceHeader(top, tree.getHeader(top).toTombstone(writer, root, into));
    }
  }

  private boolean isInside(NodeId node, NodeId root, Set<Long> partitions) {
    NodeId current = node;
    while (!current.equals(root)
        && !current.isRoot()
        && partitions.contains(current.placementKey())) {
      current = tree.getHeader(current).parent();
    }
    return current.equals(root);
  }

  private void mergeWithChildren(
      NodeId node, NodeId into, DiscardGuard.Observed observed, Writer writer) {
    MergePlan plan =
        BatchingTree.compute(tree, hasMergedChildren, live -> MergePlan.create(live, node, into));

    Map<NodeId, Map<String, Value>> fieldsBySource = new HashMap<>();
    Set<NodeId> combined = new HashSet<>();
    MissingFact.forEach(
        plan.pairs(),
        pair -> {
          effects.lockStructure(pair.source());
          if (!pair.isCopy()) {
            combined.add(pair.source());
          } else if (hasMergedChildren) {
            tree.assumeAbsent(pair.destination());
          }
          MissingFact.forEach(
              List.<Runnable>of(
                  () -> tree.requireHistories(List.of(pair.destination())),
                  () -> fieldsBySource.put(pair.source(), readFields(pair)),
                  () -> listReferences(pair, ListSelection.NEWEST_REFERENCES)),
              Runnable::run);
        });
    successors.checkPlan(plan);
    references.check(
        selection -> {
          List<TreeFacts.References> parts = new ArrayList<>();
          MissingFact.forEach(plan.pairs(), pair -> parts.add(listReferences(pair, selection)));
          return TreeFacts.References.combine(parts);
        },
        combined::contains,
        /* hasSurvivor= */ _ -> true);
    loadCopiedTargets(plan, fieldsBySource);
    discards.checkPlan(
        plan, BatchingTree.compute(tree, live -> DiscardedFacts.ofPlan(live, plan)), observed);

    requireFreeNames(plan, node);
    // The duplicate gives up its name first, because one of its children can take it.
    for (MergePlan.Pair pair : plan.pairs()) {
      effects.replaceHeader(
          pair.source(),
          tree.getHeader(pair.source()).toCombined(writer, pair.source(), pair.destination()));
    }
    copyNodes(plan, fieldsBySource, writer);
    plan.moves().stream()
        .map(MergePlan.ChildMove::parent)
        .distinct()
        .forEach(positions::checkDepth);
    for (MergePlan.ChildMove move : plan.moves()) {
      Header header = tree.getHeader(move.child());
      effects.replaceHeader(
          move.child(), header.withPosition(writer, move.parent(), header.name()));
    }
    expansions.add(new Expansion(writer, node, plan.pairs()));
    hasMergedChildren = true;
  }

  private TreeFacts.References listReferences(MergePlan.Pair pair, ListSelection selection) {
    return tree.listReferences(pair.source(), references.getOldestUnseenTimestamp(), selection);
  }

  /** A child without a namesake can still meet another spelling of its name at a survivor. */
  private void requireFreeNames(MergePlan plan, NodeId duplicate) {
    Set<NodeId> survivors = new HashSet<>();
    Map<NodeId, NodeId> parentsByChild = new TreeMap<>();
    for (MergePlan.Pair pair : plan.pairs()) {
      if (pair.isCopy()) {
        parentsByChild.put(pair.source(), pair.destinationParent());
      } else {
        survivors.add(pair.destination());
      }
    }
    plan.moves().forEach(move -> parentsByChild.put(move.child(), move.parent()));
    parentsByChild.values().retainAll(survivors);
    parentsByChild.forEach(
        (child, parent) ->
            positions.requireFreeOtherSpellings(
                parent, tree.getHeader(child).name(), child, duplicate));
  }

  /** A later delete finds a copied reference only through the ancestors of its target. */
  private void loadCopiedTargets(MergePlan plan, Map<NodeId, Map<String, Value>> fieldsBySource) {
    MissingFact.forEach(
        plan.pairs().stream()
            .filter(MergePlan.Pair::isCopy)
            .flatMap(
                pair -> Objects.requireNonNull(fieldsBySource.get(pair.source())).values().stream())
            .filter(Values::isLiveReference)
            .map(value -> NodeId.of(value.getReference().getNode()))
            .toList(),
        target -> tree.getLiveHeader(target, NodeHistory.LATEST));
  }

  private Map<String, Value> readFields(MergePlan.Pair pair) {
    NodeId node = pair.source();
    Map<String, Value> fields = BatchingTree.readFields(tree, node, tree.listFieldNames(node));
    return pair.isCopy() ? BatchingTree.loadTexts(tree, node, fields) : fields;
  }

  /**
   * Also marks the survivors. A mark and the copied references to its node are one write, because a
   * second write of one operation for one target would replace the first in the index.
   */
  private void copyNodes(
      MergePlan plan, Map<NodeId, Map<String, Value>> fieldsBySource, Writer writer) {
    Map<NodeId, List<NodeId>> sourcesByTarget = new LinkedHashMap<>();
    for (MergePlan.Pair pair : plan.pairs()) {
      if (!pair.isCopy()) {
        sourcesByTarget
            .computeIfAbsent(pair.destination(), _ -> new ArrayList<>(1))
            .add(pair.destination());
        continue;
      }
      NodeId copy = pair.destination();
      NodeId parent = pair.destinationParent();
      String name = tree.getHeader(pair.source()).name();
      positions.checkDepth(parent);
      NodeHistory history = positions.getEnsuredHistory(parent, name, copy);
      effects.open(copy, history, Header.createLive(writer, parent, name));
      Objects.requireNonNull(fieldsBySource.get(pair.source()))
          .forEach(
              (field, value) -> {
                effects.writeField(new Cell(copy, field), writer, value);
                if (Values.isLiveReference(value)) {
                  sourcesByTarget
                      .computeIfAbsent(
                          NodeId.of(value.getReference().getNode()), _ -> new ArrayList<>(1))
                      .add(copy);
                }
              });
    }
    sourcesByTarget.forEach((target, sources) -> effects.addReferences(target, sources, writer));
  }
}
