package io.nomadtree.client.store;

import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.TransactionId;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The disk failed during a save, and also refused to undo it. After the next open, each of {@link
 * #getTransactionIds} is either pending or unknown to the device. Look it up before saving it
 * again.
 */
public final class SaveOutcomeUnknownException extends StoreException {
  private static final long serialVersionUID = 1L;

  private final TransactionId[] transactionIds;

  public SaveOutcomeUnknownException(List<TransactionId> transactionIds, StoreException cause) {
    super(
        cause.getKind(),
        "transaction "
            + transactionIds.stream().map(TransactionIds::format).collect(Collectors.joining(", "))
            + " can be pending after the next open: "
            + cause.getMessage(),
        cause);
    this.transactionIds = transactionIds.toArray(new TransactionId[0]);
  }

  public List<TransactionId> getTransactionIds() {
    return List.copyOf(Arrays.asList(transactionIds));
  }
}
