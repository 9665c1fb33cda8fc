package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import java.util.function.Consumer;

/**
 * Collects the pages of one snapshot read, and records the read at its last page. Of a large read
 * it keeps only the digest and the node count. Not thread-safe.
 */
public final class ReadRecorder {
  static final int MAX_RECORDED_NODE_COUNT = 10_000;

  private final ReadEvent.Builder read;
  private final int maxNodeCount;
  private final Consumer<ReadEvent> sink;

  ReadRecorder(
      ReadRequest request, int maxNodeCount, long startTimeNanos, Consumer<ReadEvent> sink) {
    this.maxNodeCount = maxNodeCount;
    this.read = ReadEvent.newBuilder().setRequest(request).setStartTimeNanos(startTimeNanos);
    this.sink = sink;
  }

  /** Adds the next page. Add each page once. */
  public void addPage(ReadResponse page) {
    read.setTimestamp(page.getTimestamp())
        .setEpoch(page.getEpoch())
        .setDigest(read.getDigest() + ReplicaDigest.hashNodes(page.getNodesList()))
        .setNodeCount(read.getNodeCount() + page.getNodesCount());
    if (read.getNodeCount() <= maxNodeCount) {
      read.addAllNodes(page.getNodesList());
    } else {
      read.clearNodes();
    }
    if (page.getNextPageToken().isEmpty()) {
      sink.accept(read.build());
    }
  }
}
