package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.inspection.NodePath;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A path, with what its children need in order to extend it in constant time. Not thread-safe. */
final class Location {
  /** A longer text is not kept, because those of a deep chain would take quadratic space. */
  private static final int MAX_KEPT_LENGTH = 512;

  private static final int UNNAMED_LENGTH = 2 * NodeId.BYTE_COUNT + "()".length();

  private final @Nullable Location parent;
  private final NodePath path;
  private final int depth;
  private final long length;
  private final boolean isVisible;
  private @Nullable String text;

  private Location(
      @Nullable Location parent, NodePath path, int depth, long length, boolean isVisible) {
    this.parent = parent;
    this.path = path;
    this.depth = depth;
    this.length = length;
    this.isVisible = isVisible;
  }

  static Location ofRoot(List<String> subtree) {
    return new Location(null, NodePath.ROOT, 0, 0, subtree.isEmpty());
  }

  /** It is visible if it lies within {@code subtree}. */
  static Location of(NodePath path, List<String> subtree) {
    int depth = path.getNames().size();
    return new Location(
        null, path, depth, depth == 0 ? 0 : path.format().length(), path.isWithin(subtree));
  }

  Location createChild(NodeId node, String name, List<String> subtree) {
    NodePath child = new NodePath(path, node, name);
    return new Location(
        this,
        child,
        depth + 1,
        length + 1 + (name.isEmpty() ? UNNAMED_LENGTH : name.length()),
        depth < subtree.size() ? child.isWithin(subtree) : isVisible);
  }

  NodePath getPath() {
    return path;
  }

  long getLength() {
    return length;
  }

  boolean isVisible() {
    return isVisible;
  }

  /** As {@link NodePath#format}. */
  String format() {
    if (parent == null || length > MAX_KEPT_LENGTH) {
      return path.format();
    }
    if (text == null) {
      text = (depth == 1 ? "" : parent.format()) + "/" + path.formatName();
    }
    return text;
  }
}
