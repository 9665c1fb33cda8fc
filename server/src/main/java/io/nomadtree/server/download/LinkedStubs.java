package io.nomadtree.server.download;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.protocol.Node;
import io.nomadtree.server.tree.ChangeLog;
import io.nomadtree.server.tree.Edge;
import io.nomadtree.server.tree.EncodedWrite;
import io.nomadtree.server.tree.TreeReader;

/**
 * Sends an excluded child in another partition from the record of its edge, so that a download does
 * not need the child's shard.
 */
record LinkedStubs(TreeReader reader, long to, StepOutput output) {
  /** A larger commit is read only up to the part that passes this size. */
  private static final int MAX_RECORD_BYTES = 32 << 10;

  /**
   * Adds {@code child}, which the device lacks, or the task that will. It has {@code name} below
   * {@code parent} at the watermark.
   */
  void addChild(NodeId parent, String name, NodeId child, Scope scope) {
    long validFrom = scope.equals(Scope.STUB) ? findValidFrom(parent, name, child) : 0;
    if (validFrom == 0) {
      output.addTask(ScanTask.createFullWalk(child, scope));
      return;
    }
    output.addNode(
        Node.newBuilder()
            .setId(child.toBytes())
            .setParent(parent.toBytes())
            .setName(name)
            .setValidFrom(validFrom)
            .build());
  }

  /** Returns 0 if the record of the edge does not tell. */
  private long findValidFrom(NodeId parent, String name, NodeId child) {
    for (Edge edge : reader.getEdges().find(parent, name, to, to)) {
      ChangeLog.Position start = new ChangeLog.Position(edge.timestamp(), 0);
      ChangeLog.Page page =
          reader
              .getChangeLog()
              .read(parent.placementKey(), start, edge.timestamp(), MAX_RECORD_BYTES, _ -> false);
      output.addWork(page.byteCount());
      for (EncodedWrite write : page.writes()) {
        long validFrom = write.findValidFrom(child);
        if (validFrom != 0) {
          return validFrom;
        }
      }
    }
    return 0;
  }
}
