package io.nomadtree.importer;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;

/**
 * A reference of an export to a node that the cluster lacks keeps its space in the plan. Otherwise
 * the indexes of the later inserts, and so their node IDs, would depend on the state of the
 * cluster.
 */
final class SkippedReferences {
  /** It has the size of any live reference. No node has this ordinal. */
  static final Value PLACEHOLDER = Values.ofLiveReference(new NodeId(0, 0, Integer.MIN_VALUE));

  private SkippedReferences() {}

  /** Keeps each operation at its index. */
  static void removePlaceholders(Transaction.Builder transaction) {
    for (Operation.Builder operation : transaction.getOperationsBuilderList()) {
      if (operation.getSet().getValue().equals(PLACEHOLDER)) {
        operation.getSetBuilder().setValue(Values.ABSENT);
      }
      for (int index = operation.getInsert().getFieldsCount() - 1; index >= 0; index--) {
        if (operation.getInsert().getFields(index).getValue().equals(PLACEHOLDER)) {
          operation.getInsertBuilder().removeFields(index);
        }
      }
    }
  }
}
