package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.LockTarget;
import io.nomadtree.server.proto.SinceQuery;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.shard.FieldQuery;
import io.nomadtree.server.shard.ListSelection;
import io.nomadtree.server.shard.Lock;
import io.nomadtree.server.shard.LockKey;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.NodeHistory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The locks and facts that the next round of an attempt has to get. It marks them in the entries of
 * {@link ReadSet}, so an attempt has one instance at a time, until {@link #encodeByShard}.
 */
final class ReadRequests {
  /** An eighth of the size at which a shard truncates the subtrees of one answer. */
  private static final int MAX_REPEATED_SUBTREE_BYTES = 4 << 20;

  record Since(NodeId node, long timestamp) {}

  final Map<Since, ListSelection> subtrees = new LinkedHashMap<>();
  final Map<Since, ListSelection> children = new LinkedHashMap<>();
  final Map<Since, ListSelection> details = new LinkedHashMap<>();
  final Set<TransactionId> transactions = new LinkedHashSet<>();

  /** Nodes whose headers are needed up to a timestamp, without a lock. */
  final Map<NodeId, Long> ancestors = new LinkedHashMap<>();

  /** Nodes whose headers are to be read as of the upload's arrival, without a lock. */
  final Set<NodeId> recentAncestors = new LinkedHashSet<>();

  /** Whether {@link UploadContext#sources} has to load something. */
  boolean lacksSources;

  private final ReadSet facts;
  private final List<LockState> locks;

  /** In the order of the operations, which keeps those of one node and partition together. */
  private final List<Query> items;

  /** Those of the items that have no entry to mark. */
  private final Set<Query> unmarkedItems = new HashSet<>();

  /** Whether {@link WorkingTree#readOptionalFacts} has asked for some of the facts. */
  boolean hasOptionalFacts;

  /** Whether the evaluation has gone on with an assumed answer to one of the queries. */
  boolean hasAssumptions;

  /** Allocates for about {@code operationCount} needs. */
  ReadRequests(ReadSet facts, int operationCount) {
    this.facts = facts;
    locks = new ArrayList<>(operationCount);
    items = new ArrayList<>(operationCount * 5 / 4);
  }

  /** Adds the lock of one more operation, unless the held one covers it. */
  void addLock(LockState state, Lock lock) {
    if (state.held == null || !state.held.covers(lock, state.isPartition())) {
      setNeeded(state, state.needed == null ? lock : state.needed.add(lock, state.isPartition()));
    }
  }

  void addLock(LockKey key, Lock lock) {
    addLock(facts.getLock(key), lock);
  }

  /** Strengthens the needed locks until they cover those of another attempt at the same chunk. */
  void widenLocks(Map<LockKey, Lock> earlierLocks) {
    earlierLocks.forEach(
        (key, lock) -> {
          LockState state = facts.getLock(key);
          setNeeded(state, widen(state.needed, lock, state));
        });
  }

  /**
   * Asks for the facts of another attempt whose locks it has. It leaves out long texts and large
   * subtrees, which can pass the limits of a single answer.
   */
  void repeatQueries(ReadSet earlier) {
    for (int i = 0; i < earlier.nodes.size(); i++) {
      NodeState node = earlier.nodes.get(i);
      if (node.stored != null && node.partition.held != null) {
        addHistory(facts.getNode(node.node));
      }
    }
    for (int i = 0; i < earlier.fields.size(); i++) {
      FieldState field = earlier.fields.get(i);
      if (field.stored != null && field.owner.partition.held != null) {
        int limit = Math.max(1, field.stored.versions().size());
        addField(facts.getField(facts.getNode(field.node), field.name), limit, NodeHistory.LATEST);
      }
    }
    earlier.slots.keySet().forEach(slot -> addQuery(new Query.Slot(slot)));
    if (earlier.byteCount <= MAX_REPEATED_SUBTREE_BYTES) {
      earlier.subtrees.forEach((key, answer) -> subtrees.put(key, answer.selection()));
    }
    earlier.children.forEach((key, answer) -> children.put(key, answer.selection()));
    earlier.details.forEach((key, answer) -> details.put(key, answer.selection()));
  }

  private void setNeeded(LockState state, Lock lock) {
    if (state.needed == null) {
      locks.add(state);
    }
    state.needed = lock;
  }

  private static Lock widen(@Nullable Lock lock, Lock other, LockState state) {
    return lock == null ? other : lock.widen(other, state.isPartition());
  }

  void addNode(NodeState node, Lock partitionLock) {
    addLock(node.partition, partitionLock);
    addHistory(node);
  }

  /** Asks for the history of a node whose partition is locked anyway. */
  private void addHistory(NodeState node) {
    if (!node.isQueried) {
      node.isQueried = true;
      items.add(node);
    }
  }

  /** Asks for all that an ensure needs, whether or not {@code child} has ever existed. */
  void addEnsure(Cell slot, NodeState child) {
    if (!child.isEnsurePlanned) {
      LockState state = facts.getLock(LockKey.ofSlot(slot));
      child.isEnsurePlanned = true;
      child.isQueried = true;
      // The shard derives the child of an ENSURE lock from its key, which is in NFC.
      addLock(state, state.name.equals(slot.name()) ? Lock.ENSURE : Lock.EXCLUSIVE);
      items.add(new Query.Ensure(state, child));
    }
  }

  /** Asks for a past field or a slot. */
  void addQuery(Query query) {
    if (unmarkedItems.add(query)) {
      items.add(query);
    }
  }

  /** Asks whether {@code block} exists. */
  void addBlock(ReadSet.BlockState block) {
    if (!block.isQueried) {
      block.isQueried = true;
      items.add(block);
    }
  }

  /** Asks for the newest versions. {@code limit} and {@code base} are as in {@link FieldQuery}. */
  void addField(FieldState field, int limit, long base) {
    if (field.queryLimit == 0) {
      items.add(field);
    }
    if (field.queryLimit < limit) {
      field.queryLimit = limit;
      field.queryBase = base;
    }
  }

  boolean hasFactQueries() {
    return !(items.isEmpty()
        && subtrees.isEmpty()
        && children.isEmpty()
        && details.isEmpty()
        && transactions.isEmpty()
        && ancestors.isEmpty()
        && recentAncestors.isEmpty()
        && !lacksSources);
  }

  /**
   * Reduces the locks to those that are stronger than the held ones, and asks again for the facts
   * that the held ones left unstable. Returns whether anything needs another round.
   */
  boolean planNextRound() {
    for (LockState state : locks) {
      Lock widened = widen(state.held, Objects.requireNonNull(state.needed), state);
      state.needed = widened.equals(state.held) ? null : widened;
    }
    locks.removeIf(state -> state.needed == null);
    if (!locks.isEmpty()) {
      dropUnstableHistories();
      dropUnstableFields();
      dropUnstableTransactions();
    }
    return !locks.isEmpty() || hasFactQueries();
  }

  private void dropUnstableHistories() {
    for (int i = 0; i < facts.nodes.size(); i++) {
      NodeState node = facts.nodes.get(i);
      if (node.stored != null && node.stored.isEmpty() && becomesExclusive(node.partition)) {
        node.stored = null;
        addHistory(node);
        facts.slots.keySet().removeIf(slot -> slot.node().equals(node.node));
      }
    }
  }

  private void dropUnstableFields() {
    for (int i = 0; i < facts.fields.size(); i++) {
      FieldState field = facts.fields.get(i);
      if (field.stored != null && isUnstable(field)) {
        field.stored = null;
        addField(field, 1, NodeHistory.LATEST);
      }
    }
    facts
        .writerSummaries
        .keySet()
        .removeIf(
            summary ->
                isUnstable(
                    facts.getField(
                        facts.getNode(summary.getNode()), summary.range().cell().name())));
    for (Query.PastField past : List.copyOf(facts.pastFields.keySet())) {
      if (isUnstable(facts.getField(facts.getNode(past.cell().node()), past.cell().name()))) {
        facts.pastFields.remove(past);
        addQuery(past);
      }
    }
  }

  private void dropUnstableTransactions() {
    facts.transactions.forEach(
        (id, fact) -> {
          if (!fact.hasVerdict()
              && facts.getLock(LockKey.ofUndecidedIds(id.getHomeKey())).needed != null) {
            transactions.add(id);
          }
        });
    facts.transactions.keySet().removeAll(transactions);
  }

  private static boolean isUnstable(FieldState field) {
    return field.needed != null || becomesExclusive(field.owner.partition);
  }

  private static boolean becomesExclusive(LockState partition) {
    return Lock.EXCLUSIVE.equals(partition.needed);
  }

  /**
   * Returns the round, in ascending shard order, and records its locks as held. Any round but the
   * first needs {@link #planNextRound} before.
   */
  SortedMap<Integer, ShardRound> encodeByShard(
      ShardMap shardMap, ClusterVersion version, boolean isRehearsal) {
    RoundsByShard rounds = new RoundsByShard(facts, shardMap);
    for (LockState state : locks) {
      state.held = Objects.requireNonNull(state.needed);
      state.needed = null;
      if (!isRehearsal) {
        rounds.get(state.node).addLock(state.getKey(), state.held.forVersion(version));
      } else if (state.isPartition() || state.target == LockTarget.RESOLUTION) {
        rounds.get(state.node).addLock(state.getKey(), Lock.READ);
      }
    }
    for (Query item : items) {
      rounds.get(item.getNode()).addItem(item);
    }
    subtrees.forEach(
        (key, selection) -> rounds.get(key.node).query.addSubtrees(toQuery(key, selection)));
    children.forEach(
        (key, selection) -> rounds.get(key.node).query.addChildren(toQuery(key, selection)));
    details.forEach(
        (key, selection) -> rounds.get(key.node).query.addDetails(toQuery(key, selection)));
    transactions.forEach(id -> rounds.get(id.getHomeKey()).query.addTransactions(id));
    return rounds.byShardId;
  }

  private static SinceQuery toQuery(Since since, ListSelection selection) {
    return SinceQuery.newBuilder()
        .setNode(since.node.toBytes())
        .setSince(since.timestamp)
        .setSelection(selection.encode())
        .build();
  }

  /** Finds the part of the shard that owns a key. Consecutive items are usually on one shard. */
  private static final class RoundsByShard {
    final SortedMap<Integer, ShardRound> byShardId = new TreeMap<>();
    private final ReadSet facts;
    private final ShardMap shardMap;
    private KeyRange lastRange = KeyRange.ALL;
    private @Nullable ShardRound lastRound;

    RoundsByShard(ReadSet facts, ShardMap shardMap) {
      this.facts = facts;
      this.shardMap = shardMap;
    }

    ShardRound get(NodeId node) {
      return get(node.placementKey());
    }

    ShardRound get(long placementKey) {
      if (lastRound == null || !lastRange.contains(placementKey)) {
        ShardMap.Shard shard = shardMap.getOwner(placementKey);
        lastRange = shard.range();
        lastRound = byShardId.computeIfAbsent(shard.id(), _ -> new ShardRound(facts));
      }
      return lastRound;
    }
  }
}
