package io.nomadtree.cli.bulk;

import io.nomadtree.core.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The node that one input is imported into, and the identity of that import in the cluster. */
interface ImportTarget {
  NodeId getId();

  int getEpoch();

  /** Returns the bytes from which the transaction IDs derive. A run that resumes has the same. */
  byte[] getSeed();

  /** Returns the node that was at the path {@code names} before this run, or else a bad row. */
  NodeId resolveExistingNode(List<String> names);

  /**
   * Records that the planned input is being imported, unless an earlier run did. Throws if that run
   * had another input.
   *
   * @return the base of the first wave
   */
  long begin(Uploader uploader) throws InterruptedException;

  /** Returns null unless the input updates existing nodes. */
  default @Nullable Updater createUpdater(PlanStore store, Batcher batcher, Report report) {
    return null;
  }

  default String getAdviceAfterRefusal() {
    return "delete the target and import again";
  }
}
