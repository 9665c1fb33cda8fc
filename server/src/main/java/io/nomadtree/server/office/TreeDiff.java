package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TreePaths;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Node;
import io.nomadtree.server.download.ChangedNodeScan;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.proto.ComparisonQuery;
import io.nomadtree.server.proto.NodeChange;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One request for the nodes under a path that differ between two timestamps, ordered by ID. The
 * change index yields candidates, and their home shards then compare the two states, so the cost
 * follows what changed and not the size of the subtree.
 */
final class TreeDiff {
  private static final int DEFAULT_CHANGE_COUNT = 10_000;
  private static final int MAX_CHANGE_COUNT = 100_000;
  private static final int MAX_PAGE_BYTES = 16 << 20;
  private static final int MAX_CANDIDATE_COUNT = 5_000_000;
  private static final int NODES_PER_STEP = 2000;

  private final ClusterAccess cluster;
  private final List<String> subtree;
  private final long from;
  private final long to;
  private final int maxCount;
  private final @Nullable NodeId after;

  /** If it is not empty, the page begins with the later fields of {@link #after}. */
  private final String afterField;

  /** The lowest IDs above {@link #after}: one more than a page. */
  private final NavigableSet<NodeId> candidates = new TreeSet<>();

  private long candidateCount;

  private TreeDiff(ClusterAccess cluster, Arguments request) {
    this.cluster = cluster;
    subtree = cluster.getPaths().checkReadable(request.getText("path"));
    maxCount = request.getLimit(DEFAULT_CHANGE_COUNT, MAX_CHANGE_COUNT);
    after =
        request.hasValue("after")
            ? NodeId.parse(ChangeParts.removeSuffix(request.getText("after")))
            : null;
    afterField = ChangeParts.parseAfterField(request.getText("after", ""));
    if (after != null && request.isLatest("to")) {
      throw Arguments.createMalformed("\"after\" needs the \"to\" of the previous page");
    }
    from = cluster.getTimestamp(request, "from");
    to = cluster.getTimestamp(request, "to");
    if (from > to) {
      throw Arguments.createMalformed(
          "from=%s is after to=%s".formatted(Timestamps.format(from), Timestamps.format(to)));
    }
  }

  static ObjectNode readPage(ClusterAccess cluster, Arguments request) {
    return new TreeDiff(cluster, request).compareCandidates();
  }

  private ObjectNode compareCandidates() {
    if (from == 0) {
      // The comparisons lease their start, and timestamp 0 holds no history.
      cluster.leaseTimestamp(NodeId.ROOT, to);
    }
    ClusterAccess.await(
        ChangedNodeScan.run(
            cluster.reads(),
            cluster.principal().subject(),
            TreePaths.format(subtree),
            from,
            to,
            cluster.runtime().executor(),
            this::addCandidate));
    ObjectNode reply =
        Json.createObject().put("from", Timestamps.format(from)).put("to", Timestamps.format(to));
    ArrayNode changes = reply.putArray("changes");
    List<NodeId> page = candidates.stream().limit(maxCount).toList();
    ReplyMemory memory = new ReplyMemory(cluster);
    int index = 0;
    long byteCount = 0;
    long pathCharCount = 0;
    while (index < page.size() && byteCount + pathCharCount < MAX_PAGE_BYTES) {
      List<NodeId> nodes = page.subList(index, Math.min(page.size(), index + NODES_PER_STEP));
      ChangeFormatter formatter =
          new ChangeFormatter(
              cluster.getPaths().loadPositions(nodes, to), path -> path.isWithin(subtree));
      Map<NodeId, NodeChange> states = cluster.getCalls().compareNodes(nodes, this::createQuery);
      // A shard answers for fewer nodes if they are large.
      for (NodeId node : nodes.stream().takeWhile(states::containsKey).toList()) {
        NodeChange change =
            ChangeParts.loadVisibleFields(
                cluster,
                formatter,
                Objects.requireNonNull(states.get(node)),
                createQuery(List.of(node)));
        ObjectNode json = formatter.formatChange(node, change, from, to);
        if (json != null && isChanged(change, json)) {
          changes.add(json);
          pathCharCount += ChangeFormatter.countPathChars(json);
        }
        byteCount += change.getSerializedSize();
        memory.addChange(change);
        if (json != null && !change.getLastField().isEmpty()) {
          memory.reserveHeap(pathCharCount);
          return reply.put("nextAfter", ChangeParts.formatPosition(node.toString(), change));
        }
        index++;
        if (byteCount + pathCharCount >= MAX_PAGE_BYTES) {
          break;
        }
      }
      memory.reserveHeap(pathCharCount);
    }
    return reply.put(
        "nextAfter", index < candidates.size() ? page.get(index - 1).toString() : null);
  }

  private void addCandidate(NodeId node) {
    if (++candidateCount > MAX_CANDIDATE_COUNT) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "over %d nodes changed; narrow \"path\", or the range from \"from\" to \"to\""
              .formatted(MAX_CANDIDATE_COUNT));
    }
    if ((after == null
            || node.compareTo(after) > 0
            || (node.equals(after) && !afterField.isEmpty()))
        && candidates.add(node)
        && candidates.size() > maxCount + 1) {
      candidates.pollLast();
    }
  }

  private ComparisonQuery.Builder createQuery(List<NodeId> nodes) {
    ComparisonQuery.Builder query = ComparisonQuery.newBuilder().setFrom(from).setTo(to);
    nodes.forEach(node -> query.addNodes(node.toBytes()));
    return query.setAfterField(nodes.getFirst().equals(after) ? afterField : "");
  }

  /** The move or rename of an ancestor within the subtree is a change of that ancestor alone. */
  private static boolean isChanged(NodeChange change, ObjectNode json) {
    Node before = change.getBefore();
    Node after = change.getAfter();
    return !json.get("change").textValue().equals("updated")
        || !json.get("fields").isEmpty()
        || !before.getParent().equals(after.getParent())
        || !before.getName().equals(after.getName())
        || before.getValidFrom() != after.getValidFrom();
  }
}
