package io.nomadtree.server.json;

import static io.nomadtree.server.json.ValueJson.formatNode;
import static io.nomadtree.server.json.ValueJson.formatOptional;
import static io.nomadtree.server.json.ValueJson.formatTimestamp;
import static io.nomadtree.server.json.ValueJson.formatValue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.Claims;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Operations;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.codec.TransactionFormat;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.math.BigDecimal;
import java.util.List;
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
    return Json.createObject()
        .put("label", formatOptional(metadata.getLabel()))
        .put("businessKey", formatOptional(metadata.getBusinessKey()))
        .put("deviceTimeMillis", metadata.getDeviceTimeMillis());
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
    ObjectNode json =
        Json.createObject()
            .put("transaction", TransactionIds.format(verdict.getTransaction()))
            .put("status", verdict.getStatus().name().toLowerCase(Locale.ROOT));
    if (verdict.getClaim().getTimestamp() != 0) {
      json.put("firstCommitTimestamp", formatTimestamp(verdict.getClaim().getTimestamp()));
    }
    return verdict.getStatus() == VerdictStatus.COMMITTED
        ? addCommit(json, verdict)
        : addFailure(json, verdict);
  }

  private static ObjectNode addCommit(ObjectNode json, Verdict verdict) {
    json.put("commitTimestamp", formatTimestamp(verdict.getTimestamp()));
    verdict
        .getFallbackIndexesList()
        .forEach(index -> json.withArrayProperty("fallbacks").add(index));
    verdict
        .getNewFallbackIndexesList()
        .forEach(index -> json.withArrayProperty("newFallbacks").add(index));
    verdict
        .getUnobservedIndexesList()
        .forEach(index -> json.withArrayProperty("unobservedIndexes").add(index));
    for (Redirect redirect : verdict.getRedirectsList()) {
      json.withArrayProperty("redirects")
          .addObject()
          .put("operationIndex", redirect.getOperationIndex())
          .put("from", formatNode(redirect.getFrom()))
          .put("to", formatNode(redirect.getTo()));
    }
    return json;
  }

  private static ObjectNode addFailure(ObjectNode json, Verdict verdict) {
    json.put("operationIndex", verdict.getOperationIndex());
    json.set(
        "conflict", verdict.hasConflict() ? formatCommittedOperation(verdict.getConflict()) : null);
    json.put(
        "dependsOn", verdict.hasDependsOn() ? TransactionIds.format(verdict.getDependsOn()) : null);
    if (verdict.getGuardFailure() != GuardFailure.GUARD_FAILURE_UNSPECIFIED) {
      json.put("guardFailure", verdict.getGuardFailure().name());
    }
    if (Claims.isWaiting(verdict)) {
      json.put("waiting", true);
    }
    verdict
        .getConflictingIndexesList()
        .forEach(index -> json.withArrayProperty("conflictingIndexes").add(index));
    if (verdict.hasFoundValue()) {
      json.set("foundValue", ValueJson.formatDetailedValue(verdict.getFoundValue()));
    }
    if (verdict.hasError()) {
      json.putObject("error")
          .put("code", verdict.getError().getCode().name())
          .put("message", verdict.getError().getMessage());
    }
    return json;
  }

  private static ObjectNode formatCommittedOperation(CommittedOperation operation) {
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
    return defect != null
        ? createOperation(operation).put("malformed", defect)
        : formatOperation(
            operation, Operations.findCreatedNode(transaction.getId(), index, operation));
  }

  /** {@code operation} is well-formed, and yields {@code createdNode}. */
  public static ObjectNode formatOperation(Operation operation, @Nullable NodeId createdNode) {
    ObjectNode json = createOperation(operation);
    addArguments(json, operation);
    return createdNode == null ? json : json.put("id", createdNode.toString());
  }

  /** Adds the timestamps of the pinned references that {@code operation} writes to its JSON. */
  public static void addPinnedTimestamps(ObjectNode json, Operation operation) {
    switch (operation.getKindCase()) {
      case INSERT ->
          operation
              .getInsert()
              .getFieldsList()
              .forEach(
                  field ->
                      addPinnedTimestamp(
                          json.path("fields").path(field.getName()), field.getValue()));
      case SET -> addPinnedTimestamp(json.path("value"), operation.getSet().getValue());
      case REPOINT -> addPinnedTimestamp(json, operation.getRepoint().getValue());
      default -> {}
    }
  }

  private static void addPinnedTimestamp(JsonNode json, Value value) {
    if (value.getReference().getPinned() && json instanceof ObjectNode reference) {
      reference.put("pinnedTimestamp", formatTimestamp(value.getReference().getPinnedTimestamp()));
    }
  }

  private static ObjectNode createOperation(Operation operation) {
    return Json.createObject()
        .put("op", formatKind(OperationKind.forNumber(operation.getKindCase().getNumber())));
  }

  private static void addArguments(ObjectNode json, Operation operation) {
    switch (operation.getKindCase()) {
      case INSERT -> addInsert(json, operation.getInsert());
      case ENSURE ->
          json.put("parent", formatNode(operation.getEnsure().getParent()))
              .put("name", operation.getEnsure().getName());
      case SET -> addSetField(json, operation.getSet());
      case MAX -> addSetField(json, operation.getMax());
      case MIN -> addSetField(json, operation.getMin());
      case REPOINT ->
          json.put("node", formatNode(operation.getRepoint().getNode()))
              .put("field", operation.getRepoint().getField())
              .put("target", formatNode(operation.getRepoint().getValue().getReference().getNode()))
              .put("pinned", operation.getRepoint().getValue().getReference().getPinned());
      case MOVE ->
          json.put("node", formatNode(operation.getMove().getNode()))
              .put("parent", formatNode(operation.getMove().getParent()));
      case RENAME ->
          json.put("node", formatNode(operation.getRename().getNode()))
              .put("name", formatOptional(operation.getRename().getName()));
      case ADD -> addAddition(json, operation.getAdd());
      case DELETE -> json.put("node", formatNode(operation.getDelete().getNode()));
      case EXPECT -> addExpect(json, operation.getExpect());
      case EXPECT_CHILDREN -> json.put("node", formatNode(operation.getExpectChildren().getNode()));
      case MERGE -> {
        json.put("node", formatNode(operation.getMerge().getNode()))
            .put("into", formatNode(operation.getMerge().getInto()));
        if (operation.getMerge().getWithChildren()) {
          json.put("withChildren", true);
        }
      }
      case RESOLVE ->
          json.put("transaction", TransactionIds.format(operation.getResolve().getTransaction()))
              .put("dismissed", operation.getResolve().getDismissed());
      case KIND_NOT_SET -> {}
    }
  }

  private static void addInsert(ObjectNode json, Insert insert) {
    json.put("parent", formatNode(insert.getParent()))
        .put("name", formatOptional(insert.getName()));
    ObjectNode fields = json.putObject("fields");
    insert
        .getFieldsList()
        .forEach(field -> fields.set(field.getName(), formatValue(field.getValue())));
  }

  private static void addAddition(ObjectNode json, Add add) {
    json.put("node", formatNode(add.getNode()))
        .put("field", add.getField())
        .put("delta", new BigDecimal(add.getDelta()));
    if (!add.getMin().isEmpty()) {
      json.put("min", new BigDecimal(add.getMin()));
    }
    if (!add.getMax().isEmpty()) {
      json.put("max", new BigDecimal(add.getMax()));
    }
    addOtherwise(json, add.getOtherwiseList());
  }

  private static void addExpect(ObjectNode json, Expect expect) {
    json.put("node", formatNode(expect.getNode())).put("field", expect.getField());
    if (expect.hasEquals()) {
      json.set("equals", formatValue(expect.getEquals()));
    }
    if (expect.hasMin()) {
      json.set("min", formatValue(expect.getMin()));
    }
    if (expect.hasMax()) {
      json.set("max", formatValue(expect.getMax()));
    }
    addOtherwise(json, expect.getOtherwiseList());
  }

  private static void addOtherwise(ObjectNode json, List<SetField> otherwise) {
    for (SetField set : otherwise) {
      addSetField(json.withArrayProperty("otherwise").addObject().put("op", "set"), set);
    }
  }

  private static void addSetField(ObjectNode json, SetField set) {
    json.put("node", formatNode(set.getNode()))
        .put("field", set.getField())
        .set("value", formatValue(set.getValue()));
  }
}
