package io.nomadtree.core;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Transaction;
import java.util.List;
import java.util.SortedMap;

/**
 * A transaction as {@link TransactionReader} has read it.
 *
 * @param envelope the message without its operations
 * @param serialized the bytes as their author encoded them
 * @param operations a malformed one has a valid kind, and nothing else that can be relied on
 * @param defects by operation index, what {@link TransactionFormat} objects to. A defect of the
 *     whole transaction has the index {@link #ENVELOPE_INDEX}, and so comes first.
 */
public record DecodedTransaction(
    Transaction envelope,
    ByteString serialized,
    List<DecodedOperation> operations,
    SortedMap<Integer, FormatDefect> defects) {
  public static final int ENVELOPE_INDEX = -1;

  /** Returns whether it has a delete or merge. */
  public boolean hasEnding() {
    return operations.stream().anyMatch(DecodedOperation::isEnding);
  }
}
