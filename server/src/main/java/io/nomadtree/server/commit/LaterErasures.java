package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.redaction.RedactionLookup;
import java.util.function.Predicate;

/** The erasures that followed the first attempt of the transaction that is being evaluated. */
record LaterErasures(RedactionLookup redactions, ResolutionTracker resolutions) {
  /**
   * Returns whether {@code condition} accepts one that has a node in the partition of {@code node}.
   */
  boolean anyMatch(NodeId node, Predicate<Redaction> condition) {
    for (Redaction redaction : redactions.listRedactions(node.placementKey())) {
      if (condition.test(redaction) && resolutions.getOriginBase() < redaction.getThrough()) {
        return true;
      }
    }
    return false;
  }
}
