package io.nomadtree.server.storage;

import java.util.List;

/** The named stores on one node's disk. All methods are thread-safe and can block. */
public interface StorageEngine {
  /**
   * Opens a store, and creates it if it does not exist. All that it holds is durable.
   *
   * @throws CorruptionException if its files are damaged
   */
  KeyValueStore openStore(String name);

  /** As {@link #openStore}. Logs and stores share their names and the methods below. */
  LogStore openLog(String name);

  /** Returns the names of the existing stores, sorted. */
  List<String> listStores();

  /**
   * Creates a durable store, atomically, with all that has been written to an open one. The two
   * share their immutable files.
   */
  void copyStore(String sourceName, String targetName);

  /** Returns how long the disk has recently taken for an uncached read, or 0. It does not block. */
  int getReadLatencyMillis();

  /** Deletes a store that is not open, atomically. */
  void deleteStore(String name);

  /** Like {@link #deleteStore}, but keeps the files for an operator to inspect. */
  void quarantineStore(String name);

  /** Returns the paths of the damaged files that are kept for an operator to inspect. */
  List<String> listQuarantinedFiles();
}
