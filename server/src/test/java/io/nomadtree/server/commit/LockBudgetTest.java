package io.nomadtree.server.commit;

import static io.nomadtree.server.commit.LockBudget.MAX_STEP_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class LockBudgetTest {
  private static final int TRANSACTION_COUNT = 1000;

  @Test
  void halvesAChunkOfEquallyExpensiveTransactions() {
    assertThat(exceedBudget(_ -> MAX_STEP_COUNT / 1500)).isEqualTo(500);
    assertThat(exceedBudget(_ -> MAX_STEP_COUNT / 99)).isEqualTo(50);
  }

  @Test
  void cutsBeforeADominantTransaction() {
    assertThat(exceedBudget(index -> index == 7 ? MAX_STEP_COUNT / 3 : 10)).isEqualTo(7);
    assertThat(exceedBudget(index -> index == 7 ? MAX_STEP_COUNT : 10)).isEqualTo(7);
  }

  @Test
  void rehearsesOneTransactionOnlyAfterManyRounds() {
    LockBudget budget = new LockBudget();
    budget.chargeTransaction(0, 1, 2 * MAX_STEP_COUNT);
    for (int round = 0; round < 7; round++) {
      budget.chargeRound(1);
    }

    assertThatThrownBy(() -> budget.chargeRound(1)).isInstanceOf(LockBudget.Exceeded.class);
  }

  /** Runs rounds until the budget ends, and returns the length of the next prefix. */
  private static int exceedBudget(IntToLongFunction stepsOfTransaction) {
    LockBudget budget = new LockBudget();
    return catchThrowableOfType(
            LockBudget.Exceeded.class,
            () -> {
              for (int round = 0; round < 100; round++) {
                long stepCount = 0;
                for (int index = 0; index < TRANSACTION_COUNT; index++) {
                  stepCount += stepsOfTransaction.applyAsLong(index);
                  budget.chargeTransaction(index, TRANSACTION_COUNT, stepCount);
                }
                budget.chargeRound(TRANSACTION_COUNT);
              }
            })
        .prefixCount;
  }
}
