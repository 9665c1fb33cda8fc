package io.nomadtree.server.commit;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.codec.InsertedFields;
import io.nomadtree.core.rules.CompiledRules;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.shard.Lock;
import io.nomadtree.server.shard.LockKey;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.FieldVersion;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import io.nomadtree.server.validation.Failure;
import io.nomadtree.server.validation.TreeEffects;
import io.nomadtree.server.validation.TreeFacts.Reference;
import io.nomadtree.server.validation.TreeFacts.Slot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Applies the effects of a chunk's transactions to a {@link WorkingTree}, takes their locks, and
 * encodes them. It undoes those of a transaction that fails. For one evaluation.
 */
final class TreeOverlay implements TreeEffects {
  /** Of one node in one transaction. The guards of each further one read all that precede it. */
  private static final int MAX_HEADER_WRITE_COUNT = 200;

  private final WorkingTree tree;
  private final ReadSet facts;
  private final ReadRequests needs;
  private final OverlayIndex overlay;
  private final List<Runnable> undoLog = new ArrayList<>();
  private final EffectWriter effects = new EffectWriter();
  private final Set<Reference> nameLookups = new HashSet<>(0);
  private int structureVersion;
  private long nonce;
  private boolean hasWrittenHeader;

  TreeOverlay(WorkingTree tree, ReadSet facts, ReadRequests needs) {
    this.tree = tree;
    this.facts = facts;
    this.needs = needs;
    overlay = tree.getOverlayIndex();
  }

  void begin(Writer transaction) {
    tree.extendOverlay(transaction.timestamp());
    nonce = transaction.nonce();
    undoLog.clear();
    nameLookups.clear();
    hasWrittenHeader = false;
    effects.begin(transaction);
  }

  /**
   * Returns the transaction's records, and locks the partition of each for writing. That lock is
   * all that tells the read gate, and so each read, head and fold, that a record can still arrive.
   */
  List<EffectWriter.Part> commit() {
    List<EffectWriter.Part> records = effects.finish();
    for (EffectWriter.Part record : records) {
      tree.lockPartition(new NodeId(record.placementKey(), 0, 0), Lock.WRITE);
    }
    return records;
  }

  void rollBack() {
    undoLog.reversed().forEach(Runnable::run);
    structureVersion += hasWrittenHeader ? 1 : 0;
  }

  /** Returns a number that changes whenever the path of an existing node can have changed. */
  int getStructureVersion() {
    return structureVersion;
  }

  @Override
  public void lockStructure(NodeId node) {
    tree.lockStructure(node);
  }

  @Override
  public void lockField(Cell cell, DecodedOperation.FieldAccess access) {
    lockField(cell, access, CompiledRules.NONE);
  }

  /** The first round has taken the lock, unless a merge or new rules have changed it since. */
  @SuppressWarnings("ReferenceEquality") // An equal instance only repeats the work.
  void lockField(Cell cell, DecodedOperation.FieldAccess access, CompiledRules rules) {
    FieldState field = tree.getField(cell);
    Lock planned = rules == facts.plannedRules ? field.planned : null;
    if (planned != null && cell.node().equals(access.node())) {
      return;
    }
    field.recordAccess(access);
    needs.addLock(field.owner.partition, Lock.forPartition(access));
    if (!WorkingTree.isNew(field.owner)) {
      if (planned != null && field.needed == null) {
        needs.addLock(field, planned);
      }
      needs.addLock(field, Lock.forField(access, rules));
    }
  }

  @Override
  public void insert(NodeId node, Header header, InsertedFields initialFields) {
    attach(node, NodeHistory.EMPTY, header);
    NodeState state = tree.getNode(node);
    state.initialFields = initialFields;
    tree.markLive(state);
    if (node.group() == nonce) {
      effects.addInsertedNode(node, header, initialFields);
      return;
    }
    // A block derives the writer of each node from its ID, which a retry has kept.
    effects.addHeader(node, null, header);
    for (Field field : initialFields.decode()) {
      effects.addField(new Cell(node, field.getName()), header.writer(), field.getValue());
    }
  }

  @Override
  public void open(NodeId node, NodeHistory history, Header header) {
    // An ID that has forwarded work, or been live, can have readers under a shared lock.
    boolean isUnused = history.isEmpty() && history.forwardings().isEmpty();
    if (!(isUnused && (tree.isNew(header.parent()) || facts.reservedNodes.contains(node)))) {
      lockStructure(node);
    }
    attach(node, history, header);
    if (history.isEmpty()) {
      tree.getNode(node).initialFields = InsertedFields.NONE;
    }
    effects.addHeader(node, null, header);
  }

  @Override
  public void replaceHeader(NodeId node, Header header) {
    Header previous = tree.getHeader(node);
    lockStructure(node);
    setSlot(previous, new Slot(node, false));
    attach(node, tree.getHistory(node), header);
    effects.addHeader(node, previous, header);
    structureVersion++;
  }

  @Override
  public void addForwarding(NodeId node, Header tombstone) {
    lockStructure(node);
    appendHeader(node, tree.getHistory(node), tombstone);
    effects.addForwarding(node, tombstone);
  }

  private void attach(NodeId node, NodeHistory history, Header header) {
    appendHeader(node, history, header);
    overlay.addNode(node);
    if (!header.isTombstone()) {
      setSlot(header, new Slot(node, true));
    }
  }

  private static void checkHeaderWriteCount(NodeId node, NodeHistory history, Header header) {
    List<Header> versions = header.isForwarding() ? history.forwardings() : history.headers();
    int index = versions.size() - MAX_HEADER_WRITE_COUNT;
    if (index >= 0 && versions.get(index).writer().timestamp() == header.writer().timestamp()) {
      throw Failure.createInvalid(
          ErrorCode.LIMIT_EXCEEDED,
          "the transaction creates, moves, renames or ends node "
              + node
              + " more than "
              + MAX_HEADER_WRITE_COUNT
              + " times");
    }
  }

  private void appendHeader(NodeId node, NodeHistory history, Header header) {
    checkHeaderWriteCount(node, history, header);
    hasWrittenHeader = true;
    NodeState working = tree.getNode(node);
    NodeHistory previousHistory = working.history;
    InsertedFields previousFields = working.initialFields;
    undoLog.add(
        () -> {
          tree.replaceHistory(working, previousHistory);
          working.initialFields = previousFields;
        });
    tree.replaceHistory(working, history.append(header));
    needs.addLock(working.partition, Lock.WRITE);
  }

  private void setSlot(Header position, Slot holder) {
    tree.lockPartition(position.parent(), Lock.WRITE);
    if (!position.name().isEmpty()) {
      Cell slot = new Cell(position.parent(), position.name());
      if (!tree.isNew(position.parent())) {
        needs.addLock(LockKey.ofSlot(slot), Lock.EXCLUSIVE);
      }
      undoLog.add(tree.getSlots().replaceHolder(slot, holder));
    }
  }

  @Override
  public void writeField(Cell cell, Writer writer, Value operand) {
    boolean isRelative = FieldRules.isRelative(writer.kind());
    Value previous = isRelative ? tree.getValue(cell) : Values.ABSENT;
    Writer creator = tree.getHeader(cell.node()).creator();
    FieldState field = tree.getField(cell);
    if (field.written == null) {
      field.written = new ArrayList<>(2);
      overlay.addField(field);
    }
    append(field.written, FieldVersion.create(writer, previous, operand));
    if (isRelative) {
      effects.addRelativeField(cell, writer, operand, creator, previous);
    } else {
      effects.addField(cell, writer, operand);
    }
  }

  @Override
  public void addReferences(NodeId target, List<NodeId> sources, Writer writer) {
    sources.forEach(source -> addToOverlay(new Reference(target, source, writer)));
    // The index has one entry for a target and an operation, which is the last that was written.
    boolean isNameLookup =
        !nameLookups.isEmpty() && nameLookups.contains(Reference.ofNameLookup(target, writer));
    effects.addReferences(target, sources, writer, isNameLookup);
  }

  @Override
  public void addNameLookup(NodeId node, Writer writer) {
    Reference lookup = Reference.ofNameLookup(node, writer);
    if (nameLookups.add(lookup)) {
      addToOverlay(lookup);
      effects.addReferences(node, List.of(), writer, /* isNameLookup= */ true);
    }
  }

  private void addToOverlay(Reference reference) {
    overlay.addReference(reference);
    undoLog.add(() -> overlay.removeLastReference(reference.target()));
  }

  private <V> void append(List<V> list, V value) {
    list.add(value);
    undoLog.add(list::removeLast);
  }
}
