package io.nomadtree.core.rules;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TreePaths;
import io.nomadtree.protocol.ErrorCode;
import java.util.List;

/**
 * Paths in which the name "*" matches any node, and a last "**" a node and its descendants. Rules,
 * indexes and the SQL mirror select nodes with them.
 */
public final class PathPatterns {
  private PathPatterns() {}

  /** Returns the names of {@code path}, or throws {@code MALFORMED}. */
  public static List<String> parse(String path) {
    List<String> names = TreePaths.parse(path);
    for (int i = 0; i < names.size(); i++) {
      String name = names.get(i);
      if (name.contains(PathPattern.ANY_NAME)
          && !name.equals(PathPattern.ANY_NAME)
          && !(name.equals(PathPattern.ANY_DEPTH) && i == names.size() - 1)) {
        throw new NomadtreeException(
            ErrorCode.MALFORMED,
            "path \"" + path + "\" can have * only as a whole name, and ** only as the last one");
      }
    }
    return names;
  }

  /** Returns whether {@code pattern} matches the node at {@code names}. */
  public static boolean matches(List<String> pattern, List<String> names) {
    PathPattern remainder = new PathPattern(0, null, pattern);
    for (int i = 0; remainder != null && i < names.size(); i++) {
      remainder = remainder.descend(names.get(i));
    }
    return remainder != null && remainder.matchesNode();
  }
}
