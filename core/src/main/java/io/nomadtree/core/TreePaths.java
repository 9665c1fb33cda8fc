package io.nomadtree.core;

import io.nomadtree.protocol.ErrorCode;
import java.util.List;

/** Absolute paths: "/" or "/name/name". A name contains no slash. */
public final class TreePaths {
  private TreePaths() {}

  /** Returns the names from the root down. One trailing slash is ignored. */
  public static List<String> parse(String path) {
    if (!path.startsWith("/") || path.contains("//")) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED, "path \"" + path + "\" must start with / and have no empty name");
    }
    int nameCount = 0;
    for (int i = 0; i < path.length() - 1; i++) {
      nameCount += path.charAt(i) == '/' ? 1 : 0;
    }
    if (nameCount > Limits.MAX_DEPTH) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "path has " + nameCount + " names; the limit is " + Limits.MAX_DEPTH);
    }
    String[] names = new String[nameCount];
    for (int i = 0, start = 1; i < nameCount; i++) {
      int slash = path.indexOf('/', start);
      names[i] = NodeNames.parseName(path.substring(start, slash < 0 ? path.length() : slash));
      start = slash + 1;
    }
    return List.of(names);
  }

  /** Returns {@code path} without a trailing slash, or throws as {@link #parse} does. */
  public static String normalize(String path) {
    List<String> names = parse(path);
    return path.endsWith("/") ? format(names) : path;
  }

  public static String format(List<String> names) {
    return "/" + String.join("/", names);
  }

  /** Returns whether {@code path} equals {@code prefix} or lies below it. */
  public static boolean startsWith(List<String> path, List<String> prefix) {
    return path.size() >= prefix.size() && path.subList(0, prefix.size()).equals(prefix);
  }
}
