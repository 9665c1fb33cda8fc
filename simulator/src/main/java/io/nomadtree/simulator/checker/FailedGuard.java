package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A guard that does not hold.
 *
 * @param facts all facts that it failed on
 * @param ownCause the own operation that broke clause (b) or (c) of a delete or merge, or null
 * @param error the error of a failure that has no cause, or null
 * @param isLeftToCommit whether the SDKs do not check it on their views
 */
record FailedGuard(
    GuardFailure kind,
    Collection<Fact> facts,
    Chain.@Nullable OwnOperation ownCause,
    @Nullable ErrorCode error,
    boolean isLeftToCommit) {

  static FailedGuard of(GuardFailure kind, Collection<Fact> facts) {
    return new FailedGuard(kind, facts, null, null, false);
  }

  static FailedGuard ofOwnCause(Chain.OwnOperation cause) {
    return new FailedGuard(GuardFailure.UNSEEN_CHANGE, List.of(), cause, null, false);
  }

  static FailedGuard ofError(ErrorCode error) {
    return new FailedGuard(GuardFailure.GUARD_FAILURE_UNSPECIFIED, List.of(), null, error, false);
  }

  @Override
  public String toString() {
    return (error == null ? kind : error)
        + (ownCause == null ? " on " + facts.stream().limit(5).toList() : " by " + ownCause);
  }
}
