package io.nomadtree.server.inspection;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.ChildList;
import io.nomadtree.server.proto.ChildQuery;
import io.nomadtree.server.proto.ComparisonQuery;
import io.nomadtree.server.proto.HistoryQuery;
import io.nomadtree.server.proto.NodeChange;
import io.nomadtree.server.proto.NodeChanges;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Edge;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.TreeReader;
import io.nomadtree.server.tree.Writer;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Reads the versions of nodes on one shard, at timestamps that the read gate has admitted. For one
 * thread at a time.
 */
record VersionReader(ShardState state, TreeReader reader) {
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /** One operation on a field, or on the node's existence and position if {@code field} is null. */
  private record Write(Writer writer, @Nullable String field) {}

  /** Edges are never pruned, so this also works below the horizon. */
  ChildList findChildren(ChildQuery query) {
    ChildList.Builder result = ChildList.newBuilder();
    long timestamp = query.getTimestamp();
    for (int i = 0; i < query.getParentsCount(); i++) {
      NodeId parent = NodeId.of(query.getParents(i));
      List<Edge> edges = reader.getEdges().find(parent, query.getNames(i), timestamp, timestamp);
      Edge edge = edges.isEmpty() ? null : edges.getFirst();
      if (edge == null && query.getIncludesFormerChildren()) {
        edge = reader.getEdges().findLastHolder(parent, query.getNames(i));
      }
      result.addChildren(edge == null ? ByteString.EMPTY : edge.child().toBytes());
    }
    return result.build();
  }

  /** Returns the state of each node at both ends of the query. */
  NodeChanges compareNodes(ComparisonQuery query) {
    state.checkRetained(query.getFrom() == 0 ? query.getTo() : query.getFrom());
    NodeChanges.Builder result = NodeChanges.newBuilder();
    long byteCount = 0;
    for (int i = 0; i < query.getNodesCount() && byteCount < MAX_PAGE_BYTES; i++) {
      NodeChange change =
          compareNode(NodeId.of(query.getNodes(i)), query.getFrom(), query.getTo()).build();
      result.addChanges(change);
      byteCount += change.getSerializedSize();
    }
    return result.build();
  }

  /**
   * Returns the transactions above the horizon that changed the node. It merges the versions of the
   * node's fields, so its cost does not depend on the other nodes of the partition.
   */
  NodeChanges readHistory(HistoryQuery query) {
    state.checkRetained(query.getTo());
    NodeId node = NodeId.of(query.getNode());
    NodeChanges.Builder result =
        NodeChanges.newBuilder().setHorizon(state.getCounters().getHorizon());
    PriorityQueue<Write> writes = listLatestWrites(node, query.getTo());
    long byteCount = 0;
    long lastTimestamp = query.getTo() + 1;
    while (!writes.isEmpty() && writes.peek().writer.timestamp() > result.getHorizon()) {
      Write write = writes.remove();
      long timestamp = write.writer.timestamp();
      if (timestamp < lastTimestamp) {
        if (result.getChangesCount() == query.getMaxCount() || byteCount >= MAX_PAGE_BYTES) {
          return result.setHasMore(true).build();
        }
        NodeChange change =
            compareNode(node, timestamp - 1, timestamp).setWriter(write.writer.toStored()).build();
        result.addChanges(change);
        byteCount += change.getSerializedSize();
        lastTimestamp = timestamp;
      }
      if (write.field != null) {
        for (StoredFieldVersion previous :
            reader.readFieldVersions(new Cell(node, write.field), timestamp - 1, 1)) {
          writes.add(new Write(Writer.of(previous.getWriter()), write.field));
        }
      }
    }
    return result.build();
  }

  /** Returns all structural writes, and each field's last one up to {@code to}, newest first. */
  private PriorityQueue<Write> listLatestWrites(NodeId node, long to) {
    PriorityQueue<Write> writes =
        new PriorityQueue<>(Comparator.comparingLong(write -> -write.writer.timestamp()));
    List<Header> headers = reader.getHistory(node).headers();
    for (Header header : headers) {
      writes.add(new Write(header.writer(), null));
      // The delete of an ancestor leaves no tombstone on this node.
      Header end = header.isCreation() ? reader.findEndOfInterval(node, header) : null;
      if (end != null) {
        writes.add(new Write(end.writer(), null));
      }
    }
    if (!headers.isEmpty()) {
      reader
          .readWrittenFields(node, headers.getFirst(), to)
          .forEach((field, version) -> writes.add(new Write(version.writer(), field)));
    }
    return writes;
  }

  private NodeChange.Builder compareNode(NodeId node, long from, long to) {
    NodeChange.Builder change = NodeChange.newBuilder();
    Header before = reader.getLiveHeader(node, from);
    if (before != null) {
      change.setBefore(reader.readNode(node, before, from));
    }
    Header after = reader.getLiveHeader(node, to);
    return after == null ? change : change.setAfter(reader.readNode(node, after, to));
  }
}
