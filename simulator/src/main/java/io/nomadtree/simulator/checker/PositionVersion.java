package io.nomadtree.simulator.checker;

import org.jspecify.annotations.Nullable;

/**
 * One write to the position of a node, in a list that starts with the newest.
 *
 * @param intended the position that the write stands for in its author's view
 * @param actual the position after the write. It differs from {@code intended} if the write changed
 *     nothing: an ensure of a live node, or a delete of a node that had ended or left the subtree
 */
record PositionVersion(
    Write write,
    Kind kind,
    Position intended,
    Position actual,
    @Nullable PositionVersion previous) {
  enum Kind {
    CREATE,
    MOVE,
    RENAME,
    END
  }

  /** Returns {@code position}, which is null before the node's creation, after this write. */
  @Nullable Position applyTo(@Nullable Position position) {
    if (position == null) {
      // A node that was created after the base is known by its parent alone once its author moves
      // it.
      return switch (kind) {
        case CREATE -> intended;
        case MOVE -> intended.withName("/");
        case RENAME, END -> null;
      };
    }
    return switch (kind) {
      case CREATE -> intended;
      case MOVE -> position.withParent(intended.parent());
      case RENAME -> position.withName(intended.name());
      case END -> position.isLive() ? position.withEnding(intended.ending()) : position;
    };
  }

  /** Returns whether the write made the node a live child of {@code parent}, or ended that. */
  boolean changesChildrenOf(ModelNode parent) {
    return actual.isLiveChildOf(parent)
        != (previous != null && previous.actual.isLiveChildOf(parent));
  }

  /** Returns whether the write exists in its author's view alone. */
  boolean isNoOp() {
    return !actual.equals(intended);
  }
}
