package io.nomadtree.server.inspection;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.ChildList;
import io.nomadtree.server.proto.ChildQuery;
import io.nomadtree.server.proto.ComparisonQuery;
import io.nomadtree.server.proto.HistoryQuery;
import io.nomadtree.server.proto.NodeChange;
import io.nomadtree.server.proto.NodeChanges;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.runtime.MemoryAccount;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Edge;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.TreeReader;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the versions of nodes on one shard, at timestamps that the read gate has admitted. For one
 * thread at a time.
 */
record VersionReader(ShardState state, TreeReader reader, MemoryAccount memory) {
  private static final int MAX_REFERENCE_SOURCE_COUNT = 10_000;

  /** A write to the node's existence and position, which has a {@code writer}, or to a field. */
  private record Write(long timestamp, @Nullable Writer writer, @Nullable FieldWriters field) {}

  /** Reads the writers of one field backward in time, in growing batches. */
  private static final class FieldWriters {
    private static final int MAX_BATCH_SIZE = 256;

    private final TreeReader reader;
    private final Cell cell;
    private final Deque<StoredWriter> batch = new ArrayDeque<>(1);
    private int batchSize = 1;

    FieldWriters(TreeReader reader, Cell cell) {
      this.reader = reader;
      this.cell = cell;
    }

    /** Returns the last writer up to {@code timestamp}, which must not exceed the previous one. */
    @Nullable StoredWriter findWriter(long timestamp) {
      while (!batch.isEmpty() && batch.getFirst().getTimestamp() > timestamp) {
        batch.removeFirst();
      }
      if (batch.isEmpty()) {
        reader.forEachVersion(
            cell,
            timestamp,
            batchSize,
            0,
            stored -> batch.add(Messages.parse(StoredFieldVersion.parser(), stored).getWriter()));
        batchSize = Math.min(2 * batchSize, MAX_BATCH_SIZE);
      }
      return batch.peekFirst();
    }
  }

  /** Edges are never pruned, so this also works below the horizon. */
  ChildList findChildren(ChildQuery query) {
    ChildList.Builder result = ChildList.newBuilder();
    long timestamp = query.getTimestamp();
    for (int i = 0; i < query.getParentsCount(); i++) {
      NodeId parent = NodeId.of(query.getParents(i));
      List<Edge> edges = reader.getEdges().find(parent, query.getNames(i), timestamp, timestamp);
      Edge edge = edges.isEmpty() ? null : edges.getFirst();
      if (edge == null && query.getIncludesFormerChildren()) {
        edge = reader.getEdges().findLastHolder(parent, query.getNames(i), timestamp);
      }
      result.addChildren(edge == null ? ByteString.EMPTY : edge.child().toBytes());
    }
    return result.build();
  }

  private NodeChanges readReferenceSources(ComparisonQuery query) {
    Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
    NavigableSet<ByteString> sources = new TreeSet<>(order);
    Consumer<ByteString> collector =
        source -> {
          if (order.compare(source, query.getAfterReferenceSource()) > 0
              && sources.add(source)
              && sources.size() > MAX_REFERENCE_SOURCE_COUNT) {
            sources.removeLast();
          }
        };
    for (ByteString target : query.getNodesList()) {
      reader
          .iterateReferences(NodeId.of(target), 0)
          .forEachRemaining(write -> write.getSourcesList().forEach(collector));
    }
    return NodeChanges.newBuilder()
        .addChanges(
            NodeChange.newBuilder()
                .addAllReferenceSources(sources)
                .setHasMoreReferenceSources(sources.size() == MAX_REFERENCE_SOURCE_COUNT))
        .build();
  }

  /** Returns the state of each node at both ends of the query. */
  NodeChanges compareNodes(ComparisonQuery query) {
    if (query.getSumsAdditions()) {
      throw new NomadtreeException(
          ErrorCode.UNSUPPORTED_VERSION, "finish the cluster's upgrade before this revert");
    }
    long oldestTimestamp = query.getFrom() == 0 ? query.getTo() : query.getFrom();
    state.checkRetained(oldestTimestamp);
    NodeChanges result =
        query.getOnlyReferenceSources() ? readReferenceSources(query) : readChanges(query);
    // Pruning can have overtaken the read.
    state.checkRetained(oldestTimestamp);
    return result;
  }

  private NodeChanges readChanges(ComparisonQuery query) {
    NodeChanges.Builder result = NodeChanges.newBuilder();
    NodeComparer comparer = new NodeComparer(reader, memory, query.getIncludesUnchangedFields());
    if (!query.getOnlyField().isEmpty()) {
      Cell cell = new Cell(NodeId.of(query.getNodes(0)), query.getOnlyField());
      result
          .addChangesBuilder()
          .getAfterBuilder()
          .addFieldsBuilder()
          .setName(cell.name())
          .setValue(reader.readValue(cell, query.getTo()));
      return result.build();
    }
    for (int i = 0; i < query.getNodesCount() && !comparer.isPageFull(); i++) {
      result.addChanges(
          comparer.compareNode(
              NodeId.of(query.getNodes(i)),
              query.getFrom(),
              query.getTo(),
              i == 0 ? query.getAfterField() : ""));
    }
    return result.build();
  }

  /**
   * Returns the transactions above the horizon that changed the node. It merges the versions of the
   * node's fields, so its cost does not depend on the other nodes of the partition.
   */
  NodeChanges readHistory(HistoryQuery query) {
    state.checkRetained(query.getTo());
    NodeChanges page = readVersions(query);
    // Pruning can have overtaken the oldest versions during the read.
    long horizon = state.getCounters().getHorizon();
    state.checkRetained(query.getTo());
    return removePrunedVersions(page, horizon);
  }

  static NodeChanges removePrunedVersions(NodeChanges page, long horizon) {
    List<NodeChange> retained =
        page.getChangesList().stream()
            .filter(change -> change.getWriter().getTimestamp() > horizon)
            .toList();
    return NodeChanges.newBuilder()
        .addAllChanges(retained)
        .setHorizon(horizon)
        .setHasMore(page.getHasMore() && retained.size() == page.getChangesCount())
        .build();
  }

  private NodeChanges readVersions(HistoryQuery query) {
    NodeId node = NodeId.of(query.getNode());
    NodeChanges.Builder result =
        NodeChanges.newBuilder().setHorizon(state.getCounters().getHorizon());
    PriorityQueue<Write> writes = listLatestWrites(node, query.getTo());
    NodeComparer comparer = new NodeComparer(reader, memory, /* includesUnchangedFields= */ false);
    long lastTimestamp = query.getTo() + 1;
    while (!writes.isEmpty() && writes.peek().timestamp > result.getHorizon()) {
      Write write = writes.remove();
      long timestamp = write.timestamp;
      if (timestamp < lastTimestamp) {
        if (result.getChangesCount() == query.getMaxCount() || comparer.isPageFull()) {
          return result.setHasMore(true).build();
        }
        NodeChange.Builder change =
            comparer.compareNode(
                node,
                timestamp - 1,
                timestamp,
                timestamp == query.getTo() ? query.getAfterField() : "");
        StoredWriter writer =
            write.field != null
                ? write.field.findWriter(timestamp)
                : Objects.requireNonNull(write.writer).toStored();
        if (writer == null) {
          // The version has been pruned meanwhile.
          break;
        }
        result.addChanges(change.setWriter(writer)).setHasMore(!change.getLastField().isEmpty());
        lastTimestamp = timestamp;
      }
      StoredWriter previous = write.field == null ? null : write.field.findWriter(timestamp - 1);
      if (previous != null) {
        writes.add(new Write(previous.getTimestamp(), null, write.field));
      }
    }
    return result.build();
  }

  /** Returns all structural writes, and each field's last one up to {@code to}, newest first. */
  private PriorityQueue<Write> listLatestWrites(NodeId node, long to) {
    PriorityQueue<Write> writes =
        new PriorityQueue<>(Comparator.comparingLong(write -> -write.timestamp));
    List<Header> headers = reader.getHistory(node).headers();
    for (Header header : headers) {
      writes.add(new Write(header.writer().timestamp(), header.writer(), null));
      // The delete of an ancestor leaves no tombstone on this node.
      Header end = header.isCreation() ? reader.findEndOfInterval(node, header) : null;
      if (end != null) {
        writes.add(new Write(end.writer().timestamp(), end.writer(), null));
      }
    }
    if (!headers.isEmpty()) {
      reader
          .getNodes()
          .forEachLastWrite(
              node,
              headers.getFirst(),
              to,
              (field, timestamp) ->
                  writes.add(
                      new Write(timestamp, null, new FieldWriters(reader, new Cell(node, field)))));
    }
    return writes;
  }
}
