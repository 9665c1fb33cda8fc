package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Discard;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Value;
import io.nomadtree.simulator.checker.Fact.Aspect;
import java.util.Comparator;
import java.util.List;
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

  /** Returns whether a merge combines its ensured nodes with other inserted ones than at first. */
  boolean hasOtherNamesakes(Expansion expansion) {
    Set<List<ByteString>> expected =
        receipt.getNamesakesList().stream()
            .filter(namesake -> namesake.getOperationIndex() == getReceiptIndex())
            .map(namesake -> List.of(namesake.getFrom(), namesake.getTo()))
            .collect(Collectors.toSet());
    return isSigned()
        && !expected.equals(
            expansion.pairs().stream()
                .filter(
                    pair ->
                        pair.source().isEnsured() && !Identifiers.isEnsured(pair.destinationId()))
                .map(pair -> List.of(pair.source().getId(), pair.destinationId()))
                .collect(Collectors.toSet()));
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
   */
  boolean isOvertaken(Fact fact, OperationKind kind) {
    return streamWrites(fact)
        .anyMatch(write -> canBeLater(write) && !(write.isRelative() && write.kind() == kind));
  }

  /**
   * Returns whether work without a receipt, whose view showed the first commit, wrote {@code fact}.
   */
  boolean hasSuccessor(Fact fact) {
    return streamWrites(fact)
        .filter(write -> write.transaction().getReceipt() == null)
        .map(write -> write.transaction().decodeContent())
        .anyMatch(
            other ->
                other.getEpoch() == receipt.getEpoch()
                    && other.getBase() >= receipt.getTimestamp());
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

  /** Returns whether a resend that can be later has written the subtree of an ensured node. */
  boolean isReopened(ModelNode top) {
    return top.isEnsured()
        && top.listSubtree().stream()
            .anyMatch(
                node ->
                    canBeLater(node.getCreation())
                        || node.getFields().keySet().stream()
                            .anyMatch(
                                field ->
                                    isOvertaken(
                                        Fact.ofField(node.getId(), field), OperationKind.SET)));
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
