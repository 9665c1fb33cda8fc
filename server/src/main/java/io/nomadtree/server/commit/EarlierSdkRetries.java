package io.nomadtree.server.commit;

import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.validation.Failure;

/**
 * Fails the retries that an SDK before 0.2.0 has misread. Such an SDK names no first attempt, and
 * can copy a {@code mergeWithChildren} as a plain merge, which would end the children.
 */
final class EarlierSdkRetries {
  private EarlierSdkRetries() {}

  /** Throws if {@code operation} resolves a transaction that {@code queued} has copied wrongly. */
  static void checkOperation(
      QueuedTransaction queued, DecodedOperation operation, WorkingTree tree) {
    if (operation instanceof DecodedOperation.Other other
        && other.operation().hasResolve()
        && !queued.getEnvelope().hasFirstAttempt()
        && tree.getTransaction(other.operation().getResolve().getTransaction())
            .getHasMergeWithChildren()
        && queued.operations().stream().anyMatch(EarlierSdkRetries::isUnobservedPlainMerge)) {
      throw Failure.createInvalid(
          ErrorCode.UNSUPPORTED_VERSION,
          "an earlier SDK has read a mergeWithChildren as a plain merge; retry with a current SDK");
    }
  }

  private static boolean isUnobservedPlainMerge(DecodedOperation operation) {
    return operation instanceof DecodedOperation.Other other
        && other.operation().hasMerge()
        && !other.operation().getMerge().getWithChildren()
        && other.operation().getMerge().getObservedHash().isEmpty();
  }
}
