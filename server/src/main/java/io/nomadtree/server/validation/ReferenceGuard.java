package io.nomadtree.server.validation;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Keeps a delete or merge from ending the target of a live reference that its author missed. */
record ReferenceGuard(TreeFacts tree, FactHistory history, Chain chain, AuthorHistory author) {
  /** Each source costs a lock on its partition, so a round reads only this many. */
  private static final int SOURCES_PER_ROUND = 256;

  /** Returns the timestamp above which a reference can break the guard. */
  long getOldestUnseenTimestamp() {
    return chain.isReplayed() ? 0 : chain.getEffectiveBase();
  }

  /**
   * Throws if one of {@code references}, whose targets end, remains and is not unchanged.
   *
   * @param isDiscarded whether the operation discards the fields of a live source
   */
  void check(List<TreeFacts.Reference> references, Predicate<NodeId> isDiscarded) {
    List<TreeFacts.Reference> newestFirst = new ArrayList<>(references);
    newestFirst.sort(Comparator.comparing(TreeFacts.Reference::writer, Writer.ORDER).reversed());
    List<Fact> unseen = new ArrayList<>();
    for (int i = 0; i < newestFirst.size(); i++) {
      TreeFacts.Reference reference = newestFirst.get(i);
      if (!unseen.isEmpty() && newestFirst.get(i - 1).writer().isAfter(reference.writer())) {
        break;
      }
      try {
        unseen.addAll(listUnseenFields(reference, isDiscarded));
      } catch (MissingFact missing) {
        MissingFact.forEach(
            newestFirst.subList(i, Math.min(newestFirst.size(), i + SOURCES_PER_ROUND)),
            later -> tree.listFieldNames(later.source()));
        throw missing;
      }
    }
    if (!unseen.isEmpty()) {
      throw new FailedGuard(
          GuardFailure.UNSEEN_CHANGE,
          "node " + unseen.getFirst().node() + " has a live reference to a node that would end",
          unseen);
    }
  }

  /** Returns the fields that still hold {@code reference}, if its author has not seen them. */
  private List<Fact> listUnseenFields(
      TreeFacts.Reference reference, Predicate<NodeId> isDiscarded) {
    NodeId source = reference.source();
    if (tree.getHistory(source).isEmpty()) {
      tree.confirmAbsent(source);
    }
    if (!history.isLive(source) || isDiscarded.test(source)) {
      return List.of();
    }
    Value target = Values.ofLiveReference(reference.target());
    List<Fact> unseen = new ArrayList<>(0);
    BatchingTree.readFields(tree, source, tree.listFieldNames(source))
        .forEach(
            (name, value) -> {
              Fact fact = Fact.ofField(source, name);
              if (Values.areEqual(value, target)
                  && !getWriter(fact).isAfter(reference.writer())
                  && !reference.writer().isAfter(getWriter(fact))
                  && !author.isUnchanged(fact, chain.getEffectiveBase())) {
                unseen.add(fact);
              }
            });
    return unseen;
  }

  private Writer getWriter(Fact field) {
    return Objects.requireNonNull(tree.findVersion(field.toCell(), 0)).writer();
  }
}
