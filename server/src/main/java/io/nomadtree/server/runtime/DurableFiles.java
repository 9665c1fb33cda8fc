package io.nomadtree.server.runtime;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Writes small text files so that a reader, also after a power loss, finds either the old or the
 * new content.
 */
public final class DurableFiles {
  private DurableFiles() {}

  public static void writePublicFile(Path file, String content) throws IOException {
    writeFile(file, content, "rw-r--r--");
  }

  /** Writes a file that has mode 0600 from its creation on. */
  public static void writeSecretFile(Path file, String content) throws IOException {
    writeFile(file, content, "rw-------");
  }

  /** Creates {@code file} with mode 0600 and opens it for writing. Throws if it exists. */
  public static FileChannel createSecretFile(Path file) throws IOException {
    return FileChannel.open(
        file,
        Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /** Creates {@code directory} with mode 0700, unless it exists. */
  public static void createPrivateDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = Objects.requireNonNull(directory.toAbsolutePath().getParent());
      Files.createDirectories(parent);
      Files.createDirectory(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      syncDirectory(parent);
    }
  }

  /** Deletes {@code directory} with its content, if it exists. */
  public static void deleteRecursively(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  private static void writeFile(Path file, String content, String permissions) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Files.createDirectories(directory);
    Path temporaryFile =
        Files.createTempFile(
            directory,
            "." + file.getFileName(),
            ".partial",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
    try {
      Files.writeString(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    syncDirectory(directory);
  }

  /** Makes the creation, renaming and removal of the entries of {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
