package io.nomadtree.server.office;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.inspection.NodePath;
import io.nomadtree.server.json.HexWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A path, with what its children need in order to extend it in constant time. Not thread-safe. */
final class Location {
  /** A longer text is not kept, because those of a deep chain would take quadratic space. */
  private static final int MAX_KEPT_LENGTH = 512;

  private static final int UNNAMED_LENGTH = HexWriter.NODE_DIGIT_COUNT + "()".length();

  private final @Nullable Location parent;
  private final NodePath path;
  private final int depth;
  private final long length;
  private final boolean isVisible;
  private byte @Nullable [] text;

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

  /** Writes the text of {@link NodePath#format}. */
  void write(JsonGenerator json) throws IOException {
    if (length > MAX_KEPT_LENGTH) {
      json.writeString(path.format());
    } else {
      byte[] escaped = getEscapedText();
      json.writeRawUTF8String(escaped, 0, escaped.length);
    }
  }

  private byte[] getEscapedText() {
    if (text == null) {
      text = parent == null ? escapeText(path.format()) : appendName(parent);
    }
    return text;
  }

  private byte[] appendName(Location parentLocation) {
    byte[] prefix = depth == 1 ? new byte[0] : parentLocation.getEscapedText();
    byte[] name = path.name().isEmpty() ? null : escapeText(path.name());
    int start = prefix.length + 1;
    byte[] result = Arrays.copyOf(prefix, start + (name == null ? UNNAMED_LENGTH : name.length));
    result[prefix.length] = '/';
    if (name == null) {
      result[start] = '(';
      HexWriter.putNode(path.node(), result, start + 1);
      result[result.length - 1] = ')';
    } else {
      System.arraycopy(name, 0, result, start, name.length);
    }
    return result;
  }

  private static byte[] escapeText(String text) {
    return JsonStringEncoder.getInstance().quoteAsUTF8(text);
  }
}
