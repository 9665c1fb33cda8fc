package io.nomadtree.server.json;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.core.view.DiscardedFacts;
import io.nomadtree.protocol.OperationKind;
import java.util.List;
import java.util.TreeMap;

/** The JSON of the operations that would fail in a retry. */
public final class RetryConflictJson {
  private RetryConflictJson() {}

  public static List<ObjectNode> formatAll(List<RetryConflict> conflicts) {
    return conflicts.stream().map(RetryConflictJson::format).toList();
  }

  public static ObjectNode format(RetryConflict conflict) {
    OperationKind kind = OperationKind.forNumber(conflict.operation().getKindCase().getNumber());
    ObjectNode json =
        Json.createObject()
            .put("operationIndex", conflict.operationIndex())
            .put("op", TransactionJson.formatKind(kind))
            .put("guardFailure", conflict.failure().name())
            .put("message", conflict.message())
            .put("consent", conflict.consentToken());
    addCurrent(json, conflict.current());
    return json;
  }

  private static void addCurrent(ObjectNode json, RetryConflict.Current current) {
    if (current.value() != null) {
      json.set("value", ValueJson.formatDetailedValue(current.value()));
    }
    if (current.parent() != null) {
      json.put("parent", current.parent().toString());
    }
    if (current.name() != null) {
      json.put("name", ValueJson.formatOptional(current.name()));
    }
    if (current.children() != null) {
      ArrayNode children = json.putArray("children");
      current.children().forEach(child -> children.add(child.toString()));
    }
    if (current.discarded() != null) {
      ArrayNode discards = json.putArray("discards");
      current.discarded().forEach(loss -> discards.add(formatLoss(loss)));
    }
  }

  private static ObjectNode formatLoss(DiscardedFacts.Loss loss) {
    ObjectNode json =
        Json.createObject()
            .put("id", loss.node().toString())
            .put("parent", loss.parent().toString())
            .put("name", ValueJson.formatOptional(loss.name()))
            .put("losesPosition", loss.losesPosition());
    ObjectNode fields = json.putObject("fields");
    new TreeMap<>(loss.fields())
        .forEach((name, value) -> fields.set(name, ValueJson.formatDetailedValue(value)));
    return json;
  }
}
