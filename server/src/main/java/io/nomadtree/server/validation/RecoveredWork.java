package io.nomadtree.server.validation;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Stamp;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.tree.Writer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The position of a transaction in the history that a restore has lost. See "After a restore" in
 * docs/concepts/validation.md.
 *
 * @param claim its fallback indexes are those of this transaction
 * @param base that of the attempt which has the claim, as its device sent it
 * @param cut the last timestamp that the current history shares with that of its author
 * @param isExactOrder whether a restore replays it after all surviving work that preceded it
 * @param hasCompletePast whether that replay has repeated every commit before its upload
 * @param isOrderUnknown whether it has waited since a release before 0.3.0, which stamped no resend
 */
public record RecoveredWork(
    Claim claim,
    Stamp stamp,
    long base,
    long cut,
    boolean isExactOrder,
    boolean hasCompletePast,
    boolean isOrderUnknown) {
  private static final Set<OperationKind> EDIT_KINDS =
      Set.of(OperationKind.SET, OperationKind.REPOINT, OperationKind.MOVE, OperationKind.RENAME);

  /** Returns a timestamp at or below which no successor has committed. */
  long getSuccessorBound() {
    // In the exact order, each write so far had also preceded this work when it last committed.
    return (isResend() || isOrderUnknown) && !isExactOrder
        ? Math.min(stamp.getSequence(), cut)
        : stamp.getSequence();
  }

  public boolean isResend() {
    return claim.getTimestamp() != 0;
  }

  /** Returns the nodes to which merges had forwarded {@code node} at the first commit. */
  List<NodeId> listClaimedTargets(NodeId node) {
    return claim.getRedirectsList().stream()
        .filter(redirect -> NodeId.of(redirect.getFrom()).equals(node))
        .map(redirect -> NodeId.of(redirect.getTo()))
        .distinct()
        .toList();
  }

  /**
   * Returns whether the claim shows a commit, and each fallback of it. For work that only can have
   * committed, the server makes up a claim above the base, which is then the origin.
   */
  boolean hasClaimedOutcomes() {
    return isResend()
        && stamp.getOrigin() >= claim.getTimestamp()
        && !claim.getHasUnknownFallbacks();
  }

  /** Returns whether the work of {@code writer}, which is other work, had followed or seen this. */
  boolean hasSuccessor(Writer writer) {
    Stamp other = writer.stamp();
    if (other == null) {
      return isOrderUnknown;
    }
    return (other.getHomeKey() == stamp.getHomeKey() && other.getSequence() > stamp.getSequence())
        || (isResend() && other.getOrigin() >= claim.getTimestamp());
  }

  /** Returns whether {@code writer} is another store's recovered edit that the base lacked. */
  boolean isConcurrentEdit(Writer writer) {
    Stamp other = writer.stamp();
    return other != null
        && EDIT_KINDS.contains(writer.kind())
        && other.getHomeKey() != stamp.getHomeKey()
        && other.getOrigin() > base;
  }

  /** Adds the claim, the stamp and the new fallbacks to the verdict of this work. */
  public void addOutcomes(Verdict.Builder verdict) {
    verdict.setClaim(claim).setStamp(stamp);
    if (isResend()) {
      Set<Integer> indexes = new LinkedHashSet<>(verdict.getFallbackIndexesList());
      claim.getFallbackIndexesList().forEach(indexes::remove);
      verdict.addAllNewFallbackIndexes(indexes);
    }
  }
}
