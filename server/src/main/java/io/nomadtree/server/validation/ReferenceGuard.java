package io.nomadtree.server.validation;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.server.shard.ListSelection;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;

/** Keeps a delete or merge from ending the target of a live reference that its author missed. */
record ReferenceGuard(TreeFacts tree, FactHistory history, Chain chain, AuthorHistory author) {
  /** Each source costs a lock on its partition, so a round at most doubles those read. */
  private static final int MIN_SOURCES_PER_ROUND = 256;

  /** Returns the timestamp above which a reference can break the guard. */
  long getOldestUnseenTimestamp() {
    return chain.isReplayed() ? 0 : chain.getEffectiveBase();
  }

  /**
   * Throws if a reference, whose target ends, remains and is not unchanged. The newest such one
   * decides, so it reads older references only while it has found none.
   *
   * @param reader selects from the references above {@link #getOldestUnseenTimestamp}
   * @param isDiscarded whether the operation discards the fields of a live source
   * @param hasSurvivor whether a target gets a tombstone of its own that leads to another node
   */
  void check(
      Function<ListSelection, TreeFacts.References> reader,
      Predicate<NodeId> isDiscarded,
      Predicate<NodeId> hasSurvivor) {
    if (chain.hasOriginalTree()) {
      return;
    }
    // In a tail, such a reference had preceded the first commit too, and stays usable.
    RecoveredWork recovered = chain.getRecoveredWork();
    Predicate<NodeId> isExempt =
        recovered != null && recovered.isExactOrder() ? hasSurvivor : _ -> false;
    ListSelection selection = ListSelection.NEWEST_REFERENCES;
    TreeFacts.References references;
    do {
      references = reader.apply(selection);
      List<Fact> unseen = listNewestUnseen(references.listNewest(), isDiscarded, isExempt);
      if (!unseen.isEmpty()) {
        throw new FailedGuard(
            GuardFailure.UNSEEN_CHANGE,
            "node " + unseen.getFirst().node() + " has a live reference to a node that would end",
            unseen);
      }
      selection = selection.withMoreReferences();
    } while (references.newestOmitted() != null);
  }

  private List<Fact> listNewestUnseen(
      List<TreeFacts.Reference> references,
      Predicate<NodeId> isDiscarded,
      Predicate<NodeId> isExempt) {
    List<TreeFacts.Reference> newestFirst = new ArrayList<>(references);
    newestFirst.removeIf(reference -> isExempt.test(reference.target()));
    newestFirst.sort(Comparator.comparing(TreeFacts.Reference::writer, Writer.ORDER).reversed());
    List<Fact> unseen = new ArrayList<>();
    Map<NodeId, Map<NodeId, List<Fact>>> fieldsBySource = new HashMap<>();
    for (int i = 0; i < newestFirst.size(); i++) {
      TreeFacts.Reference reference = newestFirst.get(i);
      if (!unseen.isEmpty() && newestFirst.get(i - 1).writer().isAfter(reference.writer())) {
        break;
      }
      try {
        fieldsBySource
            .computeIfAbsent(
                reference.source(),
                source -> remains(source, isDiscarded) ? readReferenceFields(source) : Map.of())
            .getOrDefault(reference.target(), List.of())
            .stream()
            .filter(field -> isUnseen(field, reference.writer()))
            .forEach(unseen::add);
      } catch (MissingFact missing) {
        int endIndex = Math.min(newestFirst.size(), i + Math.max(i, MIN_SOURCES_PER_ROUND));
        MissingFact.forEach(
            newestFirst.subList(i, endIndex).stream()
                .map(TreeFacts.Reference::source)
                .distinct()
                .toList(),
            tree::listFieldNames);
        throw missing;
      }
    }
    return unseen;
  }

  private boolean remains(NodeId source, Predicate<NodeId> isDiscarded) {
    if (tree.getHistory(source).isEmpty()) {
      tree.confirmAbsent(source);
    }
    return history.isLive(source) && !isDiscarded.test(source);
  }

  /** Returns the fields of the live {@code source} that hold a live reference, by target. */
  private Map<NodeId, List<Fact>> readReferenceFields(NodeId source) {
    Map<NodeId, List<Fact>> fieldsByTarget = new HashMap<>();
    BatchingTree.readFields(tree, source, tree.listFieldNames(source))
        .forEach(
            (name, value) -> {
              if (Values.isLiveReference(value)) {
                fieldsByTarget
                    .computeIfAbsent(
                        NodeId.of(value.getReference().getNode()), _ -> new ArrayList<>(1))
                    .add(Fact.ofField(source, name));
              }
            });
    return fieldsByTarget;
  }

  /** Returns whether {@code field} still holds what {@code writer} wrote, and is not unchanged. */
  private boolean isUnseen(Fact field, Writer writer) {
    return Writer.ORDER.compare(getWriter(field), writer) == 0
        && !author.isUnchanged(field, chain.getEffectiveBase());
  }

  private Writer getWriter(Fact field) {
    return Objects.requireNonNull(tree.findVersion(field.toCell(), 0)).writer();
  }
}
