package io.nomadtree.server.topology;

import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.server.storage.CorruptionException;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.StorageEngine;
import io.nomadtree.server.storage.WriteBatch;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's durable copy of the cluster map. Its methods block, and are for one thread at a time.
 */
final class MapStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(MapStore.class);
  private static final String STORE_NAME = "cluster-map";
  private static final byte[] MAP_KEY = {1};
  private static final byte[] REMOVAL_NOTICE_KEY = {2};

  private final KeyValueStore store;
  private ClusterMap map;
  private final boolean hasRemovalNotice;

  private MapStore(KeyValueStore store, ClusterMap foundingMap) {
    this.store = store;
    try {
      map =
          Objects.requireNonNullElse(
              Messages.load(ClusterMap.parser(), store, MAP_KEY), foundingMap);
      hasRemovalNotice = store.get(REMOVAL_NOTICE_KEY) != null;
    } catch (CorruptionException e) {
      store.close();
      throw e;
    }
  }

  /**
   * Without an intact copy, the map is {@code foundingMap} until another node sends a later one.
   */
  static MapStore open(StorageEngine engine, ClusterMap foundingMap) {
    try {
      return new MapStore(engine.openStore(STORE_NAME), foundingMap);
    } catch (CorruptionException e) {
      LOGGER.error("Quarantining the copy of the cluster map: {}", e.getMessage());
      engine.quarantineStore(STORE_NAME);
      return new MapStore(engine.openStore(STORE_NAME), foundingMap);
    }
  }

  ClusterMap getMap() {
    return map;
  }

  void save(ClusterMap latest) {
    WriteBatch batch = new WriteBatch();
    batch.put(MAP_KEY, latest.toByteArray());
    store.write(batch);
    store.flush();
    map = latest;
  }

  /** Returns whether a release before 0.4.0 has stopped a second cluster on this removed node. */
  boolean hasRemovalNotice() {
    return hasRemovalNotice;
  }
}
