package io.nomadtree.integration.device;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.cli.device.DeviceProcess;
import io.nomadtree.client.Device;
import io.nomadtree.server.json.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Drives a device through its line protocol, in this process. In requests, single quotes stand for
 * double quotes, and a tilde for {@code directoryPath}.
 */
record JsonDevice(Device device, String directoryPath) implements AutoCloseable {
  String sendBytes(byte[] input) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      new DeviceProcess(device).run(new ByteArrayInputStream(input), output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toString(UTF_8);
  }

  /** Returns the reply, which may be an error. */
  JsonNode send(String request) {
    return parse(sendBytes(request.replace('\'', '"').replace("~", directoryPath).getBytes(UTF_8)));
  }

  JsonNode execute(String request) {
    JsonNode reply = send(request);
    assertThat(reply.get("error")).as(request).isNull();
    return reply;
  }

  /** Returns the ID of the queued transaction. */
  String transact(String... operations) {
    return execute(formatTransaction(operations)).get("transaction").asText();
  }

  /** Completes a sync, and returns its verdicts. */
  List<JsonNode> sync() {
    JsonNode reply = execute("{'command':'sync'}");
    assertThat(reply.get("complete").asBoolean()).as(reply.toString()).isTrue();
    return reply.get("verdicts").valueStream().toList();
  }

  /** Queues a transaction, syncs, and returns its verdict, which must be a commit. */
  JsonNode commit(String... operations) {
    transact(operations);
    return syncCommit();
  }

  JsonNode syncCommit() {
    List<JsonNode> verdicts = sync();
    assertThat(verdicts)
        .isNotEmpty()
        .allSatisfy(
            verdict ->
                assertThat(verdict.get("status").asText())
                    .as(verdict.toString())
                    .isEqualTo("committed"));
    return verdicts.getLast();
  }

  JsonNode read(String node) {
    return execute("{'command':'read','node':'%s'}".formatted(node)).get("node");
  }

  JsonNode readAt(String node, String timestamp) {
    return execute("{'command':'read','node':'%s','at':'%s'}".formatted(node, timestamp))
        .get("node");
  }

  String getId(String path) {
    return read(path).get("id").asText();
  }

  /** Returns the JSON text of a field. */
  String getField(String node, String field) {
    return Json.format(read(node).get("fields").get(field));
  }

  List<String> getChildNames(String node) {
    return read(node)
        .get("children")
        .valueStream()
        .map(child -> child.get("name").asText())
        .toList();
  }

  @Override
  public void close() {
    device.close();
  }

  static String formatTransaction(String... operations) {
    return "{'command':'transact','operations':[" + String.join(",", operations) + "]}";
  }

  static JsonNode parse(String json) {
    try {
      return Json.parse(json.getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
