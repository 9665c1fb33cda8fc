package io.nomadtree.cli.backup;

import io.nomadtree.core.Timestamps;
import io.nomadtree.server.backup.BackupClient;
import io.nomadtree.server.backup.BackupWriter;
import io.nomadtree.server.proto.BackupSection;
import io.nomadtree.server.runtime.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** The directory that the pages of a {@link BackupWriter} go to. Each stream has its own files. */
final class BackupDirectory implements AutoCloseable {
  /** A restore reads files in parallel, so a large shard gets several. */
  private static final long MAX_FILE_BYTES = 128 << 20;

  private record StreamKey(BackupSection section, long firstKey) {}

  private final Path directory;
  private final Map<StreamKey, PageFile.Writer> openFiles = new ConcurrentHashMap<>();
  private final Map<String, PageFile> filesByName = new ConcurrentSkipListMap<>();
  private final AtomicInteger fileCount = new AtomicInteger();

  /** Throws unless {@code directory} is new or empty. */
  BackupDirectory(Path directory) throws IOException {
    this.directory = directory;
    DurableFiles.createPrivateDirectory(directory);
    try (Stream<Path> entries = Files.list(directory)) {
      if (entries.findAny().isPresent()) {
        throw new IOException(
            "directory " + directory + " is not empty; each backup needs its own");
      }
    }
  }

  void appendPage(BackupSection section, BackupClient.Reply reply) {
    StreamKey key = new StreamKey(section, reply.range().firstKey());
    try {
      PageFile.Writer file = openFiles.get(key);
      if (file == null) {
        file = new PageFile.Writer(directory, createFileName(section));
        openFiles.put(key, file);
      }
      if (file.appendPage(reply.response().getPage()) >= MAX_FILE_BYTES
          || reply.response().getNextPosition().isEmpty()) {
        PageFile finished = file.finishFile();
        filesByName.put(finished.name(), finished);
        openFiles.remove(key);
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Completes the backup, durably. {@code time} is the date of the snapshot. */
  Manifest writeManifest(BackupWriter.Snapshot snapshot, Instant time) throws IOException {
    Manifest manifest =
        new Manifest(
            Manifest.FORMAT_VERSION,
            Timestamps.format(snapshot.timestamp()),
            time.toString(),
            Timestamps.format(snapshot.horizon()),
            snapshot.epochs().getCurrent(),
            snapshot.epochs().getState().getOriginsList().stream()
                .map(Manifest.Origin::of)
                .toList(),
            List.copyOf(filesByName.values()));
    manifest.write(directory);
    return manifest;
  }

  @Override
  public void close() throws IOException {
    for (PageFile.Writer file : openFiles.values()) {
      file.close();
    }
  }

  private String createFileName(BackupSection section) {
    return String.format(
        Locale.ROOT,
        "%05d-%s.pages",
        fileCount.incrementAndGet(),
        section.name().toLowerCase(Locale.ROOT));
  }
}
