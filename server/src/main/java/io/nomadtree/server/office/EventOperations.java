package io.nomadtree.server.office;

import com.fasterxml.jackson.core.JsonGenerator;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Operations;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.codec.TransactionReader;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Transaction;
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
 *
 * @param effects those of a commit that has no {@link EventSource#plainOperations}
 */
record EventOperations(
    EventSource source, List<Effect> effects, StableLocations locations, TransactionReader reader) {
  boolean hasVisibleOperation() {
    OperationLocator locator = createLocator();
    for (int index = 0; index < getCount(); index++) {
      if (locate(index, locator) != null) {
        return true;
      }
    }
    return false;
  }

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

  void writeArray(JsonGenerator json, OperationWriter writer) throws IOException {
    OperationLocator locator = createLocator();
    json.writeStartArray();
    for (int index = 0; index < getCount(); index++) {
      LocatedOperation located = locate(index, locator);
      if (located != null) {
        located.write(json, writer, locator, getRole(index));
      } else if (!source.isCommitted() && locations.getSubtree().isEmpty()) {
        // It is malformed.
        json.writeTree(
            TransactionJson.formatOperation(source.record().getTransaction(), index)
                .put("operationIndex", index)
                .putNull("path"));
      }
    }
    json.writeEndArray();
  }

  private int getCount() {
    if (source.plainOperations() != null) {
      return source.plainOperations().size();
    }
    return source.isCommitted()
        ? effects.size()
        : source.record().getTransaction().getOperationsCount();
  }

  private Role getRole(int index) {
    if (!source.isCommitted()) {
      return Role.UPLOADED;
    }
    return !effects.isEmpty() && effects.get(index).isFallback() ? Role.FALLBACK : Role.EFFECT;
  }

  private OperationLocator createLocator() {
    return new OperationLocator(locations, source.getTimestamp() - 1);
  }

  /** Returns null if the operation is hidden, malformed, or without effect in a commit. */
  private @Nullable LocatedOperation locate(int index, OperationLocator locator) {
    if (source.plainOperations() != null) {
      DecodedOperation operation = source.plainOperations().get(index);
      return operation.kind() == OperationKind.EXPECT
              || (operation instanceof DecodedOperation.FieldAccess access && access.isErased())
          ? null
          : locator.locateOperation(index, operation);
    }
    if (source.isCommitted()) {
      Effect effect = effects.get(index);
      DecodedOperation operation = reader.readOperation(effect.operation(), effect.createdNode());
      NodeId top = effect.affectedTop();
      return top != null
          ? locator.locateAncestorOperation(effect.index(), operation, top)
          : locator.locateOperation(effect.index(), operation);
    }
    Transaction transaction = source.record().getTransaction();
    if (TransactionJson.findDefect(transaction, index) != null) {
      return null;
    }
    Operation operation = transaction.getOperations(index);
    NodeId createdNode = Operations.findCreatedNode(transaction.getId(), index, operation);
    return locator.locateFailedOperation(index, reader.readOperation(operation, createdNode));
  }
}
