package io.nomadtree.core;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import java.util.List;

/** A placeholder takes the position, in its store's chain, of a transaction that cannot be sent. */
public final class Placeholders {
  /** SDK 0.3.0 recovered the work of a dismissed placeholder under its nonce times this. */
  public static final long NONCE_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private static final long INVERSE_NONCE_MULTIPLIER = 0xf1de83e19937733dL;

  private Placeholders() {}

  /** Returns the other IDs under which copies of a store can have recovered the same work. */
  public static List<TransactionId> listAliases(Transaction transaction) {
    if (transaction.getOmission() != Omission.DAMAGED) {
      return List.of();
    }
    TransactionId id = transaction.getId();
    return List.of(
        TransactionIds.create(id.getHomeKey(), id.getNonce() * NONCE_MULTIPLIER),
        TransactionIds.create(id.getHomeKey(), id.getNonce() * INVERSE_NONCE_MULTIPLIER));
  }

  public static boolean isPlaceholder(Transaction transaction) {
    return transaction.getOmission() != Omission.OMISSION_UNSPECIFIED;
  }

  /** Returns whether it can differ from another copy of itself: a placeholder, or a redaction. */
  public static boolean lacksContent(Transaction transaction) {
    return isPlaceholder(transaction) || transaction.getMetadata().getIsRedacted();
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
