package io.nomadtree.server.validation;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.view.DiscardedFacts;
import io.nomadtree.core.view.MergePlan;
import io.nomadtree.protocol.Coverage;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.shard.TextDigests;
import io.nomadtree.server.tree.Header;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a delete or merge from discarding a fact that its author's view did not show. Either the
 * facts have the observed hash, or their history proves that the view showed them. The proof reads
 * only what changed after the base, so it comes first where a subtree can be large.
 */
record DiscardGuard(
    TreeFacts tree, FactHistory history, Chain chain, AuthorHistory author, AccessCheck access) {
  private static final GuardFailure GUARD = GuardFailure.UNSEEN_CHANGE;
  private static final ByteString HASH_OF_NOTHING = new DiscardedFacts(List.of()).computeHash();

  /** The operation's observed fields. It observed nothing if {@code hash} is empty. */
  record Observed(ByteString hash, List<ByteString> nodes, Coverage coverage) {}

  void checkSubtree(NodeId root, Observed observed) {
    if (chain.hasOriginalTree()) {
      if (!wasObserved(root, observed.hash(), Coverage.COVERAGE_UNSPECIFIED)) {
        chain.addUnobserved();
      }
    } else {
      requireSubtreeShown(root, observed);
    }
    if (access.isLimitedToOwnWrites()) {
      author.requireOwnWrites(listFacts(readFacts(tree.getSubtree(root, 0))));
    }
  }

  private void requireSubtreeShown(NodeId root, Observed observed) {
    try {

      // A failed or mispredicted operation can have hidden a fact that nobody has written since.
      boolean needsAllFacts = chain.isReplayed() || chain.getView().hasMisleadingOperation();
      TreeFacts.Subtree subtree =
          tree.getSubtree(root, needsAllFacts ? 0 : chain.getEffectiveBase());
      requireShown(root, readFacts(subtree), observed);
      boolean isAsAtBase =
          !needsAllFacts
              && chain.getView().isTreeAtBase()
              && chain.getBase() >= tree.getHorizon()
              && !subtree.mayHaveChanged();
      if (!wasObserved(
          root,
          observed.hash(),
          isAsAtBase ? observed.coverage() : Coverage.COVERAGE_UNSPECIFIED)) {
        chain.addUnobserved();
      }
    } catch (FailedGuard | Failure failure) {
      if (!hasHash(root, observed.hash())) {
        throw failure;
      }
    }
  }

  /** {@code coverage} is the view's part of the subtree as it is now. */
  private boolean wasObserved(NodeId root, ByteString hash, Coverage coverage) {
    return switch (coverage) {
      case WHOLE_SUBTREE -> !hash.isEmpty();
      case TRUNCATED_SUBTREE -> false;
      case COVERAGE_UNSPECIFIED, UNRECOGNIZED ->
          Objects.equals(tree.readOptionalFacts(() -> hasHash(root, hash)), true);
    };
  }

  private boolean hasHash(NodeId root, ByteString hash) {
    try {
      return !hash.isEmpty() && matchesHash(readFacts(tree.getSubtree(root, 0)), hash);
    } catch (Failure _) {
      // The subtree is larger than any that a commit can compare.
      return false;
    }
  }

  /**
   * An SDK chooses the form of the hash by the texts' length in UTF-16 code units. A digest has
   * only the size in bytes, which can leave both forms possible.
   */
  private boolean matchesHash(DiscardedFacts discarded, ByteString hash) {
    if (discarded.sumValues(TextDigests::getMaxTextLength) > DiscardedFacts.MAX_INLINE_TEXT_LENGTH
        && hash.equals(discarded.computeAbbreviatedHash(DiscardGuard::hashTextOrDigest))) {
      return true;
    }
    return discarded.sumValues(TextDigests::getMinTextLength)
            <= DiscardedFacts.MAX_INLINE_TEXT_LENGTH
        && hash.equals(loadTexts(discarded).computeHash());
  }

  private static @Nullable ByteString hashTextOrDigest(Value value) {
    return TextDigests.isDigest(value)
        ? TextDigests.getHash(value)
        : DiscardedFacts.hashText(value);
  }

  private DiscardedFacts loadTexts(DiscardedFacts discarded) {
    List<DiscardedFacts.Loss> losses = new ArrayList<>();
    MissingFact.forEach(
        discarded.losses(),
        loss ->
            losses.add(
                new DiscardedFacts.Loss(
                    loss.node(),
                    loss.losesPosition(),
                    loss.parent(),
                    loss.name(),
                    BatchingTree.loadTexts(tree, loss.node(), loss.fields()))));
    return new DiscardedFacts(losses);
  }

  private DiscardedFacts readFacts(TreeFacts.Subtree subtree) {
    List<DiscardedFacts.Loss> losses = new ArrayList<>();
    MissingFact.forEach(
        subtree.fieldsByNode().entrySet(),
        entry -> {
          Header header = tree.getHeader(entry.getKey());
          losses.add(
              new DiscardedFacts.Loss(
                  entry.getKey(),
                  /* losesPosition= */ true,
                  header.parent(),
                  header.name(),
                  BatchingTree.readFields(tree, entry.getKey(), entry.getValue())));
        });
    losses.sort(Comparator.comparing(DiscardedFacts.Loss::node));
    return new DiscardedFacts(losses);
  }

  void checkPlan(MergePlan plan, DiscardedFacts discarded, Observed observed) {
    if (!matchesHash(discarded, observed.hash())) {

      if (!chain.hasOriginalTree()) {
        requireListedNamesakes(plan, discarded, observed);
        requireShown(plan.pairs().getFirst().source(), discarded, observed);
      }
      chain.addUnobserved();
    }

    if (access.isLimitedToOwnWrites()) {
      author.requireOwnWrites(listFacts(discarded));
    }
  }

  /** Throws if a node is combined with a namesake, and loses a fact, only outside the view. */
  private void requireListedNamesakes(MergePlan plan, DiscardedFacts discarded, Observed observed) {
    NodeId duplicate = plan.pairs().getFirst().source();
    Predicate<NodeId> isListed = createListedTest(observed);
    Map<NodeId, NodeId> destinations = new HashMap<>();
    plan.pairs().forEach(pair -> destinations.put(pair.source(), pair.destination()));
    List<Fact> facts = new ArrayList<>();
    for (DiscardedFacts.Loss loss : discarded.losses()) {
      if (!loss.node().equals(duplicate) && !isListed.test(loss.node())) {
        facts.addAll(Fact.listDiscarded(loss));
        facts.addAll(Fact.listPosition(duplicate));
        for (NodeId node = loss.node();
            !node.equals(duplicate);
            node = tree.getHeader(node).parent()) {
          facts.addAll(Fact.listPosition(node));
          facts.addAll(Fact.listPosition(Objects.requireNonNull(destinations.get(node))));
        }
      }
    }
    if (!facts.isEmpty()) {
      throw new FailedGuard(
          GUARD,
          "node " + facts.getFirst().node() + " has a namesake that the merge did not observe",
          facts);
    }
  }

  /** Throws unless the history shows that the view had all of {@code discarded} where it is. */
  private void requireShown(NodeId root, DiscardedFacts discarded, Observed observed) {
    String problem = "the subtree of node " + root + " is not what the operation observed";
    List<Fact> facts = listFacts(discarded);
    List<Fact> changed = new ArrayList<>();
    MissingFact.forEach(
        facts,
        fact -> {
          if (!author.isUnchanged(fact, chain.getEffectiveBase())
              && !author.hasDisplayedValue(fact)) {
            changed.add(fact);
          }
        });
    if (!changed.isEmpty()) {
      throw new FailedGuard(GUARD, problem, changed);
    }

    history.listEnsuredPath(root).forEach(node -> facts.add(Fact.ofExistence(node)));
    OwnOperation cause =
        findLast(facts, fact -> chain.getView().findLastFailed(fact, DiscardGuard::hidesData));
    Predicate<NodeId> isListed = createListedTest(observed);
    List<Fact> unlisted =
        discarded.losses().stream()
            .filter(loss -> loss.losesPosition() && !isListed.test(loss.node()))
            .map(loss -> Fact.ofParent(loss.node()))
            .toList();
    if (cause == null) {
      cause =
          findLast(
              unlisted,
              fact ->
                  chain.getView().findLastFailed(fact, own -> own.getKind() == OperationKind.MOVE));
    }
    if (cause == null) {
      cause = findLast(unlisted, this::findOwnPlacement);
    }
    boolean lacksRoot = observed.hash().isEmpty() || observed.hash().equals(HASH_OF_NOTHING);
    if (cause == null && lacksRoot) {
      // That merge can have ended the node in the view alone, and shown its children elsewhere.
      cause = chain.getView().findLastExpansion();
      // Successive deletes can have hidden the node since long before the effective base.
      cause = cause == null && !chain.isReplayed() ? chain.getView().findLastHidingEnding() : cause;
    }
    if (cause == null && !chain.isReplayed() && lacksRoot) {
      // The node can have been anywhere below what the failed operation ended in the view.
      cause =
          chain
              .getView()
              .findLastDivergent(
                  own ->
                      own.hasFailed()
                          && (own.getKind() == OperationKind.DELETE
                              || own.getKind() == OperationKind.MERGE));
    }
    if (cause != null) {
      throw new FailedGuard(GUARD, problem, cause);
    }
    // The omitted operations can have hidden any fact from the view.
    Verdict placeholder = chain.findPlaceholderVerdict(List.of());
    if (placeholder != null) {
      throw Failure.createDependent(GUARD, placeholder);
    }
  }

  /** Returns whether the view lacked what {@code failed} was to overwrite or end. */
  private static boolean hidesData(OwnOperation failed) {
    return switch (failed.getKind()) {
      case SET, REPOINT, ADD, MAX, MIN, RENAME, DELETE, MERGE -> true;
      default -> false;
    };
  }

  /** Returns the last own operation above the base that gave a node its parent, or null. */
  private @Nullable OwnOperation findOwnPlacement(Fact parent) {
    // By clause (a), only its own transaction has placed what a replayed operation discards.
    long base = chain.isReplayed() ? chain.getCurrent().timestamp - 1 : chain.getBase();
    FactHistory.Version version =
        history.findVersion(parent, base, written -> chain.findLink(written.writer()) != null);
    boolean wasCreated = tree.getHeader(parent.node()).creator().timestamp() > chain.getBase();
    return OwnOperation.getLater(
        version == null ? null : chain.findOperation(version.writer()),
        wasCreated ? author.findOwnEnsure(parent, base) : null);
  }

  /** A delete without a hash lists the nodes that its own transaction has placed. */
  private Predicate<NodeId> createListedTest(Observed observed) {
    if (observed.hash().isEmpty()) {
      long timestamp = chain.getCurrent().timestamp;
      return node ->
          chain.getView().findLastCommitted(Fact.ofParent(node), timestamp - 1, _ -> true) != null;
    }
    Set<ByteString> listed = new HashSet<>(observed.nodes());
    return node -> listed.contains(node.toBytes());
  }

  private static List<Fact> listFacts(DiscardedFacts discarded) {
    List<Fact> facts = new ArrayList<>();
    discarded.losses().forEach(loss -> facts.addAll(Fact.listDiscarded(loss)));
    return facts;
  }

  private static @Nullable OwnOperation findLast(
      List<Fact> facts, Function<Fact, @Nullable OwnOperation> finder) {
    OwnOperation last = null;
    for (Fact fact : facts) {
      last = OwnOperation.getLater(last, finder.apply(fact));
    }
    return last;
  }
}
