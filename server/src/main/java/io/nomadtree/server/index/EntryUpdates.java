package io.nomadtree.server.index;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.indexstore.IndexKeys;
import io.nomadtree.server.indexstore.IndexKeys.PendingWrite;
import io.nomadtree.server.proto.IndexedField;
import io.nomadtree.server.proto.ShardIndexes;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.FieldVersion;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.TreeReader;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Computes the writes of one step of {@link IndexMaintainer}, on the bulk pool. Each method keeps
 * the invariant of the entries: if a live node has a value at a retained snapshot, and no write of
 * that field up to the snapshot is pending, the value has an entry that does not end by then.
 */
final class EntryUpdates implements AutoCloseable {
  private static final int MAX_PENDING_COUNT = 1000;
  private static final int BUILT_NODE_COUNT = 1000;
  private static final int MAX_SCANNED_ENTRY_COUNT = 5000;

  private final ShardState state;
  private final ShardIndexes indexes;
  private final KeyRange range;
  private final TreeReader reader;
  private final ShardWrites.Builder writes = ShardWrites.newBuilder();

  EntryUpdates(ShardState state, KeyRange range) {
    this.state = state;
    this.range = range;
    indexes = state.getIndexWriter().getState();
    reader = state.getTree().openReader();
  }

  ShardWrites.Builder getWrites() {
    return writes;
  }

  static @Nullable IndexedField findField(ShardIndexes indexes, int fieldId) {
    for (IndexedField field : indexes.getFieldsList()) {
      if (field.getId() == fieldId) {
        return field;
      }
    }
    return null;
  }

  /** Returns whether {@code value} is the one in {@code entryKey}, as far as the key tells. */
  static boolean hasEntryKey(Value value, byte[] entryKey) {
    return !Values.isAbsent(value)
        && Arrays.equals(
            entryKey,
            IndexKeys.createEntryKey(
                IndexKeys.getFieldId(entryKey), value, IndexKeys.getNode(entryKey)));
  }

  /** Returns the value at a final {@code timestamp}, which is absent unless the node is live. */
  static Value readLiveValue(TreeReader reader, Cell cell, long timestamp) {
    Value value = reader.readValue(cell, timestamp);
    return Values.isAbsent(value) || reader.getLiveHeader(cell.node(), timestamp) == null
        ? Values.ABSENT
        : value;
  }

  /**
   * Replaces the first pending writes in {@code (from, to]} with their entries. {@code to} is
   * final. Returns the timestamp up to which none is left.
   */
  long resolvePendingWrites(long from, long to) {
    byte[] end = KeySpace.INDEX_PENDING.startKey().addLong(to + 1).build();
    try (RangeCursor cursor = new RangeCursor(state.getStore())) {
      cursor.seek(KeySpace.INDEX_PENDING.startKey().addLong(from + 1).build());
      for (; cursor.isBefore(end); cursor.next()) {
        PendingWrite write = PendingWrite.parseKey(cursor.getKey());
        if (writes.getDeletedKeysCount() == MAX_PENDING_COUNT) {
          return write.timestamp() - 1;
        }
        IndexedField field = findField(indexes, write.fieldId());
        if (field != null && range.contains(write.node().placementKey())) {
          resolveWrite(write, new Cell(write.node(), field.getName()));
        }
        ShardState.addDelete(writes, cursor.getKey());
      }
    }
    return to;
  }

  private void resolveWrite(PendingWrite write, Cell cell) {
    Value previous =
        reader.getHistory(cell.node()).getAt(write.timestamp() - 1) == null
            ? reader.getInitialValue(cell)
            : reader.readValue(cell, write.timestamp() - 1);
    // If both values have one key, the second put replaces the first.
    putEntry(write.fieldId(), previous, cell.node(), IndexKeys.encodeEnd(write.timestamp()));
    putEntry(
        write.fieldId(), reader.readValue(cell, write.timestamp()), cell.node(), ByteString.EMPTY);
  }

  private void putEntry(int fieldId, Value value, NodeId node, ByteString end) {
    if (!Values.isAbsent(value)) {
      ShardState.addPut(writes, IndexKeys.createEntryKey(fieldId, value, node), end);
    }
  }

  /**
   * Ends those of the entries whose node lacks the value at the last resolved {@code timestamp}.
   */
  void endStaleEntries(Collection<ByteString> entryKeys, long timestamp) {
    for (ByteString entryKey : entryKeys) {
      byte[] key = entryKey.toByteArray();
      byte[] end = state.getStore().get(key);
      Cell cell = findCell(key);
      if (end != null
          && end.length == 0
          && cell != null
          && !hasEntryKey(readLiveValue(reader, cell, timestamp), key)) {
        ShardState.addPut(writes, key, IndexKeys.encodeEnd(timestamp));
      }
    }
    state.checkRetained(timestamp);
  }

  /** Returns null if the field is no longer indexed, or the node belongs to another shard. */
  private @Nullable Cell findCell(byte[] entryKey) {
    IndexedField field = findField(indexes, IndexKeys.getFieldId(entryKey));
    NodeId node = IndexKeys.getNode(entryKey);
    return field == null || !range.contains(node.placementKey())
        ? null
        : new Cell(node, field.getName());
  }

  /**
   * Adds the entries that the next nodes have at the last resolved {@code timestamp}. It takes the
   * field that is furthest behind, together with those at the same node.
   */
  void continueBuild(long timestamp) {
    ByteString lastNode =
        indexes.getFieldsList().stream()
            .filter(field -> !field.hasCompleteFrom())
            .map(IndexedField::getLastBuiltNode)
            .min(ByteString.unsignedLexicographicalComparator())
            .orElseThrow();
    NodeId first = new NodeId(range.firstKey(), 0, 0);
    if (!lastNode.isEmpty() && NodeId.of(lastNode).compareTo(first) > 0) {
      first = NodeId.of(lastNode);
    }
    List<NodeId> nodes = state.getTree().listNodes(first, range.lastKey(), BUILT_NODE_COUNT);
    ShardIndexes.Builder next = indexes.toBuilder();
    List<IndexedField.Builder> fields =
        next.getFieldsBuilderList().stream()
            .filter(field -> !field.hasCompleteFrom() && field.getLastBuiltNode().equals(lastNode))
            .toList();
    for (NodeId node : nodes) {
      for (IndexedField.Builder field : fields) {
        Value value = readLiveValue(reader, new Cell(node, field.getName()), timestamp);
        putEntry(field.getId(), value, node, ByteString.EMPTY);
      }
    }
    state.checkRetained(timestamp);
    for (IndexedField.Builder field : fields) {
      if (nodes.size() < BUILT_NODE_COUNT) {
        // The shard has no commit between its clock and the timestamp.
        field
            .clearLastBuiltNode()
            .setCompleteFrom(Math.min(timestamp, state.getCounters().getClock()));
      } else {
        field.setLastBuiltNode(nodes.getLast().toBytes());
      }
    }
    putState(next.build());
  }

  void putState(ShardIndexes next) {
    ShardState.addPut(writes, KeySpace.INDEX_STATE.getPrefix(), next);
  }

  /** Deletes entries that no snapshot from {@code horizon} on needs. See {@link #deleteEntries}. */
  ByteString sweepEntries(ByteString position, long horizon) {
    return deleteEntries(
        position,
        cursor ->
            findCell(cursor.getKey()) == null || IndexKeys.decodeEnd(cursor.getValue()) <= horizon);
  }

  /** Deletes the entries of erased values. See {@link #deleteEntries}. */
  ByteString eraseEntries(ByteString position, BiPredicate<NodeId, String> isErased, long through) {
    return deleteEntries(
        position,
        cursor -> {
          Cell cell = findCell(cursor.getKey());
          return cell == null
              || (isErased.test(cell.node(), cell.name())
                  && !isWrittenAfter(cell, cursor.getKey(), through));
        });
  }

  private boolean isWrittenAfter(Cell cell, byte[] entryKey, long timestamp) {
    boolean[] isWritten = {false};
    reader.forEachVersion(
        cell,
        NodeHistory.LATEST,
        Integer.MAX_VALUE,
        timestamp,
        stored -> {
          FieldVersion version = FieldVersion.read(WireReader.of(stored));
          isWritten[0] |=
              version.writer().timestamp() > timestamp && hasEntryKey(version.value(), entryKey);
        });
    return isWritten[0];
  }

  /** Examines some entries after {@code position}. Returns the next position, or an empty one. */
  private ByteString deleteEntries(ByteString position, Predicate<RangeCursor> isGarbage) {
    byte[] prefix = KeySpace.INDEX_ENTRIES.getPrefix();
    try (RangeCursor cursor = new RangeCursor(state.getStore())) {
      cursor.seek(new KeyBuilder(prefix).addBytes(position.toByteArray()).build());
      for (int count = 0; cursor.isWithin(prefix); cursor.next(), count++) {
        if (count == MAX_SCANNED_ENTRY_COUNT) {
          return ByteString.copyFrom(cursor.getKey()).substring(prefix.length);
        }
        if (isGarbage.test(cursor)) {
          ShardState.addDelete(writes, cursor.getKey());
        }
      }
    }
    return ByteString.EMPTY;
  }

  @Override
  public void close() {
    reader.close();
  }
}
