package io.nomadtree.cli.backup;

import com.google.protobuf.ByteString;
import io.nomadtree.server.backup.BackupClient;
import io.nomadtree.server.backup.BackupWriter;
import io.nomadtree.server.proto.BackupSection;
import io.nomadtree.server.runtime.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The directory that the pages of a {@link BackupWriter} go to. Each stream has its own files. */
final class BackupDirectory implements AutoCloseable {
  /** A restore reads files in parallel, so a large shard gets several. */
  private static final long MAX_FILE_BYTES = 128 << 20;

  private record StreamKey(BackupSection section, long firstKey) {}

  /** Pages that go to one file after the other. For one thread at a time. */
  final class PageStream {
    private final String kind;
    private PageFile.@Nullable Writer file;

    private PageStream(String kind) {
      this.kind = kind;
    }

    void appendPage(ByteString compressedPage) throws IOException {
      if (file == null) {
        file =
            createFile(
                String.format(Locale.ROOT, "%05d-%s.pages", fileCount.incrementAndGet(), kind));
        openFiles.add(file);
      }
      if (file.appendPage(compressedPage) >= MAX_FILE_BYTES) {
        finishFile();
      }
    }

    /** Call it after the last page. */
    void finishFile() throws IOException {
      if (file != null) {
        PageFile finished = file.finishFile();
        filesByName.put(finished.name(), finished);
        openFiles.remove(file);
        file.close();
        file = null;
      }
    }
  }

  private final Path directory;
  private final Map<StreamKey, PageStream> streams = new ConcurrentHashMap<>();
  private final Set<PageFile.Writer> openFiles = ConcurrentHashMap.newKeySet();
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
    PageStream stream =
        streams.computeIfAbsent(
            new StreamKey(section, reply.range().firstKey()),
            _ -> openStream(section.name().toLowerCase(Locale.ROOT)));
    try {
      stream.appendPage(reply.response().getPage());
      if (reply.response().getNextPosition().isEmpty()) {
        stream.finishFile();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  PageStream openStream(String kind) {
    return new PageStream(kind);
  }

  /** Returns a file that is not among those of the snapshot. */
  PageFile.Writer createFile(String name) throws IOException {
    return new PageFile.Writer(directory, name);
  }

  /** Adds the pages of a file of the backup in {@code sourceDirectory}, unless it is corrupt. */
  void copyFile(PageFile source, Path sourceDirectory) throws IOException {
    PageStream stream = openStream("base");
    source.readPages(sourceDirectory, stream::appendPage);
    stream.finishFile();
  }

  /** Completes the backup of the snapshot that {@code header} describes, durably. */
  Manifest writeManifest(Manifest header, @Nullable PageFile tail) throws IOException {
    Manifest manifest = header.withFiles(List.copyOf(filesByName.values()), tail);
    manifest.write(directory);
    return manifest;
  }

  @Override
  public void close() throws IOException {
    for (PageFile.Writer file : openFiles) {
      file.close();
    }
  }
}
