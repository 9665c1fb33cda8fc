package io.nomadtree.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.client.Device;
import io.nomadtree.client.Retry;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.state.SavedTransaction;
import io.nomadtree.client.sync.SyncResult;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.OperationParser;
import io.nomadtree.server.json.RetryConflictJson;
import io.nomadtree.server.json.TransactionJson;
import io.nomadtree.server.json.ValueJson;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Runs the requests of docs/reference/device.md on one device. A request that throws changes
 * nothing.
 */
final class DeviceRequests {
  private static final int DEFAULT_TIMEOUT_MILLIS = 30_000;

  private final Device device;
  private final ReadRequests reads;

  DeviceRequests(Device device) {
    this.device = device;
    reads = new ReadRequests(device);
  }

  ObjectNode execute(JsonNode json) {
    Arguments request = new Arguments(json, "the request");
    String command = request.getText("command");
    return switch (command) {
      case "subscribe" -> subscribe(request);
      case "transact" -> transact(request);
      case "sync" -> sync(request);
      case "uploadAttachments" -> new AttachmentRequests(device).upload(request);
      case "readAttachment" -> new AttachmentRequests(device).read(request);
      case "read" -> reads.read(request);
      case "queryNodes" -> new QueryRequests(device).queryNodes(request);
      case "queryTotals" -> new QueryRequests(device).queryTotals(request);
      case "readPage" -> reads.readPage(request);
      case "locate" -> reads.locate(request);
      case "pending" -> listPending(request);
      case "verdict" -> findVerdict(request);
      case "refusals" -> listRefusals(request);
      case "previewRetry" -> previewRetry(request);
      case "retry" -> retry(request);
      case "dismiss" -> dismiss(request);
      case "resetCache" -> resetCache(request);
      default ->
          throw Arguments.createMalformed(
              "unknown command \""
                  + command
                  + "\"; expected subscribe, transact, sync, uploadAttachments, readAttachment, read, queryNodes, queryTotals, readPage, locate, pending, verdict, refusals, previewRetry, retry, dismiss or resetCache");
    };
  }

  static Duration getTimeout(Arguments request) {
    return Duration.ofMillis(request.getCount("timeoutMillis", DEFAULT_TIMEOUT_MILLIS));
  }

  private ObjectNode subscribe(Arguments request) {
    request.allowKeys("command", "paths");
    device.subscribe(
        request.getList("paths").stream().map(DeviceRequests::parseSubscription).toList());
    return Json.createObject();
  }

  private static Subscription parseSubscription(JsonNode json) {
    String description = "an entry of \"paths\"";
    if (!json.isObject()) {
      return Subscription.newBuilder().setPath(Arguments.toText(json, description)).build();
    }
    Arguments entry = new Arguments(json, description);
    entry.allowKeys("path", "depth", "exclude");
    Subscription.Builder subscription = Subscription.newBuilder().setPath(entry.getText("path"));
    if (entry.hasValue("depth")) {
      subscription.setDepth(entry.getCount("depth", 0));
    }
    for (JsonNode path : entry.getOptionalList("exclude")) {
      subscription.addExcludedPaths(Arguments.toText(path, "an entry of \"exclude\""));
    }
    return subscription.build();
  }

  private ObjectNode transact(Arguments request) {
    request.allowKeys("command", "operations", "metadata");
    Map<String, NodeId> labels = new LinkedHashMap<>();
    Consumer<TransactionBuilder> body = createBody(request.getList("operations"), labels);
    Metadata metadata = OperationParser.parseMetadata(request);
    return formatSaved(
        device.transact(
            body.andThen(
                transaction ->
                    transaction.setMetadata(metadata.getLabel(), metadata.getBusinessKey()))),
        labels);
  }

  private ObjectNode sync(Arguments request) {
    request.allowKeys("command", "timeoutMillis", "uploadOnly");
    Duration timeout = getTimeout(request);
    SyncResult result =
        request.getFlag("uploadOnly") ? device.upload(timeout) : device.sync(timeout);
    ObjectNode reply =
        Json.createObject()
            .put("complete", result.isComplete())
            .put("watermark", ValueJson.formatTimestamp(result.watermark()))
            .put("pendingCount", result.pendingCount());
    ArrayNode verdicts = reply.putArray("verdicts");
    result.verdicts().forEach(verdict -> verdicts.add(TransactionJson.formatVerdict(verdict)));
    return result.lastFailure() == null ? reply : reply.put("lastFailure", result.lastFailure());
  }

  private ObjectNode listPending(Arguments request) {
    request.allowKeys("command");
    ObjectNode reply = Json.createObject();
    reply
        .putArray("pending")
        .addAll(
            device.getPendingTransactions().stream()
                .map(TransactionJson::formatTransaction)
                .toList());
    int unverifiedCount = device.getUnverifiedTransactions().size();
    return unverifiedCount == 0 ? reply : reply.put("unverifiedCount", unverifiedCount);
  }

  private ObjectNode findVerdict(Arguments request) {
    request.allowKeys("command", "transaction");
    Verdict verdict = device.findVerdict(getTransactionId(request));
    return Json.createObject()
        .set("verdict", verdict == null ? null : TransactionJson.formatVerdict(verdict));
  }

  private ObjectNode listRefusals(Arguments request) {
    request.allowKeys("command");
    ObjectNode reply = Json.createObject();
    reply
        .putArray("refusals")
        .addAll(device.getRefusals().stream().map(TransactionJson::formatRecord).toList());
    return reply;
  }

  private ObjectNode previewRetry(Arguments request) {
    List<RetryConflict> conflicts = device.previewRetry(parseRetry(request, new LinkedHashMap<>()));
    ObjectNode reply = Json.createObject();
    reply.putArray("conflicts").addAll(RetryConflictJson.formatAll(conflicts));
    return reply;
  }

  private ObjectNode retry(Arguments request) {
    Map<String, NodeId> labels = new LinkedHashMap<>();
    List<SavedTransaction> copies = device.retry(parseRetry(request, labels));
    ObjectNode reply = formatSaved(copies.getFirst(), labels);
    ArrayNode dependents = reply.putArray("dependents");
    copies.stream().skip(1).forEach(copy -> dependents.add(TransactionIds.format(copy.id())));
    return reply;
  }

  private Retry parseRetry(Arguments request, Map<String, NodeId> labels) {
    request.allowKeys("command", "transaction", "redirects", "amendments", "append", "consent");
    Retry retry = Retry.of(getTransactionId(request), device.getRefusals());
    request
        .getOptionalMap("redirects")
        .forEach(
            (from, to) ->
                retry.redirect(
                    resolveNode(from),
                    resolveNode(Arguments.toText(to, "the redirect of " + from))));
    for (JsonNode json : request.getOptionalList("amendments")) {
      Arguments amendment = new Arguments(json, "an entry of \"amendments\"");
      amendment.allowKeys("operationIndex", "operations");
      retry.replaceOperation(
          Arguments.toCount(amendment.getValue("operationIndex"), "\"operationIndex\""),
          createBody(amendment.getList("operations"), labels));
    }
    for (JsonNode token : request.getOptionalList("consent")) {
      retry.consent(Arguments.toText(token, "an entry of \"consent\""));
    }
    return retry.append(createBody(request.getOptionalList("append"), labels));
  }

  private ObjectNode dismiss(Arguments request) {
    request.allowKeys("command", "transaction");
    SavedTransaction dismissal = device.dismiss(getTransactionId(request));
    return Json.createObject().put("transaction", TransactionIds.format(dismissal.id()));
  }

  private ObjectNode resetCache(Arguments request) {
    request.allowKeys("command");
    device.resetCache();
    return Json.createObject();
  }

  private NodeId resolveNode(String node) {
    return node.startsWith("/")
        ? device.read(reader -> reader.getNode(node).id())
        : NodeId.parse(node);
  }

  private static TransactionId getTransactionId(Arguments request) {
    return TransactionIds.parse(request.getText("transaction"));
  }

  private static Consumer<TransactionBuilder> createBody(
      List<JsonNode> operations, Map<String, NodeId> labels) {
    return transaction ->
        new OperationParser(new DeviceOperationSink(transaction), labels)
            .appendOperations(operations);
  }

  private static ObjectNode formatSaved(SavedTransaction saved, Map<String, NodeId> labels) {
    ObjectNode reply = Json.createObject().put("transaction", TransactionIds.format(saved.id()));
    ObjectNode nodes = reply.putObject("nodes");
    labels.forEach((label, node) -> nodes.put(label, node.toString()));
    saved.fallbackIndexes().forEach(index -> reply.withArrayProperty("fallbacks").add(index));
    return reply;
  }
}
