package io.nomadtree.server.validation;

import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.Stamp;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.tree.Writer;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The position of a transaction in the history that a restore has lost. See "After a restore" in
 * docs/concepts/validation.md.
 *
 * @param claim its fallback indexes are those of this transaction
 * @param cut the last timestamp that the current history shares with that of its author
 * @param isExactOrder whether a restore replays it after all surviving work that preceded it
 * @param isOrderUnknown whether it has waited since a release before 0.3.0, which stamped no resend
 */
public record RecoveredWork(
    Claim claim, Stamp stamp, long cut, boolean isExactOrder, boolean isOrderUnknown) {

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

  /** Returns whether the work of {@code writer}, which is other work, had followed or seen this. */
  boolean hasSuccessor(Writer writer) {
    Stamp other = writer.stamp();
    if (other == null) {
      return isOrderUnknown;
    }
    return (other.getHomeKey() == stamp.getHomeKey() && other.getSequence() > stamp.getSequence())
        || (isResend() && other.getOrigin() >= claim.getTimestamp());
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
