package io.nomadtree.server.validation;

import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.Stamp;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.tree.Writer;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The position of a transaction in the history that a restore has lost. See "After a restore" in
 * docs/concepts/validation.md.
 *
 * @param claim its fallback indexes are those of this transaction
 * @param successorBound no successor has committed at or below this timestamp
 * @param isExactOrder whether a restore replays it after all surviving work that preceded it
 */
public record RecoveredWork(Claim claim, Stamp stamp, long successorBound, boolean isExactOrder) {

  /** {@code epoch} is that of the transaction which got {@code stamp}. */
  public static RecoveredWork create(
      Claim claim, Stamp stamp, int epoch, Epochs epochs, boolean isExactOrder) {
    long bound = stamp.getSequence();
    // In the exact order, each write so far had also preceded this work when it last committed.
    if (claim.getTimestamp() != 0 && !isExactOrder) {
      // Work that was made before its store's first sync has no epoch. An unknown epoch shares
      // nothing, but no stamp is at or below the lowest cut.
      long cut =
          epochs.isCurrent(epoch)
              ? epochs.findCutBelow(claim.getTimestamp())
              : Math.max(epochs.getSharedThrough(epoch), epochs.findCutBelow(0));
      bound = Math.min(bound, cut);
    }
    return new RecoveredWork(claim, stamp, bound, isExactOrder);
  }

  public boolean isResend() {
    return claim.getTimestamp() != 0;
  }

  /** Returns whether the work of {@code writer}, which is other work, had followed or seen this. */
  boolean hasSuccessor(Writer writer) {
    Stamp other = writer.stamp();
    return other != null
        && ((other.getHomeKey() == stamp.getHomeKey() && other.getSequence() > stamp.getSequence())
            || (isResend() && other.getOrigin() >= claim.getTimestamp()));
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
