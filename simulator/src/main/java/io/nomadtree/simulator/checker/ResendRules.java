package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Discard;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import io.nomadtree.simulator.checker.Fact.Aspect;
import io.nomadtree.simulator.checker.Grants.Permission;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules of the contract for the next operation of a transaction that presents a receipt.
 *
 * @param backupTimestamp the last that the receipt's epoch shares with that of the verdict
 */
record ResendRules(ModelTree tree, Chain chain, Receipt receipt, long backupTimestamp) {
  boolean isSigned() {
    return !receipt.getSignature().isEmpty();
  }

  boolean hasRunFallback() {
    return receipt.getFallbackIndexesList().contains(getReceiptIndex());
  }

  boolean wasSuperseded() {
    return receipt.getSupersededIndexesList().contains(getReceiptIndex());
  }

  @Nullable ByteString findDiscardedHash() {
    return receipt.getDiscardsList().stream()
        .filter(discard -> discard.getOperationIndex() == getReceiptIndex())
        .map(Discard::getHash)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether a delete or merge that the first commit had followed is still missing. */
  boolean lacksEnding() {
    return getReceiptIndex() == 0
        && receipt.getEndedNodesList().stream()
            .map(tree::findNode)
            .anyMatch(
                node ->
                    node == null
                        || node.streamVersions().noneMatch(PositionVersion::opensInterval)
                        || (node.isLive() && isEarlier(node.getCreation())));
  }

  /** Returns whether an insert that the first commit would prevent is still missing. */
  boolean lacksFormerNode() {
    return getReceiptIndex() == 0
        && receipt.getFormerNodesList().stream()
            .map(tree::findNode)
            .anyMatch(
                node ->
                    node == null
                        || node.streamVersions().noneMatch(PositionVersion::opensInterval));
  }

  /** Returns whether a merge lacks a namesake of its first commit, or has a new inserted one. */
  boolean hasOtherNamesakes(Expansion expansion) {
    Set<List<ByteString>> expected =
        receipt.getNamesakesList().stream()
            .filter(namesake -> namesake.getOperationIndex() == getReceiptIndex())
            .map(namesake -> List.of(namesake.getFrom(), namesake.getTo()))
            .collect(Collectors.toSet());
    Set<List<ByteString>> found =
        expansion.pairs().stream()
            .filter(pair -> pair.parent() != null && !pair.isCopy())
            .map(pair -> List.of(pair.source().getId(), pair.destinationId()))
            .collect(Collectors.toSet());
    return isSigned()
        && !(found.containsAll(expected)
            && found.stream()
                .allMatch(
                    pair -> expected.contains(pair) || Identifiers.isEnsured(pair.getLast())));
  }

  /** Returns what the first commit used for {@code nodeId}. It is empty if that cannot return. */
  private ByteString getOriginalTarget(ByteString nodeId) {
    return receipt.getRedirectsList().stream()
        .filter(redirect -> redirect.getOperationIndex() == getReceiptIndex())
        .filter(redirect -> redirect.getFrom().equals(nodeId))
        .map(Redirect::getTo)
        .findFirst()
        .orElse(nodeId);
  }

  boolean wasForwarded(ByteString nodeId) {
    return !getOriginalTarget(nodeId).equals(nodeId);
  }

  /**
   * Returns whether an operation that aims at {@code named} misses its original target.
   *
   * @param permission {@code WRITE} for a parent, and else that of a field operation or reference
   */
  boolean missesTarget(
      ModelNode named, List<ModelNode> passedNodes, ModelNode target, Permission permission) {
    ByteString original = getOriginalTarget(named.getId());
    if (!isSigned()
        || original.isEmpty()
        || !passedNodes.stream().allMatch(this::hasOrderedEndings)) {
      return false;
    }
    if (permission == Permission.READ && !chain.getOperation().hasExpect()) {
      return !target.getId().equals(original);
    }
    List<ModelNode> rest =
        passedNodes.stream().dropWhile(node -> !node.getId().equals(original)).toList();
    return hasLaterEnding(target.getId())
        || !(target.getId().equals(original)
            || (!rest.isEmpty()
                && rest.stream()
                    .allMatch(node -> isPassedOn(node, permission == Permission.WRITE))));
  }

  /** Returns whether a forwarded {@code ensure} takes another node than its effect had reached. */
  boolean missesEnsuredTarget(Ensure ensure, ModelNode parent, ByteString nodeId) {
    ByteString original =
        getOriginalTarget(Identifiers.getEnsuredId(ensure.getParent(), ensure.getName()));
    if (!isSigned() || original.isEmpty() || !hasOrderedEndings(tree.getNode(ensure.getParent()))) {
      return false;
    }
    return hasLaterEnding(nodeId)
        || !(nodeId.equals(original)
            || (Identifiers.isEnsured(original)
                && Identifiers.isEnsured(nodeId)
                && !parent.getId().equals(getOriginalTarget(ensure.getParent()))));
  }

  private boolean isPassedOn(ModelNode node, boolean isParent) {
    Position.Ending ending = Objects.requireNonNull(node.getPosition().ending());
    return streamEndings(node.getId()).filter(this::isLater).distinct().count() == 1
        && (node.getLatestVersion().kind() == PositionVersion.Kind.FORWARD
            || (ending.write().isExpansion()
                && (isParent
                    || Objects.requireNonNull(ending.into())
                        .getCreation()
                        .equals(ending.write()))));
  }

  private boolean hasOrderedEndings(ModelNode node) {
    return streamEndings(node.getId()).allMatch(write -> isEarlier(write) || isLater(write));
  }

  /** Returns whether a later write has ended the node, which can be live again. */
  boolean hasLaterEnding(ByteString nodeId) {
    return tree.findNode(nodeId) != null && streamEndings(nodeId).anyMatch(this::isLater);
  }

  boolean hasSuccessorEnding(ByteString nodeId) {
    return tree.findNode(nodeId) != null && streamEndings(nodeId).anyMatch(this::isSuccessor);
  }

  /** Returns whether the first later write that ended the node kept its fields nowhere. */
  boolean areFieldsDiscardedLater(ByteString nodeId) {
    return !wasForwarded(nodeId)
        && streamEndings(nodeId)
            .filter(this::isLater)
            .min(
                Comparator.comparingLong(
                    write -> write.transaction().getVerdict().getReceipt().getTimestamp()))
            .filter(write -> !write.isExpansion() || !Identifiers.isEnsured(nodeId))
            .isPresent();
  }

  boolean isEarlier(Write write) {
    Receipt other = write.transaction().getReceipt();
    return write.getTimestamp() <= backupTimestamp
        || (other != null && other.getEpoch() == receipt.getEpoch() && !canBeLater(write));
  }

  boolean isLater(Write write) {
    Receipt other = write.transaction().getReceipt();
    return other != null
        && canBeLater(write)
        && other.getEpoch() == receipt.getEpoch()
        && !other.getSignature().isEmpty();
  }

  private boolean canBeLater(Write write) {
    Receipt other = write.transaction().getReceipt();
    return write.getTimestamp() > backupTimestamp
        && other != null
        && other.getTimestamp() > receipt.getTimestamp();
  }

  boolean isDeletedLater(ByteString nodeId) {
    return streamEndings(nodeId)
        .anyMatch(write -> isLater(write) && write.kind() == OperationKind.DELETE);
  }

  boolean isEndedLater(ModelNode node) {
    return !node.isLive() && streamEndings(node.getId()).anyMatch(this::isLater);
  }

  /** Returns whether a later resend has overwritten {@code fact}. */
  boolean isOverwrittenLater(Fact fact) {
    Set<OperationKind> kinds =
        Set.of(OperationKind.SET, OperationKind.REPOINT, OperationKind.MOVE, OperationKind.RENAME);
    return streamWrites(fact).anyMatch(write -> isLater(write) && kinds.contains(write.kind()));
  }

  /** Returns whether the receipt is signed, and only its own history has written {@code fact}. */
  boolean keepsGuard(Fact fact) {
    return isSigned()
        && Stream.concat(
                streamWrites(fact),
                fact.aspect() == Aspect.FIELD ? streamEndings(fact.nodeId()) : Stream.empty())
            .allMatch(write -> isEarlier(write) || isLater(write));
  }

  /**
   * Returns whether a resend that can be later has a write that does not commute with {@code kind}.
   * A successor's relative write counts too.
   */
  boolean isOvertaken(Fact fact, OperationKind kind) {
    return streamWrites(fact)
        .filter(write -> !(write.isRelative() && write.kind() == kind))
        .anyMatch(write -> canBeLater(write) || (write.isRelative() && isSuccessor(write)));
  }

  /**
   * Returns whether a successor has a write of {@code fact} that does not commute with {@code
   * kind}.
   */
  boolean hasSuccessor(Fact fact, OperationKind kind) {
    return streamWrites(fact)
        .anyMatch(write -> isSuccessor(write) && !(write.isRelative() && write.kind() == kind));
  }

  /** Returns whether its work was pending at a restore, on a view that showed the first commit. */
  private boolean isSuccessor(Write write) {
    TransactionEntry entry = write.transaction();
    if (write.getTimestamp() <= backupTimestamp || entry.getReceipt() != null) {
      return false;
    }
    Transaction other = entry.decodeContent();
    boolean isOfLostEpoch =
        other.getEpoch() != 0 && other.getEpoch() != entry.getVerdict().getEpoch();
    long base =
        entry.listPresentedReceipts().stream()
            .mapToLong(Receipt::getPendingBase)
            .reduce(isOfLostEpoch ? other.getBase() : 0, Math::max);
    return base >= receipt.getTimestamp()
        || (base != 0 && other.getId().getHomeKey() == chain.getTransaction().getId().getHomeKey());
  }

  /** Returns {@code value} after the later resends' writes, or null unless all are relative. */
  @Nullable Value applyLaterWrites(Fact field, Value value) {
    List<Write> writes =
        streamWrites(field)
            .filter(this::isLater)
            .sorted(
                Comparator.comparingLong(
                    write -> write.transaction().getVerdict().getReceipt().getTimestamp()))
            .toList();
    Value result = value;
    for (Write write : writes) {
      if (!write.isRelative()) {
        return null;
      }
      result =
          FieldOperation.of(
                  write.transaction().decodeContent().getOperations(write.operationIndex()))
              .applyTo(result);
    }
    return result;
  }

  /** Returns whether a successor, or a resend that can be later, has written an ensured subtree. */
  boolean isReopened(ModelNode top) {
    return top.isEnsured()
        && top.listSubtree().stream()
            .flatMap(
                node ->
                    Stream.concat(
                        Stream.of(node.getCreation()),
                        node.getFields().keySet().stream()
                            .map(field -> Fact.ofField(node.getId(), field))
                            .filter(field -> isWrittenSince(field, node.getCreation()))
                            .flatMap(this::streamWrites)))
            .anyMatch(write -> canBeLater(write) || isSuccessor(write));
  }

  private boolean isWrittenSince(Fact field, Write creation) {
    return streamWrites(field).anyMatch(write -> Write.COMMIT_ORDER.compare(write, creation) >= 0);
  }

  /** The end of a node is no write of its fields. */
  private Stream<Write> streamWrites(Fact fact) {
    List<Write> endings =
        fact.aspect() == Aspect.FIELD ? streamEndings(fact.nodeId()).toList() : List.of();
    return streamVersions(fact).map(Version::write).filter(write -> !endings.contains(write));
  }

  private Stream<Write> streamEndings(ByteString nodeId) {
    return streamVersions(Fact.ofExistence(nodeId))
        .filter(version -> version.after().equals(ModelTree.FALSE))
        .map(Version::write);
  }

  private Stream<Version> streamVersions(Fact fact) {
    return tree.listHistories(fact).stream()
        .flatMap(history -> history.getVersionsAbove(backupTimestamp).stream());
  }

  private int getReceiptIndex() {
    return chain.getIndex() - (chain.getTransaction().hasFirstAttempt() ? 1 : 0);
  }
}
