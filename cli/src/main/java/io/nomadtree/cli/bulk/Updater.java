package io.nomadtree.cli.bulk;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Delete;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans the operations that bring existing nodes in line with the input. Not thread-safe. */
final class Updater {
  /**
   * What an update does besides inserting. {@code keptCount} nodes are missing from the input, and
   * stay.
   */
  record Counts(long changedFieldCount, long deletedCount, long keptCount) {
    static final Counts NONE = new Counts(0, 0, 0);
  }

  private final SnapshotIndex snapshot;
  private final Batcher batcher;
  private final Report report;
  private final boolean deletesMissing;
  private long changedFieldCount;
  private long deletedCount;
  private long keptCount;

  Updater(SnapshotIndex snapshot, Batcher batcher, Report report, boolean deletesMissing) {
    this.snapshot = snapshot;
    this.batcher = batcher;
    this.report = report;
    this.deletesMissing = deletesMissing;
  }

  Counts getCounts() {
    return new Counts(changedFieldCount, deletedCount, keptCount);
  }

  /** See {@link SnapshotIndex#matchChild}. */
  @Nullable PlannedNode matchChild(PlannedNode parent, String name, boolean isRow) {
    NodeId child = parent.isExisting() ? snapshot.matchChild(parent.id(), name, isRow) : null;
    return child == null
        ? null
        : PlannedNode.ofExisting(
            child, child.placementKey() == parent.id().placementKey() ? parent.depth() + 1 : 1);
  }

  /** Writes {@code field} to the first of {@code dependencies}, a matched node, if it differs. */
  void updateField(List<PlannedNode> dependencies, Field field) {
    NodeId node = dependencies.getFirst().id();
    Value current = snapshot.getValue(node, field.getName());
    if (Values.areEqual(current, field.getValue())) {
      return;
    }
    changedFieldCount++;
    Batcher.Batch batch = batcher.selectBatch(dependencies);
    Operation set = NodeContent.createSet(node, field);
    if (batch.isInFirstWave()) {
      batch.addOperation(set);
      return;
    }
    // The base of a later wave is above the snapshot, so the set alone could overwrite an unseen
    // edit.
    Expect.Builder expect =
        Expect.newBuilder().setNode(node.toBytes()).setField(field.getName()).setEquals(current);
    batch.addOperations(List.of(Operation.newBuilder().setExpect(expect).build(), set));
  }

  /** Deletes or counts the nodes that the input lacks. Call it after the last row. */
  void finish() {
    snapshot.forEachUnmatched(
        node -> {
          if (deletesMissing && isDeletable(node)) {
            deletedCount++;
            report.setLocation("the deletion of " + BadRowException.quote(node.getName()));
            batcher
                .selectBatch(List.of(PlannedNode.ofExisting(NodeId.of(node.getId()), 1)))
                .addOperation(
                    Operation.newBuilder()
                        .setDelete(Delete.newBuilder().setNode(node.getId()))
                        .build());
          } else {
            keptCount++;
          }
        });
  }

  /** Its children can be data that no file holds, such as the orders of a customer. */
  private boolean isDeletable(Node node) {
    NodeId id = NodeId.of(node.getId());
    boolean hasChildren = snapshot.hasChildren(id);
    if (hasChildren) {
      report.reportNote(
          "node " + id,
          BadRowException.quote(node.getName())
              + " is missing from the input, but stays because it has children");
    }
    return !hasChildren;
  }
}
