package io.nomadtree.server.storage;

import static io.nomadtree.server.runtime.DurableFiles.deleteRecursively;
import static io.nomadtree.server.runtime.DurableFiles.syncDirectory;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.nomadtree.server.runtime.DurableFiles;
import io.nomadtree.server.runtime.MemoryShare;
import io.nomadtree.server.runtime.NativeLibraries;
import io.nomadtree.server.runtime.NodeMemory;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/**
 * Keeps each store as a RocksDB database, and each log as a {@link SegmentedLog}, in {@code
 * stores/NAME} under the data directory, and quarantined ones in {@code quarantine/NAME}. A lock
 * file excludes other processes.
 */
public final class FileStorageEngine implements StorageEngine, AutoCloseable {
  private static final long LOG_SEGMENT_BYTES = 32 << 20;
  private static final String QUARANTINE_DIRECTORY_NAME = "quarantine";

  private final Path storesDirectory;
  private final Path quarantineDirectory;
  private final Path trashDirectory;
  private final FileChannel lockFile;
  private final ReadProbe readProbe;
  private final RocksTuning tuning;
  private final NodeMemory memory;
  private final WriteBufferBudget bufferBudget;
  private final KeyFilter.Pool filterPool;
  private final Map<String, Runnable> closeActionsByName = new HashMap<>();
  private final Map<String, BufferedStore> storesByName = new ConcurrentHashMap<>();
  private boolean isClosed;

  /** Opens the engine outside a node. */
  public FileStorageEngine(
      Path dataDirectory, long memoryBudgetBytes, Predicate<byte[]> isFiltered) {
    this(dataDirectory, memoryBudgetBytes, isFiltered, NodeMemory.createUnlimited());
  }

  /**
   * Opens or creates {@code dataDirectory}.
   *
   * @param memoryBudgetBytes half is RocksDB's block cache. The other half, and at most their share
   *     of {@code memory}, is for the state stores' write buffers and key filters
   * @param isFiltered selects the keys whose absence a {@link KeyFilter} proves. It must be the
   *     same whenever the directory is opened
   */
  public FileStorageEngine(
      Path dataDirectory, long memoryBudgetBytes, Predicate<byte[]> isFiltered, NodeMemory memory) {
    // With that variable, RocksDB reuses one file.
    if (System.getenv("ROCKSDB_SHAREDLIB_DIR") == null) {
      NativeLibraries.loadLibrary("RocksDB", NativeLibraryLoader.getInstance()::loadLibrary);
    }
    RocksDB.loadLibrary();
    storesDirectory = dataDirectory.resolve("stores");
    quarantineDirectory = dataDirectory.resolve(QUARANTINE_DIRECTORY_NAME);
    trashDirectory = dataDirectory.resolve("trash");
    try {
      DurableFiles.createPrivateDirectory(storesDirectory);
      lockFile = FileChannel.open(dataDirectory.resolve("stores.lock"), CREATE, WRITE);
      if (lockFile.tryLock() == null) {
        lockFile.close();
        throw new StorageException("Another process uses dataDirectory=" + dataDirectory, null);
      }
      deleteRecursively(trashDirectory);
      syncDirectory(dataDirectory);
      syncDirectory(dataDirectory.toAbsolutePath().resolve(".."));
    } catch (IOException e) {
      throw new StorageException("Cannot open dataDirectory=" + dataDirectory + ": " + e, e);
    }
    this.memory = memory;
    readProbe = new ReadProbe(dataDirectory);
    tuning = new RocksTuning(memoryBudgetBytes / 2);
    long heapBytes = memory.reserveShare(MemoryShare.WRITE_BUFFERS, memoryBudgetBytes / 2);
    bufferBudget = new WriteBufferBudget(heapBytes - heapBytes / 8);
    filterPool =
        new KeyFilter.Pool(
            isFiltered,
            heapBytes / 8,
            Executors.newSingleThreadExecutor(
                Thread.ofPlatform().daemon().name("key-filter").factory()));
  }

  @Override
  public synchronized KeyValueStore openStore(String name) {
    BufferedStore store =
        new BufferedStore(new RocksStore(createDirectory(name), tuning), bufferBudget, filterPool);
    storesByName.put(name, store);
    closeActionsByName.put(name, store::close);
    return store;
  }

  @Override
  public synchronized LogStore openLog(String name) {
    LogStore log =
        new SegmentedLog(
            createDirectory(name),
            LOG_SEGMENT_BYTES,
            Thread.ofPlatform().daemon().name("log-fill")::start,
            memory);
    closeActionsByName.put(name, log::close);
    return log;
  }

  @Override
  public List<String> listStores() {
    try (Stream<Path> directories = Files.list(storesDirectory)) {
      return directories.map(directory -> directory.getFileName().toString()).sorted().toList();
    } catch (IOException e) {
      throw new StorageException("Cannot list " + storesDirectory + ": " + e, e);
    }
  }

  @Override
  public void copyStore(String sourceName, String targetName) {
    try {
      // An incomplete copy is deleted at the next start.
      DurableFiles.createPrivateDirectory(trashDirectory);
      Path copy = trashDirectory.resolve(targetName);
      Objects.requireNonNull(storesByName.get(sourceName), "the source is not open")
          .createCheckpoint(copy);
      Files.move(copy, storesDirectory.resolve(targetName));
      syncDirectory(storesDirectory);
    } catch (IOException e) {
      throw new StorageException(
          "Cannot copy " + storesDirectory.resolve(sourceName) + ": " + e, e);
    }
  }

  @Override
  public int getReadLatencyMillis() {
    return readProbe.getLatencyMillis();
  }

  /** Returns the blocks that all stores have read from their files. */
  public synchronized long countBlockReads() {
    return isClosed ? 0 : tuning.countBlockReads();
  }

  @Override
  public void deleteStore(String name) {
    try {
      deleteRecursively(moveStore(name, trashDirectory));
    } catch (IOException e) {
      throw new StorageException("Cannot delete " + storesDirectory.resolve(name) + ": " + e, e);
    }
  }

  @Override
  public void quarantineStore(String name) {
    try {
      moveStore(name, quarantineDirectory);
    } catch (IOException e) {
      throw new StorageException("Cannot move " + storesDirectory.resolve(name) + ": " + e, e);
    }
  }

  @Override
  public List<String> listQuarantinedFiles() {
    List<String> paths = new ArrayList<>();
    for (File store : listFiles(quarantineDirectory.toFile())) {
      paths.add(store.toString());
    }
    for (File store : listFiles(storesDirectory.toFile())) {
      for (File file : listFiles(store)) {
        if (file.getName().endsWith(SegmentedLog.DAMAGED_SUFFIX)) {
          paths.add(file.toString());
        }
      }
    }
    return paths;
  }

  private static File[] listFiles(File directory) {
    return Objects.requireNonNullElse(directory.listFiles(), new File[0]);
  }

  public static int countQuarantinedStores(Path dataDirectory) {
    String[] names = dataDirectory.resolve(QUARANTINE_DIRECTORY_NAME).toFile().list();
    return names == null ? 0 : names.length;
  }

  /** Closes all stores, which makes their writes durable. */
  @Override
  public synchronized void close() {
    isClosed = true;
    closeActionsByName.values().forEach(Runnable::run);
    bufferBudget.close();
    filterPool.close();
    tuning.close();
    try {
      lockFile.close();
      readProbe.close();
    } catch (IOException e) {
      throw new StorageException("Cannot unlock " + storesDirectory + ": " + e, e);
    }
  }

  private Path createDirectory(String name) {
    Path directory = storesDirectory.resolve(name);
    if (isClosed) {
      throw new StorageException("Cannot open " + directory + ": the engine is closed", null);
    }
    try {
      Files.createDirectories(directory);
      syncDirectory(storesDirectory);
      return directory;
    } catch (IOException e) {
      throw new StorageException("Cannot create " + directory + ": " + e, e);
    }
  }

  private synchronized Path moveStore(String name, Path parentDirectory) throws IOException {
    DurableFiles.createPrivateDirectory(parentDirectory);
    Path target = parentDirectory.resolve(name);
    deleteRecursively(target);
    Files.move(storesDirectory.resolve(name), target);
    syncDirectory(storesDirectory);
    closeActionsByName.remove(name);
    storesByName.remove(name);
    return target;
  }
}
