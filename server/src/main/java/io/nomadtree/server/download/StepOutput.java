package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.NodeUpdate;
import io.nomadtree.server.proto.Anchor;
import io.nomadtree.server.tree.NodeHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What running one {@link ScanTask} yields. Its changes go to the end of a buffer that the steps of
 * a scan share, since a concatenation of serialized {@link Changes} is their merger.
 */
final class StepOutput {
  /** What a follow-up task, or a node that is visited and not sent, counts toward the budget. */
  static final int OVERHEAD_BYTES = 32;

  /** A result of the page size divided by this is cached even if only one device has needed it. */
  private static final int LARGE_BYTES_DIVISOR = 16;

  /** A result below the page size divided by this compresses badly by itself. */
  private static final int OWN_CHUNK_BYTES_DIVISOR = 128;

  /** Only in a snapshot read. */
  final List<Node> nodes = new ArrayList<>(0);

  final List<ScanTask> nextTasks = new ArrayList<>(0);
  final List<Anchor> anchors = new ArrayList<>(0);
  final List<Anchor> changedAnchors = new ArrayList<>(0);
  private final int maxBytes;
  private final int maxNodeCount;
  private final @Nullable WireWriter changes;
  private final int changesStart;
  private IntStream.@Nullable Builder nodeHashes;
  private long workBytes;
  private long firstChange;
  private long lowestWatermark = NodeHistory.LATEST;

  /** {@code changes} is null in a snapshot read, which yields only nodes and tasks. */
  StepOutput(int maxBytes, int maxNodeCount, @Nullable WireWriter changes) {
    this.maxBytes = maxBytes;
    this.maxNodeCount = maxNodeCount;
    this.changes = changes;
    changesStart = changes == null ? 0 : changes.getSize();
  }

  /** Returns the buffer, to which the caller appends fields of {@link Changes}. */
  WireWriter getChanges() {
    return Objects.requireNonNull(changes);
  }

  void addNode(Node node) {
    if (changes != null) {
      changes.addField(Changes.NODES_FIELD_NUMBER, node);
      recordNode(NodeId.of(node.getId()));
    } else {
      nodes.add(node);
      workBytes += node.getSerializedSize();
    }
  }

  /** Records a node that the caller has added to {@link #getChanges}. */
  void recordNode(NodeId node) {
    nodeHashes = nodeHashes == null ? IntStream.builder() : nodeHashes;
    nodeHashes.add(node.hashCode());
  }

  /** Returns the hash codes of the added and recorded nodes. Call it once. */
  IntStream takeNodeHashes() {
    return nodeHashes == null ? IntStream.empty() : nodeHashes.build();
  }

  void addUpdate(NodeUpdate.Builder update) {
    getChanges().addField(Changes.UPDATES_FIELD_NUMBER, update.build());
  }

  /** Declares that the task yields this result for every watermark from {@code timestamp} on. */
  void setLowestWatermark(long timestamp) {
    lowestWatermark = timestamp;
  }

  long getLowestWatermark() {
    return lowestWatermark;
  }

  /** Declares that the result depends on the device's watermark only through this next change. */
  void setFirstChange(long timestamp) {
    firstChange = timestamp;
  }

  /** Returns 0 unless it was set. */
  long getFirstChange() {
    return firstChange;
  }

  void addRemoval(NodeId node) {
    getChanges().addField(Changes.REMOVED_FIELD_NUMBER, node);
  }

  void addTask(ScanTask task) {
    nextTasks.add(task);
    workBytes += OVERHEAD_BYTES;
  }

  void addAnchor(NodeId parent, String name, NodeId node) {
    anchors.add(
        Anchor.newBuilder()
            .setParent(parent.toBytes())
            .setName(name)
            .setNode(node.toBytes())
            .build());
  }

  void addChangedAnchor(Anchor.Builder anchor) {
    changedAnchors.add(anchor.build());
  }

  void addWork(long bytes) {
    workBytes += bytes;
  }

  /** Returns the bytes produced, plus an equivalent for the work that produced none. */
  long getByteCount() {
    return workBytes + getChangeByteCount();
  }

  int getChangeByteCount() {
    return changes == null ? 0 : changes.getSize() - changesStart;
  }

  boolean isLarge() {
    return getByteCount() >= maxBytes / LARGE_BYTES_DIVISOR;
  }

  boolean isWorthOwnChunk() {
    return isWorthOwnChunk(getByteCount());
  }

  boolean isWorthOwnChunk(long resultByteCount) {
    return resultByteCount >= maxBytes / OWN_CHUNK_BYTES_DIVISOR;
  }

  int getMaxBytes() {
    return maxBytes;
  }

  boolean isFull() {
    return getByteCount() >= maxBytes || nodes.size() >= maxNodeCount;
  }

  /** Removes the step's changes from the buffer, and returns them as a chunk. */
  ByteString takeChunk() {
    ByteString chunk = Chunks.compress(getChanges().buildByteString().substring(changesStart));
    getChanges().truncate(changesStart);
    return chunk;
  }
}
