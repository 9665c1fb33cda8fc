package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.nomadtree.client.Device;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks conformance/hashes.json, which hashes.test.ts checks for the TypeScript SDK. */
final class HashVectorsTest {
  @Test
  void operationsCarryTheHashesOfTheVectors() throws IOException {
    JsonNode vectors = Json.parse(Files.readAllBytes(Path.of("../conformance/hashes.json")));
    assertThat(vectors.get("operations")).isNotEmpty();

    for (var entry : vectors.get("operations").properties()) {
      JsonNode vector = entry.getValue();
      try (Device device = openDevice(vectors.get("nodes"))) {
        Operation operation =
            device.transact(tx -> appendOperation(tx, vector)).transaction().getOperations(0);

        assertThat(HexFormat.of().formatHex(getHash(operation).toByteArray()))
            .as(entry.getKey())
            .isEqualTo(vector.get("hash").asText());
      }
    }
  }

  private static Device openDevice(JsonNode nodes) {
    Changes.Builder changes = Changes.newBuilder();
    for (JsonNode json : nodes) {
      Node.Builder node =
          changes
              .addNodesBuilder()
              .setId(parseNode(json, "id").toBytes())
              .setParent(parseNode(json, "parent").toBytes())
              .setName(json.get("name").asText());
      for (var field : json.get("fields").properties()) {
        node.addFields(
            Field.newBuilder().setName(field.getKey()).setValue(parseValue(field.getValue())));
      }
      for (var field : json.path("repeatedTexts").properties()) {
        JsonNode repeated = field.getValue();
        String text = repeated.get("text").asText().repeat(repeated.get("count").asInt());
        node.addFields(Field.newBuilder().setName(field.getKey()).setValue(Values.ofText(text)));
      }
    }
    MemoryStore store = new MemoryStore();
    store.applyDownload(
        DeviceState.newBuilder().addScope(Subscription.newBuilder().setPath("/")).build(),
        List.of(Chunks.compress(changes.build().toByteArray())),
        /* clearsReplica= */ true);
    return Device.open(store, ClientOptions.of(List.of(), ""));
  }

  private static void appendOperation(TransactionBuilder tx, JsonNode vector) {
    NodeId node = parseNode(vector, "node");
    switch (vector.get("op").asText()) {
      case "set" -> tx.set(node, vector.get("field").asText(), "new");
      case "expectChildren" -> tx.expectChildren(node);
      case "delete" -> tx.delete(node);
      default -> tx.mergeWithChildren(node, parseNode(vector, "into"));
    }
  }

  private static ByteString getHash(Operation operation) {
    return switch (operation.getKindCase()) {
      case SET -> operation.getSet().getObservedHash();
      case EXPECT_CHILDREN -> operation.getExpectChildren().getObservedHash();
      case DELETE -> operation.getDelete().getObservedHash();
      default -> operation.getMerge().getObservedHash();
    };
  }

  private static Value parseValue(JsonNode json) {
    return switch (json.getNodeType()) {
      case STRING -> Values.ofText(json.asText());
      case BOOLEAN -> Values.ofBoolean(json.asBoolean());
      case NUMBER -> Values.ofDecimal(json.decimalValue());
      default ->
          json.get("pinned").asBoolean()
              ? Values.ofPinnedReference(
                  parseNode(json, "ref"), Timestamps.parse(json.get("pinnedTimestamp").asText()))
              : Values.ofLiveReference(parseNode(json, "ref"));
    };
  }

  private static NodeId parseNode(JsonNode json, String key) {
    return NodeId.parse(json.get(key).asText());
  }
}
