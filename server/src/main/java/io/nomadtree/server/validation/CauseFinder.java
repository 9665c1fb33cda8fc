package io.nomadtree.server.validation;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names the cause of a failed guard, by the steps in docs/concepts/validation.md. It never decides
 * whether a transaction commits. It reads the tree with the effects of the transaction's earlier
 * operations.
 */
record CauseFinder(TreeFacts tree, FactHistory history, Chain chain) {

  private record Write(Fact fact, FactHistory.Version version) {}

  /**
   * Returns the verdict for {@code failed}.
   *
   * @param involvedNodes those that the guard depends on, and that their forwarding passed
   * @param expansions those of the transaction's earlier merges
   */
  Failure findCause(
      FailedGuard failed, List<NodeId> involvedNodes, List<EndingGuards.Expansion> expansions) {
    Failure cause =
        failed.ownOperation == null
            ? searchFacts(failed, involvedNodes, expansions)
            : searchOwnWork(
                failed.guard, List.of(failed.ownOperation), _ -> true, () -> true, expansions);
    if (cause != null) {
      return cause;
    }
    Verdict placeholder =
        chain.findPlaceholderVerdict(failed.facts.stream().map(Fact::node).toList());
    return placeholder != null
        ? Failure.createDependent(failed.guard, placeholder)
        : Failure.createInvalid(
            failed.guard,
            ErrorCode.GUARD_FALSE_AT_BASE,
            failed.getMessage()
                + (chain.getCurrent().envelope.getMetadata().getIsRedacted()
                    ? ", and an erasure has removed values from this transaction"
                    : ", and no commit after the base caused that"));
  }

  /**
   * Returns the failure of recovered work. A lost base limits no search, so it names the newest
   * change of the guard's facts since the cut, by whichever chain.
   */
  Failure findRecoveredCause(FailedGuard failed, RecoveredWork work) {
    long since =
        Math.min(chain.getBase(), chain.getEpochs().findCutBelow(work.stamp().getSequence()));
    List<FactHistory.Version> changes = new ArrayList<>();
    MissingFact.forEach(
        failed.facts,
        fact -> {
          try {
            FactHistory.Version change =
                history.findVersion(
                    fact,
                    since,
                    version ->
                        version.writer().timestamp() != chain.getCurrent().timestamp
                            && version.isChange());
            if (change != null) {
              changes.add(change);
            }
          } catch (Failure _) {
            // The history of this fact is pruned. The work waits with or without a named write.
          }
        });
    Failure failure =
        Failure.createInvalid(
            failed.guard, ErrorCode.GUARD_FALSE_AT_BASE, String.valueOf(failed.getMessage()));
    return changes.stream()
        .max(Comparator.comparing(FactHistory.Version::writer, Writer.ORDER))
        .map(
            last ->
                failure.withConflict(last.writer().toCommittedOperation(last.subject().toBytes())))
        .orElse(failure);
  }

  private @Nullable Failure searchFacts(
      FailedGuard failed, List<NodeId> involvedNodes, List<EndingGuards.Expansion> expansions) {
    boolean needsLiveNode =
        failed.guard == GuardFailure.NODE_ENDED || failed.guard == GuardFailure.NODE_MISSING;
    Set<Fact> changedFacts = needsLiveNode ? Set.of() : new HashSet<>(failed.facts);
    Set<Fact> facts = new LinkedHashSet<>(failed.facts);
    if (failed.guard == GuardFailure.CYCLE) {
      // Such a fact explains nothing, and reading it would wait for a shard that is down.
      facts.removeIf(
          fact ->
              tree.isKnownOnlyByUnchangedEdge(fact.node(), chain.getEffectiveBase())
                  && chain.getView().listOperationsInView(fact).isEmpty());
    }
    List<NodeId> nodes = new ArrayList<>(involvedNodes);
    if (failed.guard == GuardFailure.NAME_TAKEN) {
      // The first fact is the holder's. A rename does not name the parent.
      nodes.add(tree.getHeader(failed.facts.getFirst().node()).parent());
    }
    MissingFact.forEach(
        nodes,
        node -> {
          // The guard can have failed before it reached this node.
          if (tree.getHistory(node).isEmpty()) {
            tree.confirmAbsent(node);
          }
          history.listEnsuredPath(node).forEach(step -> facts.add(Fact.ofExistence(step)));
        });

    Set<Fact> expectedFacts = new LinkedHashSet<>();
    if (failed.guard == GuardFailure.NAME_TAKEN) {
      MissingFact.forEach(
          failed.facts,
          fact -> {
            if (hasExpectedValue(fact)) {
              expectedFacts.add(fact);
            }
          });
    }

    // An erased guard is false whatever the author's own operations have done. In the rewritten
    // history, the erasure's removal of the value is no change, so each write counts.
    if (failed.guard == GuardFailure.PREDICATE_FALSE
        && chain.getCurrentOperation() instanceof DecodedOperation.FieldAccess access
        && access.isErased()) {
      return searchOtherChains(
          failed.guard, failed.facts, (_, _) -> true, (_, _) -> {}, null, _ -> false);
    }
    Map<Fact, List<Writer>> ownWriters = new HashMap<>();
    Failure cause =
        searchOtherChains(
            failed.guard,
            facts,
            (fact, version) -> {
              if (!changedFacts.contains(fact)) {
                return version.isChange()
                    && Values.isAbsent(version.after())
                    && !history.isLive(fact.node());
              }
              return version.isChange()
                  && !expectedFacts.contains(fact)
                  && (failed.isAdverse.test(version.before().get(), version.after())
                      || hasOwnExtremum(fact));
            },
            (fact, writer) -> ownWriters.computeIfAbsent(fact, _ -> new ArrayList<>()).add(writer),
            facts.stream()
                .flatMap(fact -> chain.getView().listOperationsInView(fact).stream())
                .filter(OwnOperation::hasFailed)
                .max(Comparator.naturalOrder())
                .orElse(null),
            fact ->
                failed.guard == GuardFailure.CHILDREN_CHANGED
                    && isChildAsRequested(failed.facts.getFirst().node(), fact));
    if (cause != null) {
      return cause;
    }
    Set<OwnOperation> ownOperations = new TreeSet<>(Comparator.reverseOrder());
    Set<OwnOperation> possibleCauses = new TreeSet<>();
    for (Fact fact : facts) {
      List<OwnOperation> operations = new ArrayList<>(chain.getView().listOperationsInView(fact));
      ownWriters
          .getOrDefault(fact, List.of())
          .forEach(writer -> operations.add(chain.findOperation(writer)));
      ownOperations.addAll(operations);
      // Creating a node that is still live has broken no guard on other facts.
      if (changedFacts.contains(fact) || !history.isLive(fact.node())) {
        possibleCauses.addAll(operations);
      }
    }
    cause =
        searchOwnWork(
            failed.guard,
            ownOperations,
            possibleCauses::contains,
            () -> canMergeAffect(facts),
            expansions);
    return cause != null ? cause : searchAnyWrite(failed.guard, expectedFacts);
  }

  /**
   * Returns whether a node's existence, parent or name is what the last own operation on it
   * requested, or else what it was at the base.
   */
  private boolean hasExpectedValue(Fact fact) {
    for (OwnOperation own : chain.getView().listOperationsInView(fact).reversed()) {
      Value requested = own.findRequestedPosition(fact);
      if (requested != null) {
        return requested.equals(history.getPositionAt(fact, NodeHistory.LATEST));
      }
    }
    return !history.differsFrom(fact, chain.getBase());
  }

  /**
   * Returns whether {@code fact} is about a node that is a child of {@code parent}, or is none, as
   * the last own operation on its existence or parent requested.
   */
  private boolean isChildAsRequested(NodeId parent, Fact fact) {
    NodeId child = Objects.requireNonNullElse(fact.child(), fact.node());
    return !child.equals(parent)
        && Stream.of(Fact.ofExistence(child), Fact.ofParent(child))
            .flatMap(position -> chain.getView().listOperationsInView(position).stream())
            .sorted(Comparator.reverseOrder())
            .map(own -> own.findRequestedPosition(Fact.ofParent(child)))
            .filter(Objects::nonNull)
            .limit(1)
            .anyMatch(
                requested ->
                    requested.equals(Values.ofLiveReference(parent))
                        == history
                            .getPositionAt(Fact.ofEdge(parent, child), NodeHistory.LATEST)
                            .getBoolean());
  }

  /** Steps 2 to 4, for the own operations on the facts, which are ordered newest first. */
  private @Nullable Failure searchOwnWork(
      GuardFailure guard,
      Collection<OwnOperation> operations,
      Predicate<OwnOperation> isPossibleCause,
      BooleanSupplier canMergeBeCause,
      List<EndingGuards.Expansion> expansions) {
    Failure cause = searchOwnOperations(guard, operations, isPossibleCause);
    if (cause == null
        && (operations.stream().anyMatch(own -> chain.getView().isCurrent(own) && own.isForwarded())
            || (chain.getView().findLastMergeWithChildren(_ -> true) != null
                && canMergeBeCause.getAsBoolean()))) {
      return searchBehindMerge(guard, expansions);
    }
    return cause;
  }

  /**
   * Returns whether an own merge with children can have changed the guard's outcome on the view.
   * For an operation that observes nothing, a predecessor's merge does that only by an ensured
   * copy.
   */
  private boolean canMergeAffect(Collection<Fact> facts) {
    boolean observesView =
        switch (chain.getCurrentOperation()) {
          case DecodedOperation.Insertion _, DecodedOperation.Ensuring _ -> false;
          case DecodedOperation.FieldAccess access -> access.isOverwrite();
          case DecodedOperation.Other _ -> true;
        };
    return observesView
        || chain.getView().findLastCurrentMergeWithChildren() != null
        || facts.stream()
            .filter(fact -> fact.kind() == Fact.Kind.EXISTENCE)
            .map(Fact::node)
            .anyMatch(
                node -> node.isEnsured() && !isLiveSinceEffectiveBase(node) && canBeCopy(node));
  }

  /** Returns whether an own merge with children can have created {@code node} in the view. */
  private boolean canBeCopy(NodeId node) {
    NodeHistory headers = tree.getHistory(node);
    if (headers.isEmpty()) {
      return canBeBelowMerge(node, _ -> true);
    }
    Header position = headers.getLatest();
    Predicate<OwnOperation> isIntoParent =
        own -> own.getOperation().listNamedNodes().getLast().equals(position.parent());
    if (canBeBelowMerge(node, isIntoParent.negate())) {
      return true;
    }
    Set<OwnOperation> merges = new TreeSet<>();
    // The condition is never true, so it sees each merge.
    chain.getView().findLastMergeWithChildren(own -> isIntoParent.test(own) && !merges.add(own));
    List<OwnOperation> copyingMerges = new ArrayList<>();
    MissingFact.forEach(
        merges,
        merge -> {
          if (canHaveSource(merge, position.name())) {
            copyingMerges.add(merge);
          }
        });
    return !copyingMerges.isEmpty();
  }

  /** Returns whether the view can have had an ensured child of that name below the duplicate. */
  private boolean canHaveSource(OwnOperation merge, String name) {
    NodeId duplicate = merge.getOperation().listNamedNodes().getFirst();
    NodeId source = NodeId.ofEnsured(duplicate, name);
    if (!tree.getHistory(source).isEmpty()) {
      return true;
    }
    tree.confirmAbsent(source);
    return !chain.getView().listOperationsInView(Fact.ofExistence(source)).isEmpty()
        || canBeBelowMerge(duplicate, own -> own.compareTo(merge) != 0);
  }

  /**
   * Returns whether the view can have had {@code node} at or below a node that an own merge with
   * children names, which meets {@code isCounted}.
   */
  private boolean canBeBelowMerge(NodeId node, Predicate<OwnOperation> isCounted) {
    Set<NodeId> visited = new HashSet<>(Set.of(node));
    Deque<NodeId> queue = new ArrayDeque<>(visited);
    while (!queue.isEmpty()) {
      NodeId ancestor = queue.removeFirst();
      if (chain
              .getView()
              .findLastMergeWithChildren(
                  own ->
                      isCounted.test(own) && own.getOperation().listNamedNodes().contains(ancestor))
          != null) {
        return true;
      }
      if (ancestor.isRoot()) {
        continue;
      }
      List<NodeId> parents = listPossibleParents(ancestor);
      if (parents.isEmpty()) {
        return true;
      }
      parents.stream().filter(visited::add).forEach(queue::addLast);
    }
    return false;
  }

  /** Returns the parents that the view can have given {@code node}. */
  private List<NodeId> listPossibleParents(NodeId node) {
    Fact fact = Fact.ofParent(node);
    List<OwnOperation> placements = chain.getView().listOperationsInView(fact);
    Value parentAtBase = history.getPositionAt(fact, chain.getBase());
    if (placements.isEmpty() && !Values.isAbsent(parentAtBase)) {
      return List.of(NodeId.of(parentAtBase.getReference().getNode()));
    }
    return Stream.concat(
            tree.getHistory(node).headers().stream().map(Header::parent),
            placements.stream()
                .map(own -> own.findRequestedPosition(fact))
                .filter(Objects::nonNull)
                .map(parent -> NodeId.of(parent.getReference().getNode())))
        .toList();
  }

  private boolean isLiveSinceEffectiveBase(NodeId node) {
    return history.isLive(node)
        && tree.getHeader(node).creator().timestamp() <= chain.getEffectiveBase();
  }

  /** Step 1, with every change of {@code facts} counted as adverse. */
  private @Nullable Failure searchAnyWrite(GuardFailure guard, Collection<Fact> facts) {
    return searchOtherChains(
        guard, facts, (_, version) -> version.isChange(), (_, _) -> {}, null, _ -> false);
  }

  /**
   * Step 1: the newest adverse write of another chain, preferring facts that differ from the base.
   *
   * @param failedOperation comes before the writes to facts that do not differ
   * @param isRequested whether a fact counts as not differing, because own work requested its value
   */
  private @Nullable Failure searchOtherChains(
      GuardFailure guard,
      Collection<Fact> facts,
      BiPredicate<Fact, FactHistory.Version> isAdverse,
      BiConsumer<Fact, Writer> ownWriters,
      @Nullable OwnOperation failedOperation,
      Predicate<Fact> isRequested) {
    long base = chain.getEffectiveBase();
    List<Write> writes = new ArrayList<>();
    MissingFact.forEach(
        facts,
        fact -> {
          FactHistory.Version adverse =
              history.findVersion(
                  fact,
                  base,
                  version -> {
                    if (chain.findLink(version.writer()) != null) {
                      ownWriters.accept(fact, version.writer());
                      return false;
                    }
                    return isAdverse.test(fact, version);
                  });
          if (adverse != null) {
            writes.add(new Write(fact, adverse));
          }
        });
    if (writes.isEmpty()) {
      return null;
    }
    writes.sort(Comparator.comparing(write -> write.version.writer(), Writer.ORDER.reversed()));
    List<Write> candidates = new ArrayList<>(writes);
    if (guard == GuardFailure.UNSEEN_CHANGE) {
      // Own work can have given a fact the same value in the view.
      candidates.sort(
          Comparator.comparing(
              write -> !chain.getView().listOperationsInView(write.fact).isEmpty()));
    }
    List<Write> differing = new ArrayList<>();
    if (failedOperation != null
        || writes.getFirst().version.writer().isAfter(writes.getLast().version.writer())) {
      MissingFact.forEach(
          candidates,
          write -> {
            if (differing.isEmpty()
                && history.differsFrom(write.fact, base)
                && !isRequested.test(write.fact)) {
              differing.add(write);
            }
          });
    }
    if (differing.isEmpty() && failedOperation != null) {
      return createDependent(guard, failedOperation.link());
    }
    FactHistory.Version cause = (differing.isEmpty() ? writes : differing).getFirst().version;
    return createRefusal(guard, cause.writer(), cause.subject());
  }

  /** Behind an own max or min, a write in either direction can move the result toward a bound. */
  private boolean hasOwnExtremum(Fact field) {
    return chain
            .getView()
            .findLastCommitted(
                field,
                chain.getEffectiveBase(),
                own -> own.getKind() == OperationKind.MAX || own.getKind() == OperationKind.MIN)
        != null;
  }

  /**
   * Steps 2 and 3, for operations that are ordered newest first. {@code isPossibleCause} limits
   * step 3.
   */
  private @Nullable Failure searchOwnOperations(
      GuardFailure guard,
      Collection<OwnOperation> operations,
      Predicate<OwnOperation> isPossibleCause) {
    for (OwnOperation own : operations) {
      if (own.hasFailed()) {
        return createDependent(guard, own.link());
      }
      Header merge = findForwardingMerge(own);
      if (merge != null) {
        return createRefusal(guard, merge.writer(), merge.getEndedRoot());
      }
    }
    return operations.stream()
        .filter(own -> !chain.getView().isCurrent(own) && isPossibleCause.test(own))
        .max(
            Comparator.comparing(CauseFinder::isUnpredicted)
                .thenComparing(own -> isUnpredicted(own) && own.hasRunFallback())
                .thenComparing(Comparator.naturalOrder()))
        .map(own -> createRefusal(guard, own.getWriter(), own.getSubject()))
        .orElse(null);
  }

  private static boolean isUnpredicted(OwnOperation own) {
    return own.isForwarded() || own.isMergeWithChildren() || own.hasUnexpectedOutcome(false);
  }

  /** Returns the newest merge that forwarded {@code own}, if a refusal can name it. */
  private @Nullable Header findForwardingMerge(OwnOperation own) {
    return own.listForwardedNodes().stream()
        .map(node -> history.findEnding(node, own.getWriter()))
        .filter(Objects::nonNull)
        .max(Comparator.comparing(Header::writer, Writer.ORDER))
        .filter(end -> end.writer().timestamp() > chain.getEffectiveBase())
        .filter(end -> end.writer().timestamp() < chain.getCurrent().timestamp)
        .orElse(null);
  }

  /**
   * Step 4. The view and the server can have expanded an own merge differently, or sent an earlier
   * operation to different nodes, so the cause is whatever made their trees differ.
   */
  private @Nullable Failure searchBehindMerge(
      GuardFailure guard, List<EndingGuards.Expansion> expansions) {
    Set<Fact> facts = new LinkedHashSet<>();
    for (EndingGuards.Expansion expansion : expansions) {
      if (expansion.pairs().isEmpty()) {
        facts.add(Fact.ofExistence(expansion.node()));
      }
      MissingFact.forEach(
          expansion.pairs().stream()
              .flatMap(pair -> Stream.of(pair.source(), pair.destination()))
              .toList(),
          node -> addExpansionFacts(node, expansion.writer(), facts));
    }
    Failure cause = searchAnyWrite(guard, facts);
    if (cause != null) {
      return cause;
    }
    OwnOperation own =
        chain
            .getView()
            .findLastDivergent(
                last ->
                    !chain.getView().isCurrent(last)
                        && (last.hasFailed() || last.isMergeWithChildren()));
    if (own == null) {
      // A mispredicted value changes no position unless a merge has read it.
      boolean hasMerge = chain.getView().findLastMergeWithChildren(_ -> true) != null;
      own =
          chain
              .getView()
              .findLastDivergent(
                  last -> !chain.getView().isCurrent(last) && (hasMerge || last.isForwarded()));
    }
    if (own == null) {
      return null;
    }
    return own.hasFailed()
        ? createDependent(guard, own.link())
        : createRefusal(guard, own.getWriter(), own.getSubject());
  }

  private void addExpansionFacts(NodeId node, Writer merge, Set<Fact> facts) {
    tree.listFieldNames(node).forEach(field -> facts.add(Fact.ofField(node, field)));
    Collection<NodeId> children = tree.listChangedChildren(node, chain.getEffectiveBase());
    tree.requireHistories(children);
    for (NodeId child : children) {
      facts.add(Fact.ofEdge(node, child));
      if (history.wasChild(child, node, merge)) {
        facts.addAll(Fact.listPosition(child));
      }
    }
  }

  /** A write at or below the base was hidden by the predecessor that lowered the base. */
  private Failure createRefusal(GuardFailure guard, Writer writer, NodeId node) {
    ChainLink failed = writer.timestamp() > chain.getBase() ? null : chain.findLowestFailedLink();
    return failed != null && failed.getEffectiveBase() == chain.getEffectiveBase()
        ? createDependent(guard, failed)
        : Failure.createRefusal(guard, writer.toCommittedOperation(node.toBytes()));
  }

  private static Failure createDependent(GuardFailure guard, ChainLink failed) {
    return Failure.createDependent(guard, Objects.requireNonNull(failed.failure));
  }
}
