package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.simulator.checker.Evaluation.Requirement;
import io.nomadtree.simulator.checker.Grants.Permission;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Judges the operations of one transaction against its author's grants. A history does not always
 * show which token reached the server first, or which one the server had recorded, so a requirement
 * can be possibly but not certainly met.
 */
final class Authorization {
  /** How sure the history is. Each is stronger than the ones before it. */
  enum Certainty {
    NO,
    POSSIBLY,
    CERTAINLY;

    static Certainty of(boolean isPossible, boolean isCertain) {
      if (!isPossible) {
        return NO;
      }
      return isCertain ? CERTAINLY : POSSIBLY;
    }

    Certainty and(Certainty other) {
      return compareTo(other) < 0 ? this : other;
    }

    Certainty or(Certainty other) {
      return compareTo(other) > 0 ? this : other;
    }
  }

  private final HistoryIndex history;
  private final ModelTree tree;
  private final Chain chain;
  private final TransactionEntry entry;
  private final List<Grants> sentGrants;

  private final long base;

  Authorization(HistoryIndex history, ModelTree tree, Chain chain) {
    this.history = history;
    this.tree = tree;
    this.chain = chain;
    entry = chain.getEntry();
    sentGrants = entry.getSenders().stream().map(TransactionEntry.Sender::grants).toList();
    base = chain.getBase();
  }

  /** Returns whether the token allows the operation on the current tree, which needs no pin. */
  boolean isAllowedWithoutPin(Evaluation evaluation) {
    for (Requirement requirement : evaluation.getRequirements()) {
      if (checkWithoutPin(requirement) != Certainty.CERTAINLY) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the operation is allowed, provided that the store's pin has not ended. */
  Certainty checkOperation(Evaluation evaluation) {
    Certainty result = Certainty.CERTAINLY;
    for (Requirement requirement : evaluation.getRequirements()) {
      Certainty isMet = checkWithoutPin(requirement).or(checkAtBase(evaluation, requirement));
      Requirement alternative = requirement.alternative();
      if (alternative != null) {
        isMet =
            isMet.or(
                checkWithoutPin(alternative)
                    .or(checkAtBase(evaluation, alternative))
                    .and(checkPin()));
      }
      if (chain.getOperation().hasRename()
          && requirement.childName() != null
          && !isMovedByChain(getSubject(evaluation))) {
        Requirement underFormerParent =
            new Requirement(
                getParentAtBase(getSubject(evaluation)),
                requirement.childName(),
                requirement.permission());
        isMet = isMet.or(checkAtBase(evaluation, underFormerParent));
      }
      result = result.and(isMet);
    }
    return result;
  }

  /** Returns whether the author may resolve {@code failed}. */
  Certainty checkResolve(TransactionEntry failed) {
    Predicate<Grants> isAllowed =
        grants -> grants.isAdministrator() || failed.getSubjects().contains(grants.getAuthor());
    return Certainty.of(
        sentGrants.stream().anyMatch(isAllowed) || entry.sharesStoreWith(failed),
        sentGrants.stream().anyMatch(Grants::isAdministrator)
            ? sentGrants.stream().allMatch(isAllowed)
            : sentGrants.stream().allMatch(isAllowed) && failed.getSubjects().size() == 1);
  }

  /** Returns whether the token may read a node on the current tree. A missing node has no path. */
  Certainty checkRead(ByteString nodeId) {
    ModelNode node = tree.findNode(nodeId);
    return node == null
        ? Certainty.of(true, canCertainlyRead(null))
        : checkGrants(
            sentGrants, sentGrants, new Requirement(node, null, Permission.READ), node.getPath());
  }

  /**
   * Returns whether some token of the author may read {@code node}: now, or directly before or
   * after {@code write}.
   */
  boolean canPossiblyRead(Write write, ModelNode node) {
    List<Grants> allGrants = history.getGrantsOfAuthors(entry, Long.MAX_VALUE);
    return LongStream.of(Long.MAX_VALUE, write.getTimestamp(), write.getTimestamp() - 1)
        .mapToObj(timestamp -> getPathAt(node, timestamp))
        .anyMatch(
            path -> allGrants.stream().anyMatch(grants -> grants.allows(Permission.READ, path)));
  }

  /** Returns whether each token that sent the transaction may read {@code node}, or everything. */
  boolean canCertainlyRead(@Nullable ModelNode node) {
    return sentGrants.stream()
        .allMatch(
            grants ->
                node == null
                    ? grants.isAdministrator()
                    : grants.allows(Permission.READ, node.getPath()));
  }

  private Certainty checkWithoutPin(Requirement requirement) {
    ModelNode node = requirement.node();
    if (!node.isEnsured() && node.getCreation().transaction().equals(entry)) {
      return Certainty.CERTAINLY;
    }
    return checkGrants(sentGrants, sentGrants, requirement, node.getPath());
  }

  /** Returns whether a pin covers the base, provided that the pin has not ended. */
  private Certainty checkPin() {
    return Certainty.of(
        base != 0,
        !listPinnedGrants().isEmpty()
            && entry.getSubjects().size() == 1
            && !history.isBelowPin(entry, base, base));
  }

  private List<Grants> listPinnedGrants() {
    return entry.getSenders().stream()
        .flatMap(
            sender ->
                sender.device().listGrantsUpTo(base).stream()
                    .filter(grants -> grants.getAuthor().equals(sender.grants().getAuthor())))
        .toList();
  }

  private Certainty checkAtBase(Evaluation evaluation, Requirement requirement) {
    if (base == 0) {
      return Certainty.NO;
    }
    List<Grants> pinnedGrants = listPinnedGrants();
    Certainty byToken = Certainty.NO;
    Certainty byRecordedGrants = Certainty.NO;
    List<String> path = findPathAtBase(requirement.node(), new HashSet<>());
    if (path != null) {
      byToken = checkGrants(sentGrants, sentGrants, requirement, path);
      byRecordedGrants =
          checkGrants(
              history.listPossiblyRecordedGrants(entry, base), pinnedGrants, requirement, path);
    }
    Certainty byPin = byRecordedGrants.or(Certainty.of(isOwnPending(requirement.node()), true));
    return byToken.or(byPin.and(checkOwnWritesOnly(evaluation, requirement))).and(checkPin());
  }

  /** Returns whether an own operation opened the node's last interval above the base. */
  private boolean isOwnPending(ModelNode node) {
    return node.streamVersions()
        .filter(PositionVersion::opensInterval)
        .limit(1)
        .map(PositionVersion::write)
        .anyMatch(write -> write.getTimestamp() > base && chain.isOwn(write));
  }

  /** Without a current grant, an operation overwrites, moves or ends only its chain's writes. */
  private Certainty checkOwnWritesOnly(Evaluation evaluation, Requirement requirement) {
    boolean isDestructive =
        switch (chain.getOperation().getKindCase()) {
          case SET, REPOINT, MOVE, RENAME, DELETE, MERGE -> true;
          default -> false;
        };
    ModelNode subject = getSubject(evaluation);
    if (!isDestructive || requirement.permission() != Permission.WRITE) {
      return Certainty.CERTAINLY;
    }
    // An own pending destination needs no grant, whatever moves there.
    if (!requirement.node().equals(subject) && isOwnPending(requirement.node())) {
      return Certainty.CERTAINLY;
    }
    if (!isOwnPending(subject)) {
      return Certainty.NO;
    }
    // A failed guard comes first.
    return Certainty.of(
        evaluation.getFailure() != null
            || !subject.isLive()
            || listOverwrittenFacts(subject).stream().allMatch(this::isWrittenByChain),
        true);
  }

  private boolean isWrittenByChain(Fact fact) {
    long creation = tree.getNode(fact.nodeId()).getCreation().getTimestamp();
    for (Version version : tree.getHistory(fact).getVersionsAbove(creation - 1).reversed()) {
      Write write = version.write();
      boolean isOwn = chain.isOwn(write) && !write.isExpansion();
      if (isOwn ? !write.isRelative() : version.isChange()) {
        return isOwn;
      }
    }
    return true;
  }

  private static ModelNode getSubject(Evaluation evaluation) {
    return evaluation.getRequirements().getFirst().node();
  }

  private boolean isMovedByChain(ModelNode node) {
    return tree
        .getHistory(Fact.of(node.getId(), Fact.Aspect.PARENT))
        .getVersionsAbove(base)
        .stream()
        .map(Version::write)
        .anyMatch(write -> write.kind() == OperationKind.MOVE && chain.isOwn(write));
  }

  /** Returns the parent at the base, or else at the node's creation. */
  private ModelNode getParentAtBase(ModelNode node) {
    return Objects.requireNonNull(getPositionAt(node, base).parent());
  }

  private List<Fact> listOverwrittenFacts(ModelNode node) {
    Operation operation = chain.getOperation();
    if (!ModelOperations.isEnding(operation)) {
      Outcome plain = Outcome.createPlain(chain.getTransaction(), chain.getIndex());
      return ModelOperations.listNamedFacts(plain).subList(0, 1);
    }
    Merge merge = operation.getMerge();
    Expansion expansion =
        merge.getWithChildren()
            ? Expansion.create(tree, node, tree.getNode(merge.getInto()))
            : null;
    return List.copyOf(new DiscardGuard(tree, chain, node, expansion).getDiscardedFacts());
  }

  private Certainty checkGrants(
      List<Grants> possibleTokens,
      List<Grants> certainTokens,
      Requirement requirement,
      List<String> nodePath) {
    List<String> path = new ArrayList<>(nodePath);
    if (requirement.childName() != null) {

      path.add(requirement.childName());
    }
    Predicate<Grants> allows = grants -> grants.allows(requirement.permission(), path);
    return Certainty.of(
        possibleTokens.stream().anyMatch(allows), certainTokens.stream().allMatch(allows));
  }

  /**
   * Returns the path at the base. A node that was created above it is where the author aimed it,
   * and otherwise has no path.
   */
  private @Nullable List<String> findPathAtBase(ModelNode node, Set<ModelNode> visitedNodes) {
    if (node.getParent() == null) {
      return new ArrayList<>();
    }
    Position position = node.isEnsured() ? node.getPosition() : node.findPositionAt(base);
    if (position == null) {
      position = findAimedPosition(node);
    }
    List<String> path =
        position == null || !visitedNodes.add(node)
            ? null
            : findPathAtBase(Objects.requireNonNull(position.parent()), visitedNodes);
    if (position != null && path != null) {
      path.add(position.name());
    }
    return path;
  }

  /** Returns the position that the own insert, or else the first own move, named. */
  private @Nullable Position findAimedPosition(ModelNode node) {
    for (PositionVersion version : node.streamVersions().toList().reversed()) {
      Write write = version.write();
      if (chain.isOwn(write)
          && (write.kind() == OperationKind.INSERT || write.kind() == OperationKind.MOVE)) {
        ByteString usedId = Objects.requireNonNull(version.position().parent()).getId();
        return version
            .position()
            .withParent(
                tree.getNode(write.transaction().getNamedParentId(write.operationIndex(), usedId)));
      }
    }
    return null;
  }

  /** Returns the path at {@code timestamp}, continued through nodes that were created later. */
  private static List<String> getPathAt(ModelNode node, long timestamp) {
    Position position = getPositionAt(node, timestamp);
    if (position.parent() == null) {
      return new ArrayList<>();
    }
    List<String> path = getPathAt(position.parent(), timestamp);
    path.add(position.name());
    return path;
  }

  private static Position getPositionAt(ModelNode node, long timestamp) {
    Position position = node.findPositionAt(timestamp);
    return position == null ? node.streamVersions().toList().getLast().position() : position;
  }
}
