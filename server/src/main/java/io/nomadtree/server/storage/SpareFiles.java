package io.nomadtree.server.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.nomadtree.server.runtime.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that a {@link SegmentedLog} overwrites next. Their blocks are allocated and written, so
 * a commit needs no sync of file system metadata, which halves its time. They are the files of
 * removed segments, or while the log still grows, files that are filled with zeros in the
 * background. Owned by the committing thread.
 */
final class SpareFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpareFiles.class);
  private static final String ZERO_FILE_NAME = "zeros";
  private static final int MAX_RECYCLED_COUNT = 4;

  /** With less free space, in files, a fill could take what the next commit or flush needs. */
  private static final int MIN_FREE_FACTOR = 8;

  private static final int WRITE_BYTES = 256 << 10;

  /** A fill is synced in parts, so that a commit never queues behind a long write. */
  private static final int SYNC_BYTES = 4 * WRITE_BYTES;

  private final Path directory;
  private final Path zeroFile;
  private final long fileBytes;
  private final Executor fillExecutor;
  private final Deque<Path> recycledFiles;

  /** Completes with whether {@code zeroFile} is ready. */
  private CompletableFuture<Boolean> fill = CompletableFuture.completedFuture(false);

  private volatile boolean isClosed;

  SpareFiles(Path directory, List<Path> recycledFiles, long fileBytes, Executor fillExecutor) {
    this.directory = directory;
    zeroFile = directory.resolve(ZERO_FILE_NAME);
    this.recycledFiles = new ArrayDeque<>(recycledFiles);
    this.fileBytes = fileBytes;
    this.fillExecutor = fillExecutor;
  }

  boolean isEmpty() {
    return recycledFiles.isEmpty() && !fill.getNow(false);
  }

  /** Starts filling a file, unless there is a spare one or one is being filled. */
  void replenish() {
    if (fill.isDone() && isEmpty()) {
      fill = CompletableFuture.supplyAsync(this::fillZeroFile, fillExecutor);
    }
  }

  /** Renames a spare file to {@code target}, if there is one. */
  void moveFileTo(Path target) throws IOException {
    if (!recycledFiles.isEmpty()) {
      Files.move(recycledFiles.remove(), target);
    } else if (fill.getNow(false)) {
      fill = CompletableFuture.completedFuture(false);
      Files.move(zeroFile, target);
    }
  }

  /** Keeps {@code file} as {@code sparePath}, or deletes it. */
  void recycleFile(Path file, Path sparePath) throws IOException {
    if (recycledFiles.size() < MAX_RECYCLED_COUNT && Files.size(file) >= fileBytes) {
      recycledFiles.add(Files.move(file, sparePath));
    } else {
      Files.delete(file);
    }
  }

  /** Deletes the files that still have the content of removed segments. */
  void deleteRecycledFiles() throws IOException {
    while (!recycledFiles.isEmpty()) {
      Files.delete(recycledFiles.remove());
    }
    DurableFiles.syncDirectory(directory);
  }

  /** Returns once no file is being filled. */
  void close() {
    isClosed = true;
    fill.join();
  }

  private boolean fillZeroFile() {
    if (directory.toFile().getUsableSpace() < MIN_FREE_FACTOR * fileBytes) {
      return false;
    }
    ByteBuffer zeros = ByteBuffer.allocate((int) Math.min(WRITE_BYTES, fileBytes));
    try (FileChannel channel = FileChannel.open(zeroFile, CREATE, WRITE)) {
      while (!isClosed && channel.position() < fileBytes) {
        channel.write(zeros.clear());
        if (channel.position() % SYNC_BYTES == 0) {
          channel.force(false);
        }
      }
      channel.force(false);
      return !isClosed;
    } catch (IOException e) {
      LOGGER.warn("Cannot fill {}, so the log appends to its files: {}", zeroFile, e.toString());
      var _ = zeroFile.toFile().delete();
      return false;
    }
  }
}
