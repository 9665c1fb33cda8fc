package io.nomadtree.server.commit;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;

/**
 * Bounds the work that one attempt does while it holds its locks. It counts the steps of {@link
 * WorkingTree#getStepCount} instead of time, so a slow link or a busy machine ends no attempt.
 */
final class LockBudget {
  /** About 0.1 s. A chunk of 4,096 usual operations takes a tenth of it. */
  static final long MAX_STEP_COUNT = 1_000_000;

  private static final long STEPS_PER_ROUND = MAX_STEP_COUNT / 32;

  /** Starting again costs at least two evaluations, so the first two are free. */
  private static final int FREE_ROUND_COUNT = 2;

  /** The attempt has ended, and a prefix of its chunk or a rehearsal is to follow. */
  static final class Exceeded extends NomadtreeException {
    private static final long serialVersionUID = 1L;

    /** The index of the transaction that is to blame. */
    final int transactionIndex;

    Exceeded(int transactionIndex) {
      super(ErrorCode.UNAVAILABLE, "the upload has held its locks for too long");
      this.transactionIndex = transactionIndex;
    }
  }

  private long stepCount;
  private int roundCount;

  /** Call it between two transactions, with the steps of the evaluation through the first. */
  void checkEvaluation(long evaluationStepCount, int transactionIndex) {
    if (evaluationStepCount > MAX_STEP_COUNT) {
      throw new Exceeded(transactionIndex);
    }
  }

  /** Call it before a further round, with the first transaction that lacks something. */
  void chargeRound(long evaluationStepCount, int transactionIndex) {
    stepCount += evaluationStepCount + STEPS_PER_ROUND;
    if (++roundCount >= FREE_ROUND_COUNT && stepCount > MAX_STEP_COUNT) {
      throw new Exceeded(transactionIndex);
    }
  }
}
