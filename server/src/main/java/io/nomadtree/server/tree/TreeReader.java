package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.ReferenceWrite;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads nodes and fields of a shard, for one thread at a time. A result at a timestamp is final
 * only if the shard's read gate has admitted that timestamp, and a result at {@link
 * NodeHistory#LATEST} only under a lock. It holds no snapshot, so check the retention horizon after
 * reading.
 */
public final class TreeReader implements Ancestry, AutoCloseable {
  private final PartitionReader partitions;

  TreeReader(PartitionReader partitions) {
    this.partitions = partitions;
  }

  /** Returns how many of the tree's write batches this reader sees at least. */
  public long getBatchNumber() {
    return partitions.getBatchNumber();
  }

  public boolean hasNetChanges(long placementKey) {
    return partitions.getHotState().hasNetChanges(placementKey);
  }

  /** Returns a summary of a partition's changes that covers {@code (from, to]}, or null. */
  public @Nullable NetChanges loadNetChanges(
      long placementKey, long from, long to, boolean needsIndex) {
    return partitions.getHotState().loadNetChanges(this, placementKey, from, to, needsIndex);
  }

  public EdgeReader getEdges() {
    return new EdgeReader(partitions);
  }

  public ChangeLog getChangeLog() {
    return new ChangeLog(partitions);
  }

  @Override
  public NodeHistory getHistory(NodeId node) {
    return partitions.getBlock(node).getHistory(node);
  }

  /** Adds {@code node} and every node of its partition that is or was an ancestor of it. */
  public void collectAncestry(NodeId node, Map<NodeId, NodeHistory> histories) {
    Deque<NodeId> pending = new ArrayDeque<>(2);
    pending.add(node);
    while (!pending.isEmpty()) {
      NodeId current = pending.removeLast();
      if (!histories.containsKey(current)) {
        NodeHistory history = getHistory(current);
        histories.put(current, history);
        for (Header header : history.headers()) {
          NodeId parent = Ancestry.getLocalParent(current, header);
          if (parent != null) {
            pending.add(parent);
          }
        }
        if (!history.forwardings().isEmpty()) {
          pending.add(history.forwardings().getFirst().parent());
        }
      }
    }
  }

  /** Returns whether a transaction has already inserted the block of {@code node}. */
  public boolean hasBlock(NodeId node) {
    return partitions.hasBlock(node);
  }

  /** Returns the node with its fields. {@code header} is its live header at {@code timestamp}. */
  public Node readNode(NodeId id, Header header, long timestamp) {
    Node inserted = partitions.getBlock(id).getInsertedNode(id);
    Map<String, FieldVersion> versions = readWrittenFields(id, header, timestamp);
    if (inserted != null && versions.isEmpty() && header.isCreation()) {
      return inserted;
    }
    Node.Builder node = createStub(id, header);
    if (inserted != null) {
      for (Field field : inserted.getFieldsList()) {
        if (!versions.containsKey(field.getName())) {
          node.addFields(field);
        }
      }
    }
    versions.forEach(
        (name, version) -> {
          if (!Values.isAbsent(version.value())) {
            node.addFields(Field.newBuilder().setName(name).setValue(version.value()));
          }
        });
    return node.build();
  }

  /** Returns the node without fields. */
  public static Node.Builder createStub(NodeId id, Header header) {
    return Node.newBuilder()
        .setId(id.toBytes())
        .setParent(id.isRoot() ? ByteString.EMPTY : header.parent().toBytes())
        .setName(header.name())
        .setValidFrom(header.creator().timestamp());
  }

  /** Returns the version at {@code timestamp} of each field written since the node's creation. */
  public Map<String, FieldVersion> readWrittenFields(NodeId node, Header header, long timestamp) {
    PartitionLog log = partitions.getLog(node.placementKey());
    if (log != null && !log.mayHaveModified(node)) {
      return Map.of();
    }
    RangeCursor cursor = partitions.getIndex(node.placementKey());
    byte[] prefix = TreeKeys.createFieldPrefix(node).build();
    cursor.seek(prefix);
    if (!cursor.isWithin(prefix)) {
      return Map.of();
    }
    Map<String, FieldVersion> versions = new LinkedHashMap<>();
    while (cursor.isWithin(prefix)) {
      byte[] fieldPrefix = TreeKeys.removeVersion(cursor.getKey());
      cursor.advanceTo(TreeKeys.getVersionBound(fieldPrefix, timestamp));
      if (cursor.isWithin(fieldPrefix) && TreeKeys.isAtOrAfter(cursor.getKey(), header.creator())) {
        String name =
            new String(
                fieldPrefix,
                prefix.length,
                fieldPrefix.length - prefix.length - 1,
                StandardCharsets.UTF_8);
        versions.put(name, FieldVersion.of(cursor.parseValue(StoredFieldVersion.parser())));
      }
      cursor.advanceTo(TreeKeys.getEndOfVersions(fieldPrefix));
    }
    return versions;
  }

  /** Returns the names of the fields that the insert of {@code node} gave it. */
  public List<String> listInitialFieldNames(NodeId node) {
    Node inserted = partitions.getBlock(node).getInsertedNode(node);
    return inserted == null
        ? List.of()
        : inserted.getFieldsList().stream().map(Field::getName).toList();
  }

  /**
   * Returns the newest {@code limit} versions at or below {@code timestamp}, newest first. They can
   * belong to an earlier validity interval of an ensured node.
   */
  public List<StoredFieldVersion> readFieldVersions(Cell cell, long timestamp, int limit) {
    return readSerializedVersions(cell, timestamp, limit).stream()
        .map(version -> Messages.parse(StoredFieldVersion.parser(), version))
        .toList();
  }

  /** As {@link #readFieldVersions}, without parsing the versions. */
  public List<ByteString> readSerializedVersions(Cell cell, long timestamp, int limit) {
    return partitions.readVersions(cell, timestamp, limit, 0);
  }

  /** As {@link #readSerializedVersions}, but it ends with the first version up to {@code base}. */
  public List<ByteString> readVersionsSince(Cell cell, long timestamp, int limit, long base) {
    return partitions.readVersions(cell, timestamp, limit, base);
  }

  /** Returns the value that the insert of the node gave the field. */
  public Value getInitialValue(Cell cell) {
    return Messages.parse(Value.parser(), getSerializedInitialValue(cell));
  }

  public ByteString getSerializedInitialValue(Cell cell) {
    return partitions.getBlock(cell.node()).getInitialValue(cell);
  }

  /** Returns the value of a field at {@code timestamp}, whether or not the node has ended. */
  public Value readValue(Cell cell, long timestamp) {
    Header header = getHistory(cell.node()).getAt(timestamp);
    if (header == null) {
      return Values.ABSENT;
    }
    for (StoredFieldVersion version : readFieldVersions(cell, timestamp, 1)) {
      if (!header.creator().isAfter(Writer.of(version.getWriter()))) {
        return version.getValue();
      }
    }
    return getInitialValue(cell);
  }

  /**
   * Returns the serialized value that {@code write}, the last one up to {@code timestamp}, left.
   */
  public ByteString readWrittenValue(EncodedFieldWrite write, long timestamp) {
    return write.isRelative()
        ? new EncodedVersion(readSerializedVersions(write.getCell(), timestamp, 1).getFirst())
            .getValue()
        : write.getOperand();
  }

  /** Returns the live references to {@code target} that were written after {@code since}. */
  public List<ReferenceWrite> readReferences(NodeId target, long since) {
    byte[] prefix = TreeKeys.createReferencePrefix(target).build();
    List<ReferenceWrite> references = new ArrayList<>(0);
    RangeCursor cursor = partitions.getIndex(target.placementKey());
    for (cursor.seek(prefix);
        cursor.isWithin(prefix) && TreeKeys.getTimestamp(cursor.getKey()) > since;
        cursor.next()) {
      references.add(cursor.parseValue(ReferenceWrite.parser()));
    }
    return references;
  }

  @Override
  public void close() {
    partitions.close();
  }
}
