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
import io.nomadtree.server.runtime.MemoryAccount;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Edge;
import io.nomadtree.server.tree.TreeReader;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Reads the versions of nodes on one shard, at timestamps that the read gate has admitted. For one
 * thread at a time.
 */
record VersionReader(ShardState state, TreeReader reader, MemoryAccount memory) {
  private static final int MAX_REFERENCE_SOURCE_COUNT = 10_000;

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
    long horizon = state.getCounters().getHorizon();
    NodeChanges.Builder result = NodeChanges.newBuilder().setHorizon(horizon);
    WriteQueue writes = new WriteQueue(reader, memory, query);
    NodeComparer comparer = new NodeComparer(reader, memory, /* includesUnchangedFields= */ false);
    while (writes.getNextTimestamp() > horizon) {
      long timestamp = writes.getNextTimestamp();
      if (result.getChangesCount() == query.getMaxCount()
          || comparer.isPageFull()
          || !writes.isNextComplete()) {
        return result.setHasMore(true).build();
      }
      WriteQueue.Version version = writes.removeNext();
      if (version == null) {
        // The version has been pruned meanwhile.
        break;
      }
      NodeChange.Builder change =
          comparer.compareVersion(
              node,
              timestamp,
              version.fields(),
              timestamp == query.getTo() ? query.getAfterField() : "");
      result
          .addChanges(change.setWriter(version.writer()))
          .setHasMore(!change.getLastField().isEmpty());
    }
    return result.build();
  }
}
