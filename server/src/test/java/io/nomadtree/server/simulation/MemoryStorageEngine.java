package io.nomadtree.server.simulation;

import io.nomadtree.server.storage.LogStore;
import io.nomadtree.server.storage.StorageEngine;
import io.nomadtree.server.storage.StorageException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** A disk of {@link MemoryStore}s, for one thread. */
public final class MemoryStorageEngine implements StorageEngine {
  private final Map<String, MemoryStore> storesByName = new TreeMap<>();
  private Runnable interruption;
  private int remainingStepCount;
  private int readLatencyMillis;

  @Override
  public MemoryStore openStore(String name) {
    MemoryStore store = storesByName.computeIfAbsent(name, _ -> new MemoryStore(this::countStep));
    store.open();
    return store;
  }

  @Override
  public LogStore openLog(String name) {
    return openStore(name);
  }

  @Override
  public int getReadLatencyMillis() {
    return readLatencyMillis;
  }

  /** Sets only what the disk reports. No read is delayed. */
  public void setReadLatencyMillis(int latencyMillis) {
    readLatencyMillis = latencyMillis;
  }

  /** Returns the stores whose files can have {@code text}. */
  public List<String> listStoresWithText(String text) {
    return storesByName.entrySet().stream()
        .filter(
            store ->
                store.getValue().listFileContents().stream()
                    .anyMatch(bytes -> SecretScanner.containsText(bytes, text)))
        .map(Map.Entry::getKey)
        .toList();
  }

  @Override
  public List<String> listQuarantinedFiles() {
    return List.of();
  }

  @Override
  public List<String> listStores() {
    return List.copyOf(storesByName.keySet());
  }

  @Override
  public void copyStore(String sourceName, String targetName) {
    MemoryStore source = storesByName.get(sourceName);
    source.flush();
    storesByName.put(targetName, source.copyFlushed(this::countStep));
    countStep();
  }

  @Override
  public void deleteStore(String name) {
    countStep();
    if (storesByName.remove(name).isOpen()) {
      throw new IllegalStateException("The store name=" + name + " is open");
    }
  }

  @Override
  public void quarantineStore(String name) {
    deleteStore(name);
  }

  /** Makes every later use of the stores whose name has {@code namePrefix} report corruption. */
  public void corruptStores(String namePrefix) {
    storesByName.forEach(
        (name, store) -> {
          if (name.startsWith(namePrefix)) {
            store.corrupt();
          }
        });
  }

  /** Returns how often the cursors of the present stores have moved. */
  public long countCursorSteps() {
    return storesByName.values().stream().mapToLong(MemoryStore::getCursorStepCount).sum();
  }

  /** Makes writes throw, as on a full disk, until the process ends. */
  public void failWrites() {
    interruptAfter(0, () -> {});
  }

  /** Returns a disk on which each store has lost a random suffix of its unflushed batches. */
  MemoryStorageEngine copyAfterCrash(Random random) {
    MemoryStorageEngine copy = new MemoryStorageEngine();
    storesByName.forEach(
        (name, store) ->
            copy.storesByName.put(name, store.copyAfterCrash(random, copy::countStep)));
    return copy;
  }

  /** After {@code stepCount} steps of writes and flushes, runs {@code action} and throws. */
  void interruptAfter(int stepCount, Runnable action) {
    remainingStepCount = stepCount;
    interruption = action;
  }

  private void countStep() {
    if (interruption != null && remainingStepCount-- <= 0) {
      interruption.run();
      throw new StorageException("A disk write was interrupted", null);
    }
  }
}
