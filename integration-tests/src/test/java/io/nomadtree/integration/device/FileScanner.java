package io.nomadtree.integration.device;

import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.node.ArchiveConfiguration;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import io.nomadtree.server.simulation.SecretScanner;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/**
 * Searches every file below a directory for a text: its raw bytes, each zstd frame in those, the
 * entries of a RocksDB table, and the decrypted objects of an archive.
 */
final class FileScanner {
  private FileScanner() {}

  /** Returns the paths of the files with {@code text}, relative to {@code directory}. */
  static List<String> listFilesWithText(Path directory, String text) throws IOException {
    List<String> matches = new ArrayList<>();
    Files.walkFileTree(
        directory,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            if (attributes.isRegularFile() && containsText(file, text)) {
              matches.add(directory.relativize(file).toString());
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            if (failure instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw failure;
          }
        });
    return matches;
  }

  /** Returns the names of the objects with {@code text}, in the archive of a local cluster. */
  static List<String> listObjectsWithText(Path clusterDirectory, String text) throws IOException {
    ClusterKey key = ClusterKey.read(clusterDirectory.resolve(ArchiveConfiguration.KEY_FILE));
    Path archive = clusterDirectory.resolve("archive");
    try (ObjectStore store =
        ObjectStoreLocation.ofDirectory(archive).openStore(key, Runnable::run)) {
      List<String> matches = new ArrayList<>();
      for (Deque<String> names = new ArrayDeque<>(List.of("")); !names.isEmpty(); ) {
        String name = names.remove();
        if (name.isEmpty() || name.endsWith("/")) {
          names.addAll(store.listDirectory(name).join());
        } else if (store
            .getObject(name)
            .join()
            .filter(content -> SecretScanner.containsText(content.toByteArray(), text))
            .isPresent()) {
          matches.add(name);
        }
      }
      return matches;
    }
  }

  private static boolean containsText(Path file, String text) throws IOException {
    try {
      return SecretScanner.containsText(Files.readAllBytes(file), text)
          || (file.toString().endsWith(".sst") && hasEntryWithText(file, text));
    } catch (NoSuchFileException | RocksDBException e) {
      if (Files.exists(file)) {
        throw new IOException("cannot decode " + file, e);
      }
      return false;
    }
  }

  private static boolean hasEntryWithText(Path table, String text) throws RocksDBException {
    RocksDB.loadLibrary();
    try (Options options = new Options();
        ReadOptions readOptions = new ReadOptions();
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(table.toString());
      try (SstFileReaderIterator entries = reader.newIterator(readOptions)) {
        for (entries.seekToFirst(); entries.isValid(); entries.next()) {
          if (SecretScanner.containsText(entries.key(), text)
              || SecretScanner.containsText(entries.value(), text)) {
            return true;
          }
        }
        entries.status();
      }
    }
    return false;
  }
}
