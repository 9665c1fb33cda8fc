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

  /** A large delete takes about five rounds, of which a rehearsal would save none. */
  private static final int UNREHEARSED_ROUND_COUNT = 8;

  /** The attempt has ended, and a prefix of its chunk or a rehearsal is to follow. */
  static final class Exceeded extends NomadtreeException {
    private static final long serialVersionUID = 1L;

    /** How many leading transactions the next attempt should take. It can be 0. */
    final int prefixCount;

    Exceeded(int prefixCount) {
      super(ErrorCode.UNAVAILABLE, "the upload has held its locks for too long");
      this.prefixCount = prefixCount;
    }
  }

  private long stepCount;
  private int roundCount;

  /** Of the current evaluation: its steps, and its most expensive transaction. */
  private long evaluationStepCount;

  private long maxTransactionStepCount;
  private int expensiveIndex;

  /** Call it after each transaction, with the steps of the evaluation so far. */
  void chargeTransaction(int index, int transactionCount, long newEvaluationStepCount) {
    long addedStepCount = newEvaluationStepCount - (index == 0 ? 0 : evaluationStepCount);
    evaluationStepCount = newEvaluationStepCount;
    if (index == 0 || addedStepCount > maxTransactionStepCount) {
      maxTransactionStepCount = addedStepCount;
      expensiveIndex = index;
    }
    if (evaluationStepCount > MAX_STEP_COUNT && index + 1 < transactionCount) {
      throw createExceeded(index + 1);
    }
  }

  /** Call it before a further round. */
  void chargeRound(int transactionCount) {
    stepCount += evaluationStepCount + STEPS_PER_ROUND;
    int freeRoundCount = transactionCount == 1 ? UNREHEARSED_ROUND_COUNT : FREE_ROUND_COUNT;
    if (++roundCount >= freeRoundCount && stepCount > MAX_STEP_COUNT) {
      throw createExceeded(transactionCount);
    }
  }

  /** Cuts before a transaction that took most of the steps, and otherwise in the middle. */
  private Exceeded createExceeded(int evaluatedCount) {
    return new Exceeded(
        2 * maxTransactionStepCount > evaluationStepCount ? expensiveIndex : evaluatedCount / 2);
  }
}
