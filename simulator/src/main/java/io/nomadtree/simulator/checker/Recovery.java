package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * The claim and stamp that the contract gives a recovered transaction.
 *
 * @param waitingAttempt the attempt from which it inherits both, or null if they are its own
 * @param cut that of the epoch of the attempt which has the claim, or 0 if that is the current one.
 *     The writes up to it were in the history of that attempt
 * @param isAmended whether it has an operation that {@code waitingAttempt} lacks
 */
record Recovery(
    Claim claim,
    Stamp stamp,
    long cut,
    @Nullable TransactionEntry waitingAttempt,
    boolean isAmended) {
  boolean isResend() {
    return claim.getTimestamp() != 0;
  }

  boolean isInherited() {
    return waitingAttempt != null;
  }

  /** Returns whether the writes of {@code other}, which is other work, are successors of this. */
  boolean precedes(Recovery other) {
    return (other.stamp.getHomeKey() == stamp.getHomeKey()
            && other.stamp.getSequence() > stamp.getSequence())
        || (isResend() && other.stamp.getOrigin() >= claim.getTimestamp());
  }
}
