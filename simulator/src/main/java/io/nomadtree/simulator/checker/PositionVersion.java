package io.nomadtree.simulator.checker;

import org.jspecify.annotations.Nullable;

/** One write to the position of a node, in a list that starts with the newest. */
record PositionVersion(
    Write write, Kind kind, Position position, @Nullable PositionVersion previous) {
  enum Kind {
    /** An insert, an ensure (also of a live node), or the copy that a merge makes. */
    CREATE,
    MOVE,
    RENAME,
    END,
    /** The tombstone of a forwarded ensure. Its write is the one that ended the ensure's parent. */
    FORWARD
  }

  /** Returns whether the node was live directly before this write. */
  boolean wasLive() {
    return previous != null && previous.position.isLive();
  }

  /** Returns {@code other} with the parent or name that this version's operation wrote. */
  Position applyTo(Position other) {
    return switch (kind) {
      case CREATE -> position;
      case MOVE -> position.withName(other.name());
      case RENAME -> other.withName(position.name());
      case END, FORWARD -> other;
    };
  }

  boolean opensInterval() {
    return position.isLive() && !wasLive();
  }
}
