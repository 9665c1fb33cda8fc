package io.nomadtree.server.objectstore;

import java.util.regex.Pattern;

/** The rules for the names in an {@link ObjectStore}. */
public final class ObjectNames {
  private static final String SEGMENT = "[A-Za-z0-9_-][A-Za-z0-9._-]*";
  private static final Pattern DIRECTORY = Pattern.compile("(" + SEGMENT + "/)*");
  private static final Pattern NAME = Pattern.compile(DIRECTORY + SEGMENT);

  private ObjectNames() {}

  /** Returns {@code name}, or throws if no object can have it. */
  public static String checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("name=" + name + " is not the name of an object");
    }
    return name;
  }

  /** Returns {@code directory}, or throws if no directory can have that name. */
  public static String checkDirectory(String directory) {
    if (!DIRECTORY.matcher(directory).matches()) {
      throw new IllegalArgumentException(
          "directory=" + directory + " is not the name of a directory");
    }
    return directory;
  }

  /** Returns whether an entry of a listing has a name that this program can have written. */
  static boolean isEntry(String entry) {
    return NAME.matcher(entry).matches() || DIRECTORY.matcher(entry).matches();
  }
}
