package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.rules.CompiledRules;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.ChildrenFact;
import io.nomadtree.server.proto.DetailFact;
import io.nomadtree.server.proto.LockTarget;
import io.nomadtree.server.proto.SubtreeFact;
import io.nomadtree.server.proto.TransactionFact;
import io.nomadtree.server.shard.FieldFact;
import io.nomadtree.server.shard.ListSelection;
import io.nomadtree.server.shard.Lock;
import io.nomadtree.server.shard.LockKey;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.TreeKeys;
import io.nomadtree.server.tree.Writer;
import io.nomadtree.server.validation.TreeFacts;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The locks that an attempt holds, and the committed state that it has read under them. */
final class ReadSet {
  /** The lock on a block of IDs, whose node is the first of them. */
  static final class BlockState extends LockState implements Query {
    /** Whether the block exists, or null if no round has read that. */
    @Nullable Boolean isTaken;

    boolean isQueried;

    BlockState(NodeId firstId) {
      super(LockTarget.GROUP, firstId, "");
    }
  }

  /** An answer whose lists have at least {@code selection}. */
  record Selected<T>(T fact, ListSelection selection) {}

  final EntryTable<NodeState> nodes;
  final EntryTable<FieldState> fields;
  final Map<Query.PastField, FieldFact> pastFields = new LinkedHashMap<>();
  final Map<Query.WriterSummary, List<Writer>> writerSummaries = new HashMap<>();

  /** By {@link NameHolders#createKey}. */
  final Map<Cell, NameHolders> slots = new LinkedHashMap<>();

  final Map<ReadRequests.Since, Selected<SubtreeFact>> subtrees = new LinkedHashMap<>();
  final Map<ReadRequests.Since, Selected<ChildrenFact>> children = new LinkedHashMap<>();
  final Map<ReadRequests.Since, Selected<DetailFact>> details = new LinkedHashMap<>();
  final Map<TransactionId, TransactionFact> transactions = new LinkedHashMap<>();
  final Map<NodeId, AncestorCache.Entry> ancestors = new HashMap<>();

  /** The answers for {@link ReadRequests#recentAncestors}. One is empty if its shard is down. */
  final Map<NodeId, Optional<AncestorCache.Entry>> recentAncestors = new HashMap<>();

  /** The ensured nodes that have never existed, and that no other attempt can create meanwhile. */
  final Set<NodeId> reservedNodes = new HashSet<>();

  /** The running leases in the exclusively locked partitions. */
  final Map<NodeId, Long> leasesByNode = new HashMap<>();

  /** Any node of those partitions can be leased through this timestamp. */
  long inheritedLease;

  /** Of the answers to all rounds. */
  long byteCount;

  /** Of the children and references among them. */
  long listByteCount;

  /** The nodes that {@link WorkingTree#requireHistories} has asked for. */
  int listedNodeCount;

  long horizon;

  /** Those that {@link Planner} has derived the locks on fields from. */
  CompiledRules plannedRules = CompiledRules.NONE;

  /** Whether {@link TreeFacts#readOptionalFacts} reads nothing. */
  boolean omitsOptionalFacts;

  /** Whether {@link TreeFacts#readOptionalFacts} has run a reader. */
  boolean usesOptionalFacts;

  /** Whether a lock is only for an optional fact, or {@link CurrentAncestors} can avoid it. */
  boolean hasAvoidableLock;

  /** Whether the shard of a node has stopped answering, or has blocked this upload. */
  final Predicate<NodeId> isShardDown;

  /** Whether the shard of a node has blocked this upload. {@link #isShardDown} can be older. */
  final Predicate<NodeId> isShardBlocked;

  private final EntryTable<LockState> partitions;
  private final EntryTable<BlockState> blocks;
  private final EntryTable<LockState> slotLocks;
  private final EntryTable<LockState> resolutionLocks = new EntryTable<>(0);

  // Consecutive lookups are often for the same entry.
  private @Nullable NodeState lastNode;
  private @Nullable LockState lastPartition;
  private @Nullable BlockState lastBlock;

  /** Allocates for the usual needs of {@code chunk}. */
  ReadSet(List<QueuedTransaction> chunk) {
    this(chunk, _ -> false, _ -> false);
  }

  ReadSet(
      List<QueuedTransaction> chunk,
      Predicate<NodeId> isShardDown,
      Predicate<NodeId> isShardBlocked) {
    this.isShardBlocked = isShardBlocked;
    this.isShardDown = isShardDown;
    int operationCount = QueuedTransaction.countOperations(chunk);
    // The answers also hold ancestors.
    nodes = new EntryTable<>(operationCount * 5 / 4);
    fields = new EntryTable<>(operationCount * 3 / 4);
    partitions = new EntryTable<>(chunk.size() * 5 / 4);
    blocks = new EntryTable<>(chunk.size());
    slotLocks = new EntryTable<>(chunk.size());
  }

  // Each of the following adds the entry if it is missing.

  NodeState getNode(NodeId id) {
    NodeState node = lastNode != null && lastNode.node.equals(id) ? lastNode : nodes.find(id, "");
    lastNode = node != null ? node : nodes.add(new NodeState(id, getPartition(id)));
    return lastNode;
  }

  FieldState getField(NodeState owner, String name) {
    FieldState field = fields.find(owner.node, name);
    return field != null ? field : fields.add(new FieldState(owner, name));
  }

  LockState getPartition(NodeId member) {
    if (lastPartition == null || lastPartition.node.placementKey() != member.placementKey()) {
      lastPartition = getLock(partitions, LockKey.ofPartition(member));
    }
    return lastPartition;
  }

  int getPartitionCount() {
    return partitions.size();
  }

  BlockState getBlock(NodeId member) {
    if (lastBlock == null || !TreeKeys.areInSameBlock(lastBlock.node, member)) {
      NodeId firstId = TreeKeys.getFirstIdOfBlock(member);
      BlockState block = blocks.find(firstId, "");
      lastBlock = block != null ? block : blocks.add(new BlockState(firstId));
    }
    return lastBlock;
  }

  LockState getLock(LockKey key) {
    return switch (key.target()) {
      case PARTITION -> getPartition(key.node());
      case FIELD -> getField(getNode(key.node()), key.name());
      case GROUP -> getBlock(key.node());
      case SLOT -> getLock(slotLocks, key);
      case RESOLUTION -> getLock(resolutionLocks, key);
      default -> throw new IllegalArgumentException("unexpected lock target " + key.target());
    };
  }

  private static LockState getLock(EntryTable<LockState> table, LockKey key) {
    LockState lock = table.find(key.node(), key.name());
    return lock != null ? lock : table.add(new LockState(key.target(), key.node(), key.name()));
  }

  /** Returns the locks that the rounds so far have asked for. */
  Map<LockKey, Lock> listHeldLocks() {
    Map<LockKey, Lock> locks = new LinkedHashMap<>();
    for (EntryTable<? extends LockState> table :
        List.of(partitions, fields, blocks, slotLocks, resolutionLocks)) {
      for (int i = 0; i < table.size(); i++) {
        LockState lock = table.get(i);
        if (lock.held != null) {
          locks.put(lock.getKey(), lock.held);
        }
      }
    }
    return locks;
  }
}
