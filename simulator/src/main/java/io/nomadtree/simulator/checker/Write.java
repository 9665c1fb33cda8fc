package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.OperationKind;
import java.util.Comparator;

/**
 * The operation that wrote a version.
 *
 * @param nodeId the node that it created, edited, moved, renamed, deleted or merged
 * @param isExpansion whether it is a {@code mergeWithChildren}
 */
record Write(
    TransactionEntry transaction,
    int operationIndex,
    OperationKind kind,
    ByteString nodeId,
    boolean isExpansion) {

  /** Oldest first. The writes of one operation are equal. */
  static final Comparator<Write> COMMIT_ORDER =
      Comparator.comparingLong(Write::getTimestamp).thenComparingInt(Write::operationIndex);

  long getTimestamp() {
    return transaction.getTimestamp();
  }

  boolean isRelative() {
    return kind == OperationKind.ADD || kind == OperationKind.MAX || kind == OperationKind.MIN;
  }
}
