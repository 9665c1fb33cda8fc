package io.nomadtree.server.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Copies and damages the files of real stores. */
public final class DiskFaults {
  private DiskFaults() {}

  /** The copy of an open, idle store is what killing its process would leave. */
  public static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  public static Path findLargestFile(Path directory, String suffix) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .filter(path -> path.toString().endsWith(suffix))
          .max(Comparator.comparingLong(path -> path.toFile().length()))
          .orElseThrow();
    }
  }

  /** Returns the newest segment of a log that has records, after {@link #trimZeros}. */
  public static Path trimLastSegment(Path logDirectory) throws IOException {
    try (Stream<Path> paths = Files.list(logDirectory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        if (path.toString().endsWith(".log") && Files.size(trimZeros(path)) > 0) {
          return path;
        }
      }
    }
    throw new AssertionError(logDirectory + " has no record");
  }

  public static void truncateFile(Path file, int removedByteCount) throws IOException {
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      content.setLength(Math.max(0, content.length() - removedByteCount));
    }
  }

  /** Removes the zeros after the records of a log segment, so that damage hits a record. */
  private static Path trimZeros(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    int length = content.length;
    while (length > 0 && content[length - 1] == 0) {
      length--;
    }
    truncateFile(file, content.length - length);
    return file;
  }

  /** Inverts the byte in the middle of {@code file}. */
  public static void corruptFile(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[content.length / 2] ^= (byte) 0xFF;
    Files.write(file, content);
  }

  /** Makes each read fail on this process's open descriptors of {@code file}. */
  @SuppressWarnings("restricted")
  public static void failReads(Path file) throws Throwable {
    Linker linker = Linker.nativeLinker();
    MethodHandle duplicate =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("dup2"),
            FunctionDescriptor.of(
                ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
    Path substitute = Files.createTempFile(file.getParent(), "write-only", "");
    try (var _ = Files.newOutputStream(substitute)) {
      for (int descriptor : listDescriptors(file)) {
        duplicate.invoke(listDescriptors(substitute).getFirst(), descriptor);
      }
    }
  }

  private static List<Integer> listDescriptors(Path file) throws IOException {
    List<Integer> descriptors = new ArrayList<>();
    try (DirectoryStream<Path> links = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path link : links) {
        if (link.toFile().getCanonicalFile().toPath().equals(file.toRealPath())) {
          descriptors.add(Integer.valueOf(link.getFileName().toString()));
        }
      }
    }
    return descriptors;
  }

  public static void deleteFiles(Path directory, String glob) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, glob)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }
}
