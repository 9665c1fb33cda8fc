package io.nomadtree.server.replication;

import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.storage.CorruptionException;
import io.nomadtree.server.storage.StorageEngine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates and finds one group's state stores. The methods block, and any thread can call them.
 *
 * <p>A snapshot is received into a new store, whose applied position is written last. That write
 * installs it atomically: after a crash, the store with the highest applied index is the state.
 */
final class StateStoreFactory {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateStoreFactory.class);

  private static final String NAME_PREFIX = "group-";

  private final StorageEngine engine;
  private final Environment environment;
  private final String namePrefix;

  StateStoreFactory(StorageEngine engine, Environment environment, int groupId) {
    this.engine = engine;
    this.environment = environment;
    namePrefix = NAME_PREFIX + groupId + "-";
  }

  static List<String> listStoreNames(StorageEngine engine) {
    return engine.listStores().stream().filter(name -> name.startsWith(NAME_PREFIX)).toList();
  }

  /** Returns the groups that have a store. */
  static Set<Integer> listGroupIds(StorageEngine engine) {
    return listStoreNames(engine).stream()
        .map(name -> Integer.valueOf(name.substring(NAME_PREFIX.length(), name.lastIndexOf('-'))))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  StateStore createStore() {
    return new StateStore(engine, createName());
  }

  /** Gives this group a durable copy of another group's store. */
  void copyStore(StateStore source) {
    source.copyTo(createName());
  }

  private String createName() {
    return namePrefix + HexFormat.of().toHexDigits(environment.nextRandomLong());
  }

  /** Opens the most advanced intact store, or a new one, and removes the others. */
  StateStore openLatestStore() {
    List<StateStore> stores = new ArrayList<>();
    for (String name : engine.listStores()) {
      if (name.startsWith(namePrefix)) {
        try {
          stores.add(new StateStore(engine, name));
        } catch (CorruptionException e) {
          LOGGER.error("Quarantining the store {}: {}", name, e.getMessage());
          engine.quarantineStore(name);
        }
      }
    }
    stores.sort(Comparator.comparingLong(StateStore::getAppliedIndex));
    // A store without an applied position can hold a part of a snapshot.
    boolean hasState = !stores.isEmpty() && stores.getLast().getAppliedIndex() > 0;
    StateStore latest = hasState ? stores.removeLast() : createStore();
    stores.forEach(StateStore::delete);
    return latest;
  }
}
