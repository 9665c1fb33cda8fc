package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.Value;

/**
 * One write to a fact, also if it changed nothing. Existence and edges are booleans, and a parent
 * is a live reference.
 */
record Version(Write write, Value before, Value after) {
  boolean isChange() {
    return !ModelValues.areEqual(before, after);
  }
}
