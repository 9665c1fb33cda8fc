package io.nomadtree.importer;

import com.fasterxml.jackson.databind.node.TextNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TreePaths;
import io.nomadtree.server.json.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One input row cannot be imported. The rows after it are still read. */
final class BadRowException extends RuntimeException {
  private static final long serialVersionUID = 1L;
  private static final int MAX_QUOTED_LENGTH = 80;

  BadRowException(String message) {
    super(message, null, false, false);
  }

  /** Returns the start of {@code text} as a JSON string, which has no line break. */
  static String quote(String text) {
    return Json.format(
        TextNode.valueOf(
            text.length() > MAX_QUOTED_LENGTH
                ? text.substring(0, MAX_QUOTED_LENGTH) + "..."
                : text));
  }

  /** Returns {@code node}, which a row selected by the path {@code names}, unless it is null. */
  static NodeId requireNode(@Nullable NodeId node, List<String> names) {
    if (node == null) {
      throw new BadRowException("the node " + quote(TreePaths.format(names)) + " does not exist");
    }
    return node;
  }
}
