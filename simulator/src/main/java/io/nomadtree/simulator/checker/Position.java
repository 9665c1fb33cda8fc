package io.nomadtree.simulator.checker;

import org.jspecify.annotations.Nullable;

/**
 * The existence, parent and name of a node. An ended node keeps its last parent and name.
 *
 * @param parent null for the root
 * @param ending null while the node is live
 */
record Position(@Nullable ModelNode parent, String name, long validFrom, @Nullable Ending ending) {
  /**
   * The delete or merge that ended a node.
   *
   * @param top the node whose own tombstone this is: the node itself or an ancestor
   * @param into null for a delete
   */
  record Ending(Write write, ModelNode top, @Nullable ModelNode into) {}

  boolean isLive() {
    return ending == null;
  }

  boolean isLiveChildOf(ModelNode node) {
    return isLive() && node.equals(parent);
  }

  boolean holdsName(ModelNode parentNode, String childName) {
    return isLiveChildOf(parentNode) && name.equals(childName);
  }

  Position withParent(@Nullable ModelNode newParent) {
    return new Position(newParent, name, validFrom, ending);
  }

  Position withName(String newName) {
    return new Position(parent, newName, validFrom, ending);
  }

  Position withEnding(@Nullable Ending newEnding) {
    return new Position(parent, name, validFrom, newEnding);
  }
}
