package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.ReferenceWrite;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.proto.StoredSegment;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads nodes and fields of a shard, for one thread at a time. A result at a timestamp is final
 * only if the shard's read gate has admitted that timestamp, and a result at {@link
 * NodeHistory#LATEST} only under a lock. It holds no snapshot, so check the retention horizon after
 * reading.
 *
 * <p>No method returns a whole list that grows with the data. It returns an iterator, calls an
 * action for each entry, or takes a limit.
 */
public final class TreeReader implements Ancestry, AutoCloseable {
  private final PartitionReader partitions;

  TreeReader(PartitionReader partitions) {
    this.partitions = partitions;
  }

  /** Opens a reader of the same tree that has every batch written by now. */
  TreeReader openNewReader() {
    return new TreeReader(partitions.openNewReader());
  }

  public boolean hasNetChanges(long placementKey) {
    return partitions.getCache().hasNetChanges(placementKey);
  }

  /**
   * Returns a summary of a partition's changes that covers {@code (from, to]}, or null. It can
   * throw {@link PendingSummaryException}.
   */
  public @Nullable NetChanges loadNetChanges(
      long placementKey, long from, long to, boolean needsIndex) {
    return partitions.getCache().loadNetChanges(this, placementKey, from, to, needsIndex);
  }

  /** Returns about the size of the index entries of a partition's records above {@code from}. */
  public long estimateChangedBytes(long placementKey, long from) {
    List<StoredSegment> segments = partitions.getPartition(placementKey).head.segments;
    return segments
        .subList(SegmentReader.findSegmentAfter(segments, from), segments.size())
        .stream()
        .mapToLong(StoredSegment::getByteCount)
        .sum();
  }

  public EdgeReader getEdges() {
    return new EdgeReader(partitions);
  }

  public NodeReader getNodes() {
    return new NodeReader(partitions);
  }

  /** Declares that the caller will read the whole partition, so that its index is derived once. */
  public void beginTraversal(long placementKey) {
    partitions.beginTraversal(placementKey);
  }

  /** See {@link InsertedSubtree#open}. */
  public @Nullable InsertedSubtree openInsertedSubtree(NodeId top, long timestamp, int maxBytes) {
    return InsertedSubtree.open(partitions, top, timestamp, maxBytes);
  }

  /** As {@link TreeStore#listNodes}, within the partition of {@code first}. */
  public List<NodeId> listNodes(NodeId first, int minCount) {
    List<NodeId> nodes = new ArrayList<>();
    NodeLister.addNodes(partitions, first, minCount, nodes);
    return nodes;
  }

  public ChangeLog getChangeLog() {
    return new ChangeLog(partitions);
  }

  @Override
  public NodeHistory getHistory(NodeId node) {
    return partitions.getBlockForHeaders(node).getHistory(node);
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

  /**
   * Returns whether no other node of the partition of {@code node} has ever had a parent outside
   * it, and {@code node} has or is the root.
   */
  public boolean isOnlyTop(NodeId node) {
    return partitions.getPartition(node.placementKey()).head.tops.isOnlyTop(node);
  }

  /** Returns whether a transaction has already inserted the block of {@code node}. */
  public boolean hasBlock(NodeId node) {
    return partitions.hasBlock(node);
  }

  /** Returns the node without fields. */
  public static Node.Builder createStub(NodeId id, Header header) {
    return Node.newBuilder()
        .setId(id.toBytes())
        .setParent(id.isRoot() ? ByteString.EMPTY : header.parent().toBytes())
        .setName(header.name())
        .setValidFrom(header.creator().timestamp());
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
    List<StoredFieldVersion> versions = new ArrayList<>(1);
    forEachVersion(
        cell,
        timestamp,
        limit,
        0,
        version -> versions.add(Messages.parse(StoredFieldVersion.parser(), version)));
    return versions;
  }

  /**
   * Passes the versions of {@link #readFieldVersions} to {@code action}, serialized and one at a
   * time. It ends with the first version up to {@code base}.
   */
  public void forEachVersion(
      Cell cell, long timestamp, int limit, long base, Consumer<ByteString> action) {
    partitions.forEachVersion(cell, timestamp, limit, base, action);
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
    List<FieldVersion> versions = new ArrayList<>(1);
    forEachVersion(
        cell, timestamp, 1, 0, stored -> versions.add(FieldVersion.read(WireReader.of(stored))));
    return versions.isEmpty() || header.creator().isAfter(versions.getFirst().writer())
        ? getInitialValue(cell)
        : versions.getFirst().value();
  }

  /**
   * Returns the serialized value that {@code write} left. That of a relative write includes the
   * rest of its commit.
   */
  public ByteString readWrittenValue(EncodedFieldWrite write) {
    return write.isRelative()
        ? readVersionValue(write.getCell(), write.getTimestamp())
        : write.getOperand();
  }

  /**
   * Returns the serialized value of a field that the commit at {@code timestamp} wrote. It throws
   * {@code UNAVAILABLE} if pruning has removed that write since the caller read its record.
   */
  ByteString readVersionValue(Cell cell, long timestamp) {
    List<ByteString> versions = new ArrayList<>(1);
    forEachVersion(cell, timestamp, 1, 0, versions::add);
    if (versions.isEmpty()) {
      throw Futures.createUnavailable(
          "field \"%s\" of node %s was pruned during the read".formatted(cell.name(), cell.node()));
    }
    return new EncodedVersion(versions.getFirst()).getValue();
  }

  /**
   * Returns the live references to {@code target} that were written after {@code since}, newest
   * first. It reads one for each step, because their number has no limit.
   */
  public Iterator<ReferenceWrite> iterateReferences(NodeId target, long since) {
    byte[] prefix = TreeKeys.createReferencePrefix(target).build();
    RangeCursor cursor = partitions.openReferences(target, since);
    cursor.seek(prefix);
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return cursor.isWithin(prefix) && TreeKeys.getTimestamp(cursor.getKey()) > since;
      }

      @Override
      public ReferenceWrite next() {
        ReferenceWrite reference = cursor.parseValue(ReferenceWrite.parser());
        cursor.next();
        return reference;
      }
    };
  }

  @Override
  public void close() {
    partitions.close();
  }
}
