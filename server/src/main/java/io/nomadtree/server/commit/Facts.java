package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.ChildrenFact;
import io.nomadtree.server.proto.DetailFact;
import io.nomadtree.server.proto.FactQuery;
import io.nomadtree.server.proto.FactSet;
import io.nomadtree.server.proto.SinceQuery;
import io.nomadtree.server.proto.SlotFact;
import io.nomadtree.server.proto.SubtreeFact;
import io.nomadtree.server.proto.TransactionFact;
import io.nomadtree.server.shard.CellMap;
import io.nomadtree.server.shard.FieldFact;
import io.nomadtree.server.shard.FieldQuery;
import io.nomadtree.server.shard.Lock;
import io.nomadtree.server.shard.LockKey;
import io.nomadtree.server.shard.LockSet;
import io.nomadtree.server.shard.PackedHistories;
import io.nomadtree.server.shard.PackedReader;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.validation.TreeFacts;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The locks that an attempt holds, and the committed state that it has read under them. */
final class Facts {

  final LockSet heldLocks;
  final Map<Cell, TreeFacts.Slot> slots = new HashMap<>();
  final Map<Needs.Since, SubtreeFact> subtrees = new HashMap<>();
  final Map<Needs.Since, ChildrenFact> children = new HashMap<>();
  final Map<Needs.Since, DetailFact> details = new HashMap<>();
  final Map<TransactionId, TransactionFact> transactions = new HashMap<>();
  final Map<NodeId, AncestorCache.Entry> ancestors = new HashMap<>();

  /** The ensured nodes that have never existed, and that no other attempt can create meanwhile. */
  final Set<NodeId> reservedNodes = new HashSet<>();

  /** A dropped fact leaves an entry without a value, here and in {@link #fields}. */
  final CellMap<NodeHistory> histories;

  /** Whether a block exists, by its first ID. */
  final CellMap<Boolean> groups = new CellMap<>();

  /** By field and timestamp. */
  private final CellMap<FieldFact> fields;

  long horizon;

  /** Records that the first round takes the locks of {@code plan}. */
  Facts(Needs plan) {
    heldLocks = plan.locks;
    // The answers also hold ancestors.
    histories = new CellMap<>(plan.getNodeCount() * 5 / 4);
    fields = new CellMap<>(plan.getFieldCount() * 5 / 4);
  }

  @Nullable FieldFact getField(Cell cell, long timestamp) {
    return fields.get(cell.node(), cell.name(), timestamp);
  }

  /**
   * Records that the next round takes {@code upgrades}. Facts that a weaker lock left unstable are
   * dropped and added to {@code needs}.
   */
  void upgrade(LockSet upgrades, Needs needs) {
    heldLocks.widen(upgrades);
    Predicate<NodeId> isNowExclusive =
        node -> Lock.EXCLUSIVE.equals(upgrades.get(LockKey.ofPartition(node)));
    for (int i = 0; i < histories.size(); i++) {
      NodeHistory history = histories.getValue(i);
      if (history != null && history.isEmpty() && isNowExclusive.test(histories.getNode(i))) {
        histories.setValue(i, null);
        NodeId node = histories.getNode(i);
        needs.addHistory(node);
        slots.keySet().removeIf(slot -> slot.node().equals(node));
      }
    }
    for (int i = 0; i < fields.size(); i++) {
      FieldFact fact = fields.getValue(i);
      if (fact != null
          && (upgrades.get(LockKey.ofField(fact.cell())) != null
              || isNowExclusive.test(fact.cell().node()))) {
        fields.setValue(i, null);
        needs.addField(new FieldQuery(fact.cell(), fact.timestamp(), 1));
      }
    }
  }

  /**
   * Takes note of the {@code ENSURE} locks of an answered round that turned out to be exclusive.
   */
  void reserveAbsentChildren(Needs round) {
    round.ensuredChildren.forEach(
        (slot, child) -> {
          if (Objects.requireNonNull(histories.get(child, "", 0)).isEmpty()) {
            reservedNodes.add(child);
            heldLocks.add(LockKey.ofSlot(slot), Lock.EXCLUSIVE);
          }
        });
  }

  void add(FactQuery query, FactSet answers) {
    horizon = Math.max(horizon, answers.getHorizon());
    PackedHistories.decode(answers.getHistories(), histories::put);
    for (PackedReader input = new PackedReader(answers.getFields()); input.hasNext(); ) {
      FieldFact fact = FieldFact.read(input, answers.getBatchNumber());
      int index = fields.intern(fact.cell().node(), fact.cell().name(), fact.timestamp());
      FieldFact known = fields.getValue(index);
      if (known == null || fact.isMoreCompleteThan(known)) {
        fields.setValue(index, fact);
      }
    }

    for (SlotFact fact : answers.getSlotsList()) {
      NodeId child = fact.getChild().isEmpty() ? null : NodeId.of(fact.getChild());
      slots.put(
          new Cell(NodeId.of(fact.getParent()), fact.getName()),
          new TreeFacts.Slot(child, fact.getPresent()));
    }
    for (int i = 0; i < answers.getSubtreesCount(); i++) {
      subtrees.put(toKey(query.getSubtrees(i)), answers.getSubtrees(i));
    }
    for (int i = 0; i < answers.getChildrenCount(); i++) {
      children.put(toKey(query.getChildren(i)), answers.getChildren(i));
    }
    for (int i = 0; i < answers.getDetailsCount(); i++) {
      details.put(toKey(query.getDetails(i)), answers.getDetails(i));
    }
    for (int i = 0; i < answers.getGroupsCount(); i++) {
      groups.put(NodeId.of(query.getGroups(i)), answers.getGroups(i));
    }
    for (int i = 0; i < answers.getTransactionsCount(); i++) {
      transactions.put(query.getTransactions(i), answers.getTransactions(i));
    }
  }

  private static Needs.Since toKey(SinceQuery query) {
    return new Needs.Since(NodeId.of(query.getNode()), query.getSince());
  }
}
