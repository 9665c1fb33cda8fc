package io.nomadtree.core.rules;

import io.nomadtree.protocol.FieldRule;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a pattern that is left to match below some node.
 *
 * @param copy null for a path of the rule itself, or else the field whose source it matches
 */
record PathPattern(int ruleIndex, @Nullable FieldRule copy, List<String> names) {
  static final String ANY_NAME = "*";
  static final String ANY_DEPTH = "**";

  boolean matchesNode() {
    return names.isEmpty() || isRecursive();
  }

  boolean canMatchDescendant() {
    return !names.isEmpty();
  }

  /** Returns what is left below the child called {@code name}, or null if nothing can match. */
  @Nullable PathPattern descend(String name) {
    if (isRecursive()) {
      return this;
    }
    boolean isMatch =
        !names.isEmpty() && (names.get(0).equals(ANY_NAME) || names.get(0).equals(name));
    return isMatch ? new PathPattern(ruleIndex, copy, names.subList(1, names.size())) : null;
  }

  private boolean isRecursive() {
    return !names.isEmpty() && names.get(0).equals(ANY_DEPTH);
  }
}
