package io.nomadtree.client.query;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Value;
import java.util.List;

/** A query's result, which a {@link MatchTree} changes by one block of matches at a time. */
interface Accumulator {
  /** A node, and its row of the {@link Selection}. */
  record Match(NodeId id, List<Value> row) {}

  /**
   * Adds {@code matches}, and returns the action that removes them in a later update. A node can be
   * added to its new block before its former block is removed.
   */
  Runnable addMatches(List<Match> matches);

  /** Ends an update. */
  void finishUpdate();
}
