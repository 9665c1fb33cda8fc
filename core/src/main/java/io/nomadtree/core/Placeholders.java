package io.nomadtree.core;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.Transaction;

/** A placeholder takes the position, in its store's chain, of a transaction that cannot be sent. */
public final class Placeholders {
  private Placeholders() {}

  public static boolean isPlaceholder(Transaction transaction) {
    return transaction.getOmission() != Omission.OMISSION_UNSPECIFIED;
  }

  /** Returns whether {@code transaction} stands for one whose operations its store has lost. */
  public static boolean isLost(Transaction transaction) {
    return transaction.getOmission() == Omission.DAMAGED && transaction.getOperationsCount() == 0;
  }

  /** Returns the placeholder of {@code transaction}, whose size a proxy rejects. */
  public static Transaction createTooLarge(Transaction transaction) {
    return transaction.toBuilder().clearOperations().setOmission(Omission.TOO_LARGE).build();
  }

  /**
   * The retry of a placeholder would resolve the work without doing it, unless the device has
   * recovered its operations.
   */
  public static void checkReplayable(Transaction transaction) {
    boolean isRecovered =
        transaction.getOmission() == Omission.DAMAGED && transaction.getOperationsCount() > 0;
    if (isPlaceholder(transaction) && !isRecovered) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "transaction "
              + TransactionIds.format(transaction.getId())
              + " is a placeholder without operations, so it cannot be retried here");
    }
  }
}
