package io.nomadtree.server.tree;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.HeaderWrite;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.PositionChange;
import io.nomadtree.server.proto.StoredHeader;
import io.nomadtree.server.proto.StoredLink;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes the changes of position of which a shard has lost a part, so that each node has exactly
 * the edge that its header names. It writes only to that shard. An instance reads one state of it,
 * and is for one thread.
 */
public final class LostEdges {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostEdges.class);

  /** All changes pass through the first phase before any enters the second. */
  public enum Phase {
    /** Removes the outdated edges, which frees their names. */
    DETACH,
    ATTACH
  }

  /**
   * What some changes of position need.
   *
   * @param records the missing ones, each with the timestamp of its header
   * @param orphans the headers on other shards whose parent this shard has lost
   * @param danglingEdges the moves to other shards of nodes that this shard has lost
   */
  public record Repairs(
      List<PartitionWrite> records, List<HeaderWrite> orphans, List<HeaderWrite> danglingEdges) {}

  private record PartitionCommit(long placementKey, long timestamp) {}

  private final KeyValueStore store;
  private final TreeReader reader;
  private final LongPredicate isOwnKey;
  private final List<HeaderWrite> orphans = new ArrayList<>();
  private final List<HeaderWrite> danglingEdges = new ArrayList<>();
  private final List<PartitionWrite.Builder> records = new ArrayList<>();
  private final Map<PartitionCommit, Integer> nextPartIndexes = new HashMap<>();

  private LostEdges(KeyValueStore store, TreeReader reader, LongPredicate isOwnKey) {
    this.store = store;
    this.reader = reader;
    this.isOwnKey = isOwnKey;
  }

  /** It blocks. */
  public static Repairs createRepairs(
      KeyValueStore store,
      TreeStore tree,
      LongPredicate isOwnKey,
      List<PositionChange> changes,
      Phase phase) {
    try (TreeReader reader = tree.openReader()) {
      LostEdges edges = new LostEdges(store, reader, isOwnKey);
      Set<NodeId> visitedNodes = new HashSet<>();
      for (PositionChange change : sortNewestFirst(changes)) {
        NodeId node = NodeId.of(change.getHeader().getNode());
        StoredHeader header = change.getHeader().getHeader();
        if (!edges.isOwn(node)) {
          if (visitedNodes.add(node)) {
            edges.followHeader(node, header, change.getParentPlacementKeysList(), phase);
          }
        } else if (reader.getHistory(node).isEmpty()) {
          if (phase == Phase.ATTACH && !edges.isOwn(NodeId.of(header.getParent()))) {
            edges.danglingEdges.add(change.getHeader());
          }
        } else if (edges.isOwn(NodeId.of(header.getParent())) == (phase == Phase.ATTACH)
            && visitedNodes.add(node)) {
          edges.repeatMove(node, header);
        }
      }
      return new Repairs(edges.listRecords(), edges.orphans, edges.danglingEdges);
    }
  }

  /**
   * Returns the records that remove the edge of {@code move} at {@code timestamp}, unless a later
   * commit has replaced it. No commit relies on an edge to a lost node, so they need no lock. It
   * blocks.
   */
  public static List<PartitionWrite> createRemoval(
      KeyValueStore store, TreeStore tree, HeaderWrite move, long timestamp) {
    NodeId child = NodeId.of(move.getNode());
    StoredHeader.Builder header = move.getHeader().toBuilder();
    NodeId parent = NodeId.of(header.getParent());
    long moveTimestamp = header.getWriter().getTimestamp();
    try (TreeReader reader = tree.openReader()) {
      LostEdges edges = new LostEdges(store, reader, key -> key == parent.placementKey());
      if (reader.getEdges().find(parent, header.getName(), 0, NodeHistory.LATEST).stream()
          .anyMatch(edge -> edge.child().equals(child) && edge.timestamp() == moveTimestamp)) {
        header.getWriterBuilder().setTimestamp(timestamp);
        edges.addEdge(child, parent, header.getName(), header.build(), false);
      }
      return edges.listRecords();
    }
  }

  private List<PartitionWrite> listRecords() {
    return records.stream().map(PartitionWrite.Builder::build).toList();
  }

  private static List<PositionChange> sortNewestFirst(List<PositionChange> changes) {
    Comparator<StoredWriter> order =
        Comparator.comparingLong(StoredWriter::getTimestamp)
            .thenComparingInt(StoredWriter::getOperationIndex);
    return changes.stream()
        .sorted(
            Comparator.comparing(
                change -> change.getHeader().getHeader().getWriter(), order.reversed()))
        .toList();
  }

  /** Aligns this shard's edges to {@code child} with its header on another shard. */
  private void followHeader(NodeId child, StoredHeader header, List<Long> parentKeys, Phase phase) {
    boolean isLive = header.getEndedRoot().isEmpty();
    for (long key : parentKeys) {
      StoredLink link =
          reader.getEdges().getLink(key, child, NodeHistory.LATEST, NodeHistory.LATEST).after();
      if (phase == Phase.DETACH && link != null) {
        if (!isLive
            || !link.getParent().equals(header.getParent())
            || !link.getName().equals(header.getName())) {
          addEdge(child, NodeId.of(link.getParent()), link.getName(), header, false);
        }
      } else if (phase == Phase.ATTACH && link == null) {
        NodeId parent = NodeId.of(header.getParent());
        if (!isLive || parent.placementKey() != key) {
          continue;
        }
        if (!isLive(reader, parent)) {
          orphans.add(HeaderWrite.newBuilder().setNode(child.toBytes()).setHeader(header).build());
        } else if (checkAttachable(child, header)) {
          addEdge(child, parent, header.getName(), header, true);
        }
      }
    }
  }

  /** Writes this shard's part of a move or rename whose header another shard has a copy of. */
  private void repeatMove(NodeId node, StoredHeader header) {
    NodeHistory history = reader.getHistory(node);
    NodeId parent = NodeId.of(header.getParent());
    if (!Writer.of(header.getWriter()).isAfter(history.getLatest().writer())
        || (isOwn(parent) && !checkAttachable(node, header))) {
      return;
    }
    addRecord(node, header).addHeadersBuilder().setNode(node.toBytes()).setHeader(header);
    Header previous = history.getLatest();
    if (isOwn(previous.parent())) {
      addEdge(node, previous.parent(), previous.name(), header, false);
    }
    if (isOwn(parent)) {
      addEdge(node, parent, header.getName(), header, true);
    }
  }

  public static boolean isLive(TreeReader reader, NodeId node) {
    return node.isRoot() || reader.getLiveHeader(node, NodeHistory.LATEST) != null;
  }

  private boolean isOwn(NodeId node) {
    return isOwnKey.test(node.placementKey());
  }

  private void addEdge(
      NodeId child, NodeId parent, String name, StoredHeader cause, boolean isPresent) {
    addRecord(parent, cause)
        .addEdgesBuilder()
        .setParent(parent.toBytes())
        .setName(name)
        .setChild(child.toBytes())
        .setOperationIndex(cause.getWriter().getOperationIndex())
        .setPresent(isPresent);
  }

  /** Adds a part to the commit of {@code cause}, in the partition of {@code member}. */
  private PartitionWrite.Builder addRecord(NodeId member, StoredHeader cause) {
    StoredWriter writer = cause.getWriter();
    PartitionCommit commit = new PartitionCommit(member.placementKey(), writer.getTimestamp());
    int partIndex = nextPartIndexes.getOrDefault(commit, 0);
    while (store.get(ChangeLog.createKey(commit.placementKey, commit.timestamp, partIndex))
        != null) {
      partIndex++;
    }
    nextPartIndexes.put(commit, partIndex + 1);
    records.add(
        PartitionWrite.newBuilder()
            .setPlacementKey(commit.placementKey)
            .setWriter(writer.toBuilder().clearOperationIndex().clearKind())
            .setPartIndex(partIndex));
    return records.getLast();
  }

  private boolean checkAttachable(NodeId child, StoredHeader header) {
    NodeId parent = NodeId.of(header.getParent());
    Edge holder =
        header.getName().isEmpty()
            ? null
            : reader.getEdges().findLastHolder(parent, header.getName());
    boolean isAttachable =
        (parent.isRoot() || !reader.getHistory(parent).isEmpty())
            && (holder == null || !holder.isPresent() || holder.child().equals(child))
            && !isBelow(parent, child);
    if (!isAttachable) {
      LOGGER.error(
          "A forced rejoin has lost the position of node {}, named \"{}\" under node {}; move it by its ID",
          child,
          header.getName(),
          parent);
    }
    return isAttachable;
  }

  /** A lost move can have left {@code node} below {@code ancestor}. Only this shard is searched. */
  private boolean isBelow(NodeId node, NodeId ancestor) {
    Set<NodeId> visitedNodes = new HashSet<>();
    NodeId current = node;
    while (visitedNodes.add(current)
        && isOwn(current)
        && !current.isRoot()
        && !reader.getHistory(current).isEmpty()) {
      current = reader.getHistory(current).getLatest().parent();
    }
    return visitedNodes.contains(ancestor);
  }
}
