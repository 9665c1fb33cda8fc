package io.nomadtree.server.office;

import com.fasterxml.jackson.core.JsonGenerator;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Operations;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.inspection.NodePositions;
import io.nomadtree.server.json.OperationWriter;
import io.nomadtree.server.json.TransactionJson;
import io.nomadtree.server.office.EffectLister.Effect;
import io.nomadtree.server.office.LocatedOperation.Role;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The effects of a commit, or else the operations as they were uploaded. Paths can make their text
 * a thousand times as large as the transaction, so it is written without being built.
 */
record EventOperations(
    TransactionRecord record, List<Effect> effects, NodePositions positions, List<String> subtree) {
  BitSet listVisibleIndexes() {
    OperationLocator locator = createLocator();
    BitSet visibleIndexes = new BitSet();
    for (int index = 0; index < getCount(); index++) {
      LocatedOperation located = locate(index, locator);
      if (located != null) {
        visibleIndexes.set(located.index());
      }
    }
    return visibleIndexes;
  }

  void writeArray(JsonGenerator json) throws IOException {
    OperationLocator locator = createLocator();
    OperationWriter writer = new OperationWriter(json);
    json.writeStartArray();
    for (int index = 0; index < getCount(); index++) {
      LocatedOperation located = locate(index, locator);
      if (located != null) {
        located.write(json, writer, locator, getRole(index));
      } else if (subtree.isEmpty()) {
        // It is malformed.
        json.writeTree(
            TransactionJson.formatOperation(record.getTransaction(), index)
                .put("operationIndex", index)
                .putNull("path"));
      }
    }
    json.writeEndArray();
  }

  private boolean isCommitted() {
    return record.getVerdict().getStatus() == VerdictStatus.COMMITTED;
  }

  private int getCount() {
    return isCommitted() ? effects.size() : record.getTransaction().getOperationsCount();
  }

  private Role getRole(int index) {
    if (!isCommitted()) {
      return Role.UPLOADED;
    }
    return effects.get(index).isFallback() ? Role.FALLBACK : Role.EFFECT;
  }

  private OperationLocator createLocator() {
    return new OperationLocator(positions, record.getVerdict().getTimestamp() - 1, subtree);
  }

  /** Returns null if the operation is hidden or malformed. */
  private @Nullable LocatedOperation locate(int index, OperationLocator locator) {
    if (isCommitted()) {
      Effect effect = effects.get(index);
      NodeId top = effect.affectedTop();
      return top != null
          ? locator.locateAncestorOperation(effect.index(), effect.operation(), top)
          : locator.locateOperation(effect.index(), effect.operation(), effect.createdNode());
    }
    Transaction transaction = record.getTransaction();
    Operation operation = transaction.getOperations(index);
    return TransactionJson.findDefect(transaction, index) != null
        ? null
        : locator.locateFailedOperation(
            index, operation, Operations.findCreatedNode(transaction.getId(), index, operation));
  }
}
