package io.nomadtree.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.StampedLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteOptions;

/**
 * The files of a {@link BufferedStore}: one RocksDB database that only ingests sorted files, so it
 * has no write-ahead log and an empty memtable. Thread-safe, with one ingestion at a time.
 *
 * <p>Native handles are never used after {@link #close}: calls on the database hold {@code
 * closeLock} in shared mode, and calls on a cursor hold that cursor's monitor.
 */
final class RocksStore {
  private static final String INGESTED_FILE_NAME = "buffer.tmp";

  /** No store uses the empty key. */
  private static final byte[] UNUSED_KEY = {};

  /** Written when corruption is found, because opening a database verifies few of its blocks. */
  private static final String CORRUPTION_FILE_NAME = "CORRUPT";

  /** A merge rewrites the whole store, so it waits until the newer runs are this part of it. */
  private static final int UNMERGED_PART_DIVISOR = 8;

  private static final long MIN_UNMERGED_BYTES = 4 << 20;

  private final Path directory;
  private final RocksDB database;
  private final RocksTuning tuning;
  private final ReadOptions totalOrderOptions;
  private final ReadOptions prefixOptions;
  private final StampedLock closeLock = new StampedLock();
  private final Set<RocksCursor> openCursors = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isClosing = new AtomicBoolean();
  private volatile boolean isClosed;

  /** Those of a running {@link #mergeRuns}. Guarded by this object. */
  private @Nullable CompactRangeOptions mergeOptions;

  private volatile @Nullable CorruptionException corruption;

  /** Any other error. Each later call throws, so that the replica's next tick stops the node. */
  private volatile @Nullable StorageException diskFailure;

  private interface NativeAction {
    void run() throws RocksDBException, IOException;
  }

  RocksStore(Path directory, RocksTuning tuning) {
    this.directory = directory;
    this.tuning = tuning;
    if (Files.exists(directory.resolve(CORRUPTION_FILE_NAME))) {
      throw new CorruptionException("The store " + directory + " is marked as corrupt", null);
    }
    try {
      database = RocksDB.open(tuning.getOptions(), directory.toString());
    } catch (RocksDBException e) {
      throw isManifestMissing(directory)
          ? new CorruptionException("The store " + directory + " has lost its manifest", e)
          : translate(directory, e);
    }
    totalOrderOptions = new ReadOptions().setTotalOrderSeek(true);
    prefixOptions = new ReadOptions().setPrefixSameAsStart(true);
  }

  byte @Nullable [] get(byte[] key) {
    long stamp = closeLock.readLock();
    try {
      checkUsable();
      return database.get(key);
    } catch (RocksDBException e) {
      throw recordFailure(e);
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  KeyValueStore.Cursor openCursor(boolean staysWithinPrefix) {
    ReadOptions options = staysWithinPrefix ? prefixOptions : totalOrderOptions;
    long stamp = closeLock.readLock();
    try {
      checkUsable();
      RocksCursor cursor = new RocksCursor(database.newIterator(options));
      openCursors.add(cursor);
      return cursor;
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  boolean isEmpty() {
    long[] fileCount = new long[1];
    runWhileOpen(() -> fileCount[0] = database.getColumnFamilyMetaData().fileCount());
    return fileCount[0] == 0;
  }

  /** Adds the records of a frozen buffer, atomically and durably, and returns their stored size. */
  long ingest(WriteBuffer buffer) {
    long[] fileBytes = new long[1];
    Path file = directory.resolve(INGESTED_FILE_NAME);
    runWhileOpen(
        () -> {
          // After a crash, it can be a second link to a file of the database.
          Files.deleteIfExists(file);
          SortedFileWriter.write(buffer, file, tuning.getFlushOptions());
          fileBytes[0] = Files.size(file);
          CompactionBackpressure.awaitCompaction(database, RocksTuning.MAX_SORTED_RUN_COUNT);
          try (var options = new IngestExternalFileOptions().setMoveFiles(true)) {
            database.ingestExternalFile(List.of(file.toString()), options);
          }
        });
    return fileBytes[0];
  }

  /** Deletes the range durably. A crash can leave a part of it, with older values. */
  void deleteRange(byte[] firstKey, byte[] endKey) {
    try (WriteOptions writeOptions = new WriteOptions();
        FlushOptions flushOptions = new FlushOptions()) {
      runWhileOpen(
          () -> {
            // Compaction would free the space only much later.
            database.deleteFilesInRanges(
                database.getDefaultColumnFamily(), List.of(firstKey, endKey), false);
            database.deleteRange(writeOptions.setDisableWAL(true), firstKey, endKey);
            database.flush(flushOptions.setWaitForFlush(true));
          });
    }
  }

  /** Merges all files into new ones, and returns the old ones, which open cursors can retain. */
  List<Path> compactFiles() {
    List<Path> oldFiles = new ArrayList<>();
    try (CompactRangeOptions options = new CompactRangeOptions()) {
      options
          .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce)
          .setExclusiveManualCompaction(false);
      runWhileOpen(
          () -> {
            try (Stream<Path> files = Files.list(directory)) {
              files.filter(file -> file.toString().endsWith(".sst")).forEach(oldFiles::add);
            }
            database.compactRange(database.getDefaultColumnFamily(), null, null, options);
          });
    }
    // The manifest still lists the old files, until the next change.
    deleteRange(UNUSED_KEY, new KeyBuilder(UNUSED_KEY).addByte(0).build());
    return oldFiles;
  }

  /** Returns whether {@link #mergeRuns} would gain enough, and the disk has room for it. */
  boolean isMergeDue(long unflushedBytes) {
    long[] runBytes = {unflushedBytes, 0};
    runWhileOpen(
        () -> {
          for (LevelMetaData level : database.getColumnFamilyMetaData().levels()) {
            runBytes[0] += level.size();
            runBytes[1] = level.level() > 0 && level.size() > 0 ? level.size() : runBytes[1];
          }
        });
    long totalBytes = runBytes[0];
    return totalBytes - runBytes[1]
            >= Math.max(MIN_UNMERGED_BYTES, totalBytes / UNMERGED_PART_DIVISOR)
        && directory.toFile().getUsableSpace() > 2 * totalBytes;
  }

  /** Merges all sorted runs into one, unless {@link #cancelMerge} or {@link #close} is called. */
  void mergeRuns() {
    try (CompactRangeOptions options = new CompactRangeOptions()) {
      options.setExclusiveManualCompaction(false).setCanceled(false);
      setMergeOptions(options);
      try {
        runWhileOpen(() -> compactUntilCanceled(options));
      } finally {
        setMergeOptions(null);
      }
    }
  }

  private void compactUntilCanceled(CompactRangeOptions options) throws RocksDBException {
    try {
      database.compactRange(database.getDefaultColumnFamily(), null, null, options);
    } catch (RocksDBException e) {
      if (!options.canceled() && !isClosing.get()) {
        throw e;
      }
    }
  }

  private synchronized void setMergeOptions(@Nullable CompactRangeOptions options) {
    mergeOptions = options;
  }

  synchronized void cancelMerge() {
    if (mergeOptions != null) {
      mergeOptions.setCanceled(true);
    }
  }

  long estimateBytes(byte[] firstKey, byte[] endKey) {
    long[] result = new long[1];
    try (Slice first = new Slice(firstKey);
        Slice end = new Slice(endKey)) {
      runWhileOpen(
          () ->
              result[0] =
                  database
                      .getApproximateSizes(
                          List.of(new Range(first, end)), SizeApproximationFlag.INCLUDE_FILES)[0]);
    }
    return result[0];
  }

  /** Creates a durable database of hard links in {@code target}. */
  void createCheckpoint(Path target) {
    runWhileOpen(
        () -> {
          try (Checkpoint checkpoint = Checkpoint.create(database)) {
            checkpoint.createCheckpoint(target.toString());
          }
        });
  }

  /** Waits for calls in progress on other threads. Later calls throw, also on open cursors. */
  void close() {
    if (!isClosing.getAndSet(true)) {
      // It ends a running compactFiles, which holds the lock.
      database.cancelAllBackgroundWork(/* wait= */ false);
    }
    long stamp = closeLock.writeLock();
    try {
      if (!isClosed) {
        isClosed = true;
        openCursors.forEach(RocksCursor::close);
        database.close();
        totalOrderOptions.close();
        prefixOptions.close();
      }
    } finally {
      closeLock.unlockWrite(stamp);
    }
  }

  private void runWhileOpen(NativeAction action) {
    long stamp = closeLock.readLock();
    try {
      checkUsable();
      action.run();
    } catch (RocksDBException e) {
      throw recordFailure(e);
    } catch (IOException e) {
      throw new StorageException("The store " + directory + " failed: " + e, e);
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  boolean isUsable() {
    return !isClosed && corruption == null && diskFailure == null;
  }

  void checkUsable() {
    if (isClosed) {
      throw new StorageException("The store " + directory + " is closed", null);
    }
    if (corruption != null) {
      throw new CorruptionException("The store " + directory + " is corrupt", corruption);
    }
    if (diskFailure != null) {
      throw new StorageException("The store " + directory + " has had a disk error", diskFailure);
    }
  }

  private StorageException recordFailure(RocksDBException cause) {
    StorageException failure = translate(directory, cause);
    if (failure instanceof CorruptionException corruptionFailure) {
      corruption = corruptionFailure;
      try {
        Files.writeString(directory.resolve(CORRUPTION_FILE_NAME), cause + "\n");
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    } else {
      diskFailure = failure;
    }
    return failure;
  }

  /** RocksDB reports this as an I/O error, like a failure that a restart can cure. */
  private static boolean isManifestMissing(Path directory) {
    try {
      String name = Files.readString(directory.resolve("CURRENT")).strip();
      return Files.notExists(directory.resolve(name));
    } catch (IOException | InvalidPathException _) {
      return false;
    }
  }

  private static StorageException translate(Path directory, RocksDBException cause) {
    Status status = cause.getStatus();
    return status != null && status.getCode() == Status.Code.Corruption
        ? new CorruptionException(
            "The store " + directory + " is corrupt: " + cause.getMessage(), cause)
        : new StorageException("The store " + directory + " failed: " + cause.getMessage(), cause);
  }

  private final class RocksCursor implements KeyValueStore.Cursor {
    private final RocksIterator iterator;
    private byte @Nullable [] key;

    RocksCursor(RocksIterator iterator) {
      this.iterator = iterator;
    }

    @Override
    public synchronized void seek(byte[] target) {
      checkOpen();
      iterator.seek(target);
      loadKey();
    }

    @Override
    public synchronized void next() {
      checkPositioned();
      iterator.next();
      loadKey();
    }

    @Override
    public byte @Nullable [] getKey() {
      return key;
    }

    @Override
    public synchronized byte[] getValue() {
      checkPositioned();
      return iterator.value();
    }

    @Override
    public synchronized void close() {
      iterator.close();
      openCursors.remove(this);
    }

    private void loadKey() {
      key = iterator.isValid() ? iterator.key() : null;
      if (key == null) {
        try {
          // An iterator also becomes invalid on an error, which must not look like the end.
          iterator.status();
        } catch (RocksDBException e) {
          throw recordFailure(e);
        }
      }
    }

    private void checkOpen() {
      checkUsable();
      if (!iterator.isOwningHandle()) {
        throw new StorageException("The cursor on " + directory + " is closed", null);
      }
    }

    private void checkPositioned() {
      checkOpen();
      if (key == null) {
        throw new IllegalStateException("The cursor on " + directory + " has no position");
      }
    }
  }
}
