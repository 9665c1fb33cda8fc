package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import java.util.List;

/**
 * What an operation does at its position in commit order.
 *
 * @param operation the operation with the IDs and values that are used after forwarding
 * @param nodeId the node that it creates or acts on; empty for a resolve
 * @param merges the endings of its redirected nodes
 */
record Outcome(
    Operation operation,
    ByteString nodeId,
    boolean runsFallback,
    boolean isParentForwarded,
    List<Redirect> redirects,
    List<Write> merges,
    List<Forwarding.Lookup> lookups) {

  /** Returns the outcome that the text of the operation states. */
  static Outcome createPlain(Transaction transaction, int index) {
    Operation operation = transaction.getOperations(index);
    ByteString nodeId = ModelOperations.getNodeId(transaction.getId(), index, operation);
    return new Outcome(operation, nodeId, false, false, List.of(), List.of(), List.of());
  }

  boolean isForwarded() {
    return !redirects.isEmpty();
  }

  /** Returns whether the operation has an {@code otherwise} and did not predict this outcome. */
  boolean isMispredicted() {
    return !FieldOperation.listOtherwise(operation).isEmpty()
        && (!FieldOperation.hasPrediction(operation)
            || FieldOperation.predictsFallback(operation) != runsFallback);
  }

  /** Returns the record of this operation as a writer. */
  Write createWrite(TransactionEntry entry, int index) {
    OperationKind kind = OperationKind.forNumber(operation.getKindCase().getNumber());
    return new Write(entry, index, kind, nodeId, operation.getMerge().getWithChildren());
  }
}
