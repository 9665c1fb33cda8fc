package io.nomadtree.server.json;

import static io.nomadtree.server.json.ValueJson.formatNode;
import static io.nomadtree.server.json.ValueJson.formatOptional;
import static io.nomadtree.server.json.ValueJson.formatTimestamp;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Operations;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.codec.TransactionFormat;
import io.nomadtree.core.codec.TransactionReader;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import java.util.EnumSet;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Verdicts, operations and transaction records in the JSON of docs/reference/device.md. */
public final class TransactionJson {
  private TransactionJson() {}

  public static ObjectNode formatRecord(TransactionRecord record) {
    ObjectNode json = formatTransaction(record.getTransaction());
    json.set("verdict", formatVerdict(record.getVerdict()));
    if (!record.getAuthor().isEmpty()) {
      json.put("author", record.getAuthor());
    }
    if (!record.getFirstAuthor().isEmpty()) {
      json.put("firstAuthor", record.getFirstAuthor());
    }
    return record.hasResolution() ? json.set("resolution", formatResolution(record)) : json;
  }

  public static @Nullable ObjectNode formatResolution(TransactionRecord record) {
    return record.hasResolution()
        ? Json.createObject()
            .put("dismissed", record.getResolution().getDismissed())
            .set("resolvedBy", formatCommittedOperation(record.getResolution().getResolvedBy()))
        : null;
  }

  public static ObjectNode formatMetadata(Metadata metadata) {
    return Json.buildObject(json -> new VerdictWriter(json).writeMetadata(metadata));
  }

  public static @Nullable String formatKind(OperationKind kind) {
    return switch (kind) {
      case OPERATION_KIND_UNSPECIFIED, UNRECOGNIZED -> null;
      case EXPECT_CHILDREN -> "expectChildren";
      default -> kind.name().toLowerCase(Locale.ROOT);
    };
  }

  public static ObjectNode formatTransaction(Transaction transaction) {
    ObjectNode json =
        Json.createObject()
            .put("transaction", TransactionIds.format(transaction.getId()))
            .put("base", formatTimestamp(transaction.getBase()));
    if (transaction.hasFirstAttempt()) {
      json.put("firstAttempt", TransactionIds.format(transaction.getFirstAttempt()));
    }
    json.set("metadata", formatMetadata(transaction.getMetadata()));
    ArrayNode operations = json.putArray("operations");
    for (int index = 0; index < transaction.getOperationsCount(); index++) {
      operations.add(formatOperation(transaction, index));
    }
    return json;
  }

  public static ObjectNode formatVerdict(Verdict verdict) {
    return Json.buildObject(json -> new VerdictWriter(json).writeVerdict(verdict));
  }

  static ObjectNode formatCommittedOperation(CommittedOperation operation) {
    return Json.createObject()
        .put("transaction", TransactionIds.format(operation.getTransaction()))
        .put("operationIndex", operation.getOperationIndex())
        .put("op", formatKind(operation.getKind()))
        .put("node", formatNode(operation.getNode()))
        .put("commitTimestamp", formatTimestamp(operation.getCommitTimestamp()))
        .put("author", formatOptional(operation.getAuthor()));
  }

  /**
   * Returns why an operation is malformed, or null. The server keeps those as they were uploaded.
   */
  public static @Nullable String findDefect(Transaction transaction, int index) {
    try {
      TransactionFormat.checkOperation(transaction.getId(), transaction.getOperationsList(), index);
      return null;
    } catch (NomadtreeException e) {
      return e.getMessage();
    }
  }

  public static ObjectNode formatOperation(Transaction transaction, int index) {
    Operation operation = transaction.getOperations(index);
    String defect = findDefect(transaction, index);
    if (defect != null) {
      return Json.createObject()
          .put("op", formatKind(OperationKind.forNumber(operation.getKindCase().getNumber())))
          .put("malformed", defect);
    }
    return formatOperation(
        operation, Operations.findCreatedNode(transaction.getId(), index, operation));
  }

  /** {@code operation} is well-formed, and yields {@code createdNode}. */
  public static ObjectNode formatOperation(Operation operation, @Nullable NodeId createdNode) {
    return Json.buildObject(
        json -> {
          json.writeStartObject();
          new OperationWriter(json)
              .writeMembers(
                  new TransactionReader().readOperation(operation, createdNode),
                  EnumSet.complementOf(EnumSet.of(OperationWriter.Detail.PINNED_TIMESTAMPS)));
          json.writeEndObject();
        });
  }
}
