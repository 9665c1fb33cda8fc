package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.FactQuery;
import io.nomadtree.server.proto.SinceQuery;
import io.nomadtree.server.proto.SlotFact;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.shard.CellMap;
import io.nomadtree.server.shard.FieldQuery;
import io.nomadtree.server.shard.Lock;
import io.nomadtree.server.shard.LockKey;
import io.nomadtree.server.shard.LockSet;
import io.nomadtree.server.shard.PackedWriters;
import io.nomadtree.server.tree.Cell;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.LongFunction;

/** The locks and facts that the next round of an attempt has to get. */
final class Needs {
  record Since(NodeId node, long timestamp) {}

  final LockSet locks;
  final Set<Cell> slots = new LinkedHashSet<>();

  /** The child that each planned ensure gets or creates. */
  final Map<Cell, NodeId> ensuredChildren = new LinkedHashMap<>();

  final Set<Since> subtrees = new LinkedHashSet<>();
  final Set<Since> children = new LinkedHashSet<>();
  final Set<Since> details = new LinkedHashSet<>();
  final Set<TransactionId> transactions = new LinkedHashSet<>();

  /** Nodes whose headers are needed up to a timestamp, without a lock. */
  final Map<NodeId, Long> ancestors = new LinkedHashMap<>();

  private final LockSet heldLocks;

  /** Used as sets, without values. */
  private final CellMap<Void> nodes;

  private final CellMap<Void> groups = new CellMap<>();

  /** By field and timestamp. */
  private final CellMap<FieldQuery> fields;

  /** Omits what {@code heldLocks} covers, and allocates for about {@code operationCount} needs. */
  Needs(LockSet heldLocks, int operationCount) {
    this.heldLocks = heldLocks;
    locks = new LockSet(operationCount);
    nodes = new CellMap<>(operationCount);
    fields = new CellMap<>(operationCount);
  }

  int getNodeCount() {
    return nodes.size();
  }

  int getFieldCount() {
    return fields.size();
  }

  void addLock(LockKey key, Lock lock) {
    if (!heldLocks.covers(key, lock)) {
      locks.add(key, lock);
    }
  }

  void lockPartition(NodeId member, Lock lock) {
    addLock(LockKey.ofPartition(member), lock);
  }

  void addNode(NodeId node, Lock partitionLock) {
    lockPartition(node, partitionLock);
    addHistory(node);
  }

  /** Asks for the history of a node whose partition is locked anyway. */
  void addHistory(NodeId node) {
    nodes.intern(node, "", 0);
  }

  /** Asks for all that an ensure needs, whether or not its child has ever existed. */
  void addEnsure(Cell slot, NodeId child) {
    if (!ensuredChildren.containsKey(slot)) {
      ensuredChildren.put(slot, child);
      addLock(LockKey.ofSlot(slot), Lock.ENSURE);
      addHistory(child);
    }
  }

  /** Asks whether the block that begins with {@code firstId} exists. Returns if that is new. */
  boolean addGroup(NodeId firstId) {
    int previousCount = groups.size();
    return groups.intern(firstId, "", 0) == previousCount;
  }

  void addField(FieldQuery query) {
    int index = fields.intern(query.cell().node(), query.cell().name(), query.timestamp());
    FieldQuery earlier = fields.getValue(index);
    if (earlier == null || earlier.limit() < query.limit()) {
      fields.setValue(index, query);
    }
  }

  boolean hasFactQueries() {
    return !(nodes.isEmpty()
        && fields.isEmpty()
        && slots.isEmpty()
        && subtrees.isEmpty()
        && children.isEmpty()
        && details.isEmpty()
        && groups.isEmpty()
        && transactions.isEmpty()
        && ancestors.isEmpty());
  }

  Map<Integer, FactQuery.Builder> getQueriesByShard(ShardMap shardMap) {
    Map<Integer, FactQuery.Builder> queries = new TreeMap<>();
    IntFunction<FactQuery.Builder> getQuery =
        shardId -> queries.computeIfAbsent(shardId, _ -> FactQuery.newBuilder());
    LongFunction<FactQuery.Builder> queryOf = key -> getQuery.apply(shardMap.getShardId(key));
    PackedWriters nodeOutputs = new PackedWriters(shardMap);
    for (int i = 0; i < nodes.size(); i++) {
      NodeId node = nodes.getNode(i);
      nodeOutputs.getWriter(node).writeNode(node);
    }
    nodeOutputs.build().forEach((shardId, packed) -> getQuery.apply(shardId).setNodes(packed));
    PackedWriters fieldOutputs = new PackedWriters(shardMap);
    for (int i = 0; i < fields.size(); i++) {
      FieldQuery query = Objects.requireNonNull(fields.getValue(i));
      query.writeTo(fieldOutputs.getWriter(query.cell().node()));
    }
    fieldOutputs.build().forEach((shardId, packed) -> getQuery.apply(shardId).setFields(packed));
    for (int i = 0; i < groups.size(); i++) {
      NodeId group = groups.getNode(i);
      queryOf.apply(group.placementKey()).addGroups(group.toBytes());
    }

    slots.forEach(slot -> queryOf.apply(slot.node().placementKey()).addSlots(toQuery(slot)));
    ensuredChildren.forEach(
        (slot, child) ->
            queryOf.apply(child.placementKey()).addSlots(toQuery(slot).setChild(child.toBytes())));
    subtrees.forEach(since -> queryOf.apply(since.node.placementKey()).addSubtrees(toQuery(since)));
    children.forEach(since -> queryOf.apply(since.node.placementKey()).addChildren(toQuery(since)));

    details.forEach(since -> queryOf.apply(since.node.placementKey()).addDetails(toQuery(since)));
    transactions.forEach(id -> queryOf.apply(id.getHomeKey()).addTransactions(id));
    return queries;
  }

  private static SlotFact.Builder toQuery(Cell slot) {
    return SlotFact.newBuilder().setParent(slot.node().toBytes()).setName(slot.name());
  }

  private static SinceQuery toQuery(Since since) {
    return SinceQuery.newBuilder().setNode(since.node.toBytes()).setSince(since.timestamp).build();
  }
}
