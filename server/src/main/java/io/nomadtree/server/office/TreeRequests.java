package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.TreePaths;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.download.LatestRead;
import io.nomadtree.server.inspection.NodePath;
import io.nomadtree.server.inspection.NodePositions;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.NodeJson;
import io.nomadtree.server.json.ValueJson;
import io.nomadtree.server.proto.ComparisonQuery;
import io.nomadtree.server.proto.HistoryQuery;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.InspectionResponse;
import io.nomadtree.server.proto.NodeChange;
import io.nomadtree.server.proto.NodeChanges;
import io.nomadtree.server.proto.StoredWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The requests for a snapshot of a subtree, and for the history of a node. */
final class TreeRequests {
  private static final int MAX_TREE_NODE_COUNT = 100_000;
  private static final int MAX_TREE_BYTES = 16 << 20;
  private static final int DEFAULT_PAGE_NODE_COUNT = 1000;
  private static final int DEFAULT_VERSION_COUNT = 100;
  private static final int MAX_VERSION_COUNT = 10_000;
  private static final int MIN_SCANNED_VERSION_COUNT = 1000;
  private static final int MAX_HISTORY_PATH_CHARS = 4 << 20;

  private TreeRequests() {}

  static ObjectNode readTree(ClusterAccess cluster, Arguments request) {
    ReadRequest read = NodeJson.parseReadRequest(request).build();
    if (!read.getCoversOnlyResult()) {
      return readAllPages(cluster, read.toBuilder());
    }
    return readCoveringAllShards(
        cluster,
        request,
        () ->
            cluster.readLatest(
                (observed, attempt) ->
                    readAllPages(observed, read.toBuilder().setTimestamp(attempt.getTimestamp()))));
  }

  /**
   * Runs {@code latestRead}, a {@link LatestRead} whose timestamp the client can use for other
   * nodes. The reply says so if that timestamp can lack an acknowledged commit of another shard.
   */
  private static ObjectNode readCoveringAllShards(
      ClusterAccess cluster, Arguments request, Supplier<ObjectNode> latestRead) {
    boolean coversAllShards =
        !request.getFlag("partial")
            && ClusterAccess.await(cluster.reads().clock().probeAvailable());
    ObjectNode reply = latestRead.get();
    return coversAllShards ? reply : reply.put("isPartial", true);
  }

  private static ObjectNode readAllPages(ClusterAccess cluster, ReadRequest.Builder read) {
    List<Node> nodes = new ArrayList<>();
    long byteCount = 0;
    ReplyMemory memory = new ReplyMemory(cluster);
    ReadResponse page;
    do {
      page = readPage(cluster, read);
      read.setPageToken(page.getNextPageToken());
      nodes.addAll(page.getNodesList());
      byteCount += page.getSerializedSize();
      page.getNodesList().forEach(memory::addNode);
      memory.reserveHeap(0);
      if (nodes.size() > MAX_TREE_NODE_COUNT || byteCount > MAX_TREE_BYTES) {
        throw new NomadtreeException(
            ErrorCode.LIMIT_EXCEEDED,
            "the subtree has over %d nodes or %d bytes; set \"depth\", or page with /v1/nodes"
                .formatted(MAX_TREE_NODE_COUNT, MAX_TREE_BYTES));
      }
    } while (!page.getNextPageToken().isEmpty());
    return Json.createObject()
        .put("timestamp", Timestamps.format(page.getTimestamp()))
        .put("epoch", Integer.toUnsignedString(cluster.getEpoch()))
        .set("node", NodeJson.formatTree(nodes, true));
  }

  static ObjectNode readNodes(ClusterAccess cluster, Arguments request) {
    int maxCount = request.getLimit(DEFAULT_PAGE_NODE_COUNT, MAX_TREE_NODE_COUNT);
    ReadRequest.Builder read = NodeJson.parseReadRequest(request).setMaxNodeCount(maxCount);
    return read.getCoversOnlyResult()
        ? readCoveringAllShards(cluster, request, () -> readFormattedPage(cluster, read))
        : readFormattedPage(cluster, read);
  }

  private static ObjectNode readFormattedPage(ClusterAccess cluster, ReadRequest.Builder read) {
    ReadResponse page = readPage(cluster, read);
    ReplyMemory memory = new ReplyMemory(cluster);
    page.getNodesList().forEach(memory::addNode);
    memory.reserveHeap(0);
    return NodeJson.formatPage(page, true)
        .put("epoch", Integer.toUnsignedString(cluster.getEpoch()));
  }

  /** Lists versions newest first, back to the horizon or to the node's entry into the grants. */
  static ObjectNode readHistory(ClusterAccess cluster, Arguments request) {
    if (!request.hasValue("to")) {
      return cluster.readLatest(
          (observed, attempt) -> readHistory(observed, request, attempt.getTimestamp(), ""));
    }
    String position = request.getText("to");
    String afterField = ChangeParts.parseAfterField(position);
    long to =
        afterField.isEmpty()
            ? cluster.getTimestamp(request, "to")
            : cluster.checkPast(Timestamps.parse(ChangeParts.removeSuffix(position)));
    return readHistory(cluster, request, to, afterField);
  }

  private static ObjectNode readHistory(
      ClusterAccess cluster, Arguments request, long to, String afterField) {
    int maxCount = request.getLimit(DEFAULT_VERSION_COUNT, MAX_VERSION_COUNT);
    NodeId node = cluster.getPaths().resolveLastHolder(request.getText("node"), to);
    String author = request.getText("author", "");
    String field = request.getText("field", "");
    boolean isFiltered = !author.isEmpty() || !field.isEmpty();
    Predicate<List<String>> grants = cluster.getPaths().getReadGrants();
    NodePositions positions = cluster.getPaths().loadPositions(List.of(node), to);
    ChangeFormatter formatter =
        new ChangeFormatter(positions, path -> grants.test(path.getNames()));
    NodePath pathAtEnd = positions.findPathAtEnd(node, to);
    NodePath lastPath = pathAtEnd != null ? pathAtEnd : positions.findPath(node, to);
    boolean isReadable = lastPath != null && grants.test(lastPath.getNames());
    String selector = request.getText("node");
    if (selector.startsWith("/") && !grants.test(List.of())) {
      Stream<NodePath> earlierPaths =
          positions.getHistory(node).headers().stream()
              .map(header -> header.writer().timestamp())
              .flatMap(timestamp -> Stream.of(timestamp - 1, timestamp))
              .flatMap(timestamp -> Stream.ofNullable(formatter.findVisiblePath(node, timestamp)));
      checkNameWasReadable(
          selector, Stream.concat(Stream.ofNullable(isReadable ? lastPath : null), earlierPaths));
    }
    if (lastPath == null || !isReadable) {
      throw grants.test(List.of())
          ? new NomadtreeException(ErrorCode.NOT_FOUND, "node " + node + " has never existed")
          : PathLookup.createNoGrant("node " + node);
    }
    HistoryQuery.Builder query =
        HistoryQuery.newBuilder()
            .setNode(node.toBytes())
            .setTo(to)
            .setAfterField(afterField)
            .setMaxCount(isFiltered ? Math.max(maxCount, MIN_SCANNED_VERSION_COUNT) : maxCount);
    NodeChanges history =
        cluster
            .getCalls()
            .readOwner(
                node.placementKey(),
                InspectionRequest.newBuilder().setHistory(query),
                InspectionResponse::getNodeChanges);
    cluster.reserveReplyMemory(0, history.getSerializedSize());
    ObjectNode reply =
        Json.createObject()
            .put("node", node.toString())
            .put("path", lastPath.format())
            .put("horizon", ValueJson.formatTimestamp(history.getHorizon()))
            .putNull("nextTo");
    ErasureRequests.addMarks(cluster, node, reply);
    ArrayNode versions = reply.putArray("versions");
    Map<TransactionId, TransactionId> firstAttempts =
        cluster.findFirstAttempts(
            history.getChangesList().stream().map(change -> getId(change.getWriter())).toList());
    long earlier = 0;
    long pathCharCount = 0;
    long byteCount = 0;
    ReplyMemory memory = new ReplyMemory(cluster);
    for (NodeChange listed : history.getChangesList()) {
      if (pathCharCount >= MAX_HISTORY_PATH_CHARS
          || byteCount >= MAX_TREE_BYTES
          || versions.size() == maxCount) {
        // The shard leases only what follows its own page.
        cluster.leaseTimestamp(node, earlier);
        return reply.put("nextTo", Timestamps.format(earlier));
      }
      earlier = listed.getWriter().getTimestamp() - 1;
      ComparisonQuery.Builder comparison =
          ComparisonQuery.newBuilder()
              .addNodes(node.toBytes())
              .setFrom(earlier)
              .setTo(earlier + 1)
              .setAfterField(earlier + 1 == to ? afterField : "");
      NodeChange change = ChangeParts.loadVisibleFields(cluster, formatter, listed, comparison);
      byteCount += change.getSerializedSize();
      memory.addChange(change);
      memory.reserveHeap(pathCharCount);
      ObjectNode version = formatter.formatChange(node, change, earlier, earlier + 1);
      if (version != null
          && (author.isEmpty() || author.equals(listed.getWriter().getAuthor()))
          && (field.isEmpty() || version.get("fields").has(field))) {
        versions.add(formatWriter(cluster, listed.getWriter(), firstAttempts).setAll(version));
        pathCharCount += ChangeFormatter.countPathChars(version);
      }
      if (version != null && !change.getLastField().isEmpty()) {
        return reply.put(
            "nextTo", ChangeParts.formatPosition(Timestamps.format(earlier + 1), change));
      }
      if (formatter.findVisiblePath(node, earlier) == null) {
        return reply;
      }
    }
    return history.getHasMore() ? reply.put("nextTo", Timestamps.format(earlier)) : reply;
  }

  /** A path must not confirm a name that its node had only outside the grants. */
  private static void checkNameWasReadable(String path, Stream<NodePath> readablePaths) {
    String name = TreePaths.parse(path).getLast();
    if (readablePaths.noneMatch(readable -> NodeNames.selectsName(name, readable.name()))) {
      throw PathLookup.createNoPath(path);
    }
  }

  static TransactionId getId(StoredWriter writer) {
    return TransactionIds.create(writer.getHomeKey(), writer.getNonce());
  }

  static ObjectNode formatWriter(
      ClusterAccess cluster, StoredWriter writer, Map<TransactionId, TransactionId> firstAttempts) {
    TransactionId id = getId(writer);
    return Json.createObject()
        .put("timestamp", Timestamps.format(writer.getTimestamp()))
        .put("time", cluster.formatTime(writer.getTimestamp()))
        .put("transaction", TransactionIds.format(id))
        .put("firstAttempt", TransactionIds.format(firstAttempts.getOrDefault(id, id)))
        .put("author", writer.getAuthor());
  }

  private static ReadResponse readPage(ClusterAccess cluster, ReadRequest.Builder read) {
    ReadResponse page =
        ClusterAccess.await(
            LatestRead.readPage(cluster.reads(), cluster.principal(), read.build()));
    return read.getMarksErasures()
        ? ClusterAccess.await(ErasureRequests.createCalls(cluster).markErasures(page))
        : page;
  }
}
