package io.nomadtree.importer;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.ReadResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The node that one input is imported into, and the identity of that import in the cluster. */
interface ImportTarget {
  NodeId getId();

  /** Returns this run's first read of the node, whose timestamp covers the earlier runs. */
  ReadResponse getSnapshot();

  /**
   * Returns the bytes from which the transaction IDs derive. A run that resumes has the same.
   *
   * <p>It is called once, with the {@code wave} and the {@code homeShardKey} of batch 0.
   */
  byte[] selectSeed(int wave, long homeShardKey);

  /** Throws if the complete plan must not be uploaded. It writes nothing. */
  default void checkPlan() {}

  /** Returns the node that was at the path {@code names} before this run, or else a bad row. */
  NodeId resolveExistingNode(List<String> names);

  /**
   * Returns the node that was at a path before this run and that an {@code ensure} would collide
   * with, or null.
   *
   * @param start the path from which {@code names} continue, or empty for the target
   */
  default @Nullable NodeId findInsertedNode(List<String> start, List<String> names) {
    return null;
  }

  /**
   * Records that the planned input is being imported, unless an earlier run did. Throws if that run
   * had another input.
   *
   * @return the base of the first wave
   */
  long begin(Uploader uploader) throws InterruptedException;

  /** Returns whether batch 0 must have its verdict before another batch is uploaded. */
  default boolean needsFirstVerdict() {
    return false;
  }

  /** Receives each node that the plan creates. */
  default void recordDraft(PlannedNode parent, String name, List<Field> fields) {}

  /**
   * Receives each reference by key from a node that the plan creates.
   *
   * @param targetIndex 0 if the target exists
   */
  default void recordLink(long sourceIndex, Field field, long targetIndex) {}

  /** Returns the operations with which each planned transaction ends. */
  default List<Operation> listGuards() {
    return List.of();
  }

  /** Returns null unless the input updates existing nodes. */
  default @Nullable Updater createUpdater(PlanStore store, Batcher batcher, Report report) {
    return null;
  }

  default String getAdviceAfterBadRows() {
    return "correct the input, or pass --skip-bad-rows";
  }

  default String getAdviceAfterRefusal() {
    return "remove the cause, and run the same command to resume";
  }
}
