package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Operation;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.TransactionJson;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a {@link RevertPlan} does and spares. It counts all, and lists the first ones. */
final class RevertReport {
  private static final int MAX_LISTED_COUNT = 1000;
  private static final int PLAN_HASH_BYTES = 16;
  private static final int MAX_LISTED_BYTES = 1 << 20;

  private final ArrayNode operations = Json.createObject().arrayNode();
  private final ArrayNode spared = Json.createObject().arrayNode();
  private final MessageDigest digest = Hashes.createSha256();
  private int operationCount;
  private int sparedCount;
  private long listedBytes;

  int getOperationCount() {
    return operationCount;
  }

  /** Returns an estimate of the size of the lists. */
  long getListedBytes() {
    return listedBytes;
  }

  /** Returns whether the next operation is listed, and needs its path. */
  boolean listsOperation() {
    return operationCount < MAX_LISTED_COUNT && listedBytes < MAX_LISTED_BYTES;
  }

  void addOperation(
      Operation operation, @Nullable NodeId createdNode, String previousPath, String path) {
    if (listsOperation()) {
      listedBytes += operation.getSerializedSize() + path.length();
      ObjectNode json =
          TransactionJson.formatOperation(operation, createdNode)
              .put("operationIndex", operationCount)
              .put("path", path);
      boolean changesPosition = operation.hasMove() || operation.hasRename();
      operations.add(changesPosition ? json.put("previousPath", previousPath) : json);
    }
    operationCount++;
    digest.update(operation.toByteArray());
  }

  void addSparedChange(NodeId node, Supplier<String> path, @Nullable String field, String reason) {
    if (sparedCount++ < MAX_LISTED_COUNT) {
      String pathText = path.get();
      listedBytes += pathText.length() + reason.length();
      spared
          .addObject()
          .put("node", node.toString())
          .put("path", pathText)
          .put("field", field)
          .put("reason", reason);
    }
  }

  /** Call it once. The {@code plan} of the result identifies all operations, also unlisted ones. */
  ObjectNode addLists(ObjectNode result) {
    result.put("plan", HexFormat.of().formatHex(digest.digest(), 0, PLAN_HASH_BYTES));
    result.put("operationCount", operationCount).set("operations", operations);
    return result.put("sparedCount", sparedCount).set("spared", spared);
  }
}
