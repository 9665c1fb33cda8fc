package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.NodeUpdate;
import io.nomadtree.server.proto.Anchor;
import io.nomadtree.server.tree.NodeHistory;
import java.util.ArrayList;
import java.util.List;

/** What running one {@link ScanTask} yields. */
final class StepOutput {
  /** What a follow-up task, or a node that is visited and not sent, counts toward the budget. */
  static final int OVERHEAD_BYTES = 32;

  /** A result of the page size divided by this is cached even if only one device has needed it. */
  private static final int LARGE_BYTES_DIVISOR = 16;

  /** A result below the page size divided by this compresses badly by itself. */
  private static final int OWN_CHUNK_BYTES_DIVISOR = 128;

  final Changes.Builder changes = Changes.newBuilder();

  private final List<ByteString> encodedChanges = new ArrayList<>(0);
  final List<ScanTask> nextTasks = new ArrayList<>(0);
  final List<Anchor> anchors = new ArrayList<>(0);
  final List<Anchor> changedAnchors = new ArrayList<>(0);
  private final int maxBytes;
  private final int maxNodeCount;
  private long byteCount;
  private long lowestWatermark = NodeHistory.LATEST;

  StepOutput(int maxBytes, int maxNodeCount) {
    this.maxBytes = maxBytes;
    this.maxNodeCount = maxNodeCount;
  }

  void addNode(Node node) {
    changes.addNodes(node);
    byteCount += node.getSerializedSize();
  }

  void addUpdate(NodeUpdate.Builder builder) {
    NodeUpdate update = builder.build();
    changes.addUpdates(update);
    byteCount += update.getSerializedSize();
  }

  /** Adds a serialized {@link Changes}. */
  void addEncoded(ByteString encoded) {
    encodedChanges.add(encoded);
    byteCount += encoded.size();
  }

  /** Declares that the task yields this result for every watermark from {@code timestamp} on. */
  void setLowestWatermark(long timestamp) {
    lowestWatermark = timestamp;
  }

  long getLowestWatermark() {
    return lowestWatermark;
  }

  void addRemoval(NodeId node) {
    changes.addRemoved(node.toBytes());
    byteCount += NodeId.BYTE_COUNT;
  }

  void addTask(ScanTask task) {
    nextTasks.add(task);
    byteCount += OVERHEAD_BYTES;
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
    byteCount += bytes;
  }

  /** Returns the bytes produced, plus an equivalent for the work that produced none. */
  long getByteCount() {
    return byteCount;
  }

  /** Returns the bytes that were passed to {@link #addEncoded}. */
  long getEncodedByteCount() {
    return encodedChanges.stream().mapToLong(ByteString::size).sum();
  }

  boolean isLarge() {
    return byteCount >= maxBytes / LARGE_BYTES_DIVISOR;
  }

  boolean isWorthOwnChunk() {
    return isWorthOwnChunk(byteCount);
  }

  boolean isWorthOwnChunk(long resultByteCount) {
    return resultByteCount >= maxBytes / OWN_CHUNK_BYTES_DIVISOR;
  }

  int getMaxBytes() {
    return maxBytes;
  }

  boolean isFull() {
    return byteCount >= maxBytes || changes.getNodesCount() >= maxNodeCount;
  }

  /** Returns pieces whose concatenation is a serialized {@link Changes}. */
  List<ByteString> serialize() {
    List<ByteString> pieces = new ArrayList<>(encodedChanges);
    if (changes.getNodesCount() + changes.getUpdatesCount() + changes.getRemovedCount() > 0) {
      pieces.add(changes.build().toByteString());
    }
    return pieces;
  }
}
