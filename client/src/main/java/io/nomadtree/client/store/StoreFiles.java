package io.nomadtree.client.store;

import java.io.IOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Durable changes to the directory of a {@link SqliteStore}. */
final class StoreFiles {
  private StoreFiles() {}

  /** Creates {@code directory}, if it is missing, for the owner alone. */
  static void createDirectory(Path directory) {
    if (Files.isDirectory(directory)) {
      return;
    }
    List<Path> changedParents = new ArrayList<>();
    for (Path path = directory.toAbsolutePath();
        path.getParent() != null && !Files.exists(path);
        path = path.getParent()) {
      changedParents.add(path.getParent());
    }
    try {
      Files.createDirectories(directory);
      if (isPosix(directory)) {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
      }
    } catch (IOException e) {
      throw createException("create", directory, e);
    }
    // SQLite syncs the directory of its files, but not that directory's entry in its parent.
    changedParents.forEach(StoreFiles::syncDirectory);
  }

  static void syncDirectory(Path directory) {
    if (isPosix(directory)) {
      syncFile(directory, StandardOpenOption.READ);
    }
  }

  static void syncFile(Path file, StandardOpenOption access) {
    // An interrupt would close a FileChannel.
    try (AsynchronousFileChannel channel = AsynchronousFileChannel.open(file, access)) {
      channel.force(true);
    } catch (IOException e) {
      throw createException("sync", file, e);
    }
  }

  /** The files stay deleted after a power loss. */
  static void deleteFiles(Path directory, Predicate<String> isObsoleteName) {
    boolean hasDeleted = false;
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(
            directory, file -> isObsoleteName.test(file.getFileName().toString()))) {
      for (Path file : files) {
        Files.delete(file);
        hasDeleted = true;
      }
    } catch (IOException e) {
      throw createException("delete files in", directory, e);
    }
    if (hasDeleted) {
      syncDirectory(directory);
    }
  }

  private static boolean isPosix(Path path) {
    return path.getFileSystem().supportedFileAttributeViews().contains("posix");
  }

  /** Java has no portable way to tell a full disk from other failures of a write. */
  private static StoreException createException(String verb, Path directory, IOException cause) {
    return new StoreException(
        StoreException.Kind.NO_SPACE,
        "cannot " + verb + " store directory " + directory + ": " + cause,
        cause);
  }
}
