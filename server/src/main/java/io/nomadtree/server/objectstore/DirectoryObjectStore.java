package io.nomadtree.server.objectstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.server.runtime.DurableFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Objects as files below a directory, which several processes and hosts can share. A file is synced
 * under a temporary name, and then renamed, or linked if it must not replace another. Temporary
 * files are in the top directory, so that one listing finds all that killed writers have left.
 *
 * <p>The top directory is never created, so a file system that is not mounted is unavailable, and
 * does not look like an empty store. The same holds for a symbolic link without a target, and for a
 * top directory whose mount the {@link MountGuard} misses.
 */
public final class DirectoryObjectStore extends BlockingObjectStore {
  /** A concurrent delete can remove a write's temporary file, or its empty target directory. */
  private static final int MAX_WRITE_ATTEMPTS = 10;

  private static final String TEMPORARY_SUFFIX = ".partial";

  /** Makes the entries of a directory durable. */
  interface DirectorySyncer {
    void syncDirectory(Path directory) throws IOException;
  }

  private final Path root;
  private final DirectorySyncer syncer;
  private final MountGuard mountGuard;

  public DirectoryObjectStore(Path root) {
    this(root, new MountGuard(/* recordFile= */ null), DurableFiles::syncDirectory);
  }

  DirectoryObjectStore(Path root, MountGuard mountGuard, DirectorySyncer syncer) {
    super(root.toString());
    this.root = root.toAbsolutePath();
    this.syncer = syncer;
    this.mountGuard = mountGuard;
  }

  @Override
  boolean write(String name, ByteString content, boolean onlyIfAbsent) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return writeFile(root.resolve(name), content, onlyIfAbsent);
      } catch (NoSuchFileException e) {
        if (attempt == MAX_WRITE_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  @Override
  Optional<ByteString> read(String name) throws IOException {
    try {
      return Optional.of(UnsafeByteOperations.unsafeWrap(Files.readAllBytes(root.resolve(name))));
    } catch (NoSuchFileException e) {
      checkReachable(root.resolve(name));
      return Optional.empty();
    }
  }

  @Override
  boolean exists(String name) throws IOException {
    try {
      return Files.readAttributes(root.resolve(name), BasicFileAttributes.class).isRegularFile();
    } catch (NoSuchFileException e) {
      checkReachable(root.resolve(name));
      return false;
    }
  }

  @Override
  List<String> list(String directory) throws IOException {
    checkReachable(root.resolve(directory));
    return listEntries(directory, Integer.MAX_VALUE);
  }

  @Override
  void delete(String name) throws IOException {
    Path file = root.resolve(name);
    checkReachable(file);
    Files.deleteIfExists(file);
    // An earlier attempt can have been killed before its sync, or have removed the directories.
    for (Path path = getParent(file); ; path = getParent(path)) {
      try {
        syncer.syncDirectory(path);
        if (path.equals(root) || !deleteIfEmpty(path)) {
          return;
        }
      } catch (NoSuchFileException e) {
        checkRootExists();
      }
    }
  }

  /** Returns false for a directory with entries, a symbolic link and a mount point. */
  private static boolean deleteIfEmpty(Path directory) throws IOException {
    if (Files.isSymbolicLink(directory)) {
      return false;
    }
    try {
      Files.deleteIfExists(directory);
      return true;
    } catch (FileSystemException e) {
      return false;
    }
  }

  @Override
  public CompletableFuture<Void> syncObject(String name) {
    Path file = root.resolve(ObjectNames.checkName(name));
    return submitRequest(
            "sync " + name,
            () -> {
              syncParents(file);
              return true;
            })
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Void> deleteUnfinishedWrites() {
    return submitRequest("delete the temporary files", this::deleteTemporaryFiles)
        .thenAccept(_ -> {});
  }

  private boolean deleteTemporaryFiles() throws IOException {
    checkRootExists();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(root, ".*-*-*-*-*" + TEMPORARY_SUFFIX)) {
      for (Path file : files) {
        Files.deleteIfExists(file);
      }
    }
    syncer.syncDirectory(root);
    return true;
  }

  private boolean writeFile(Path file, ByteString content, boolean onlyIfAbsent)
      throws IOException {
    checkRootExists();
    Path temporaryFile = root.resolve("." + UUID.randomUUID() + TEMPORARY_SUFFIX);
    boolean isWritten = true;
    try {
      try (FileChannel channel = DurableFiles.createSecretFile(temporaryFile)) {
        content.writeTo(Channels.newOutputStream(channel));
        channel.force(true);
      }
      createDirectories(getParent(file));
      if (onlyIfAbsent) {
        Files.createLink(file, temporaryFile);
      } else {
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      }
    } catch (FileAlreadyExistsException e) {
      isWritten = false;
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    // Another writer can have created the file or a directory, and have stopped before its sync.
    syncParents(file);
    return isWritten;
  }

  /** The content of a file is durable before it has its name. */
  private void syncParents(Path file) throws IOException {
    for (Path path = file; !path.equals(root); path = getParent(path)) {
      syncer.syncDirectory(getParent(path));
    }
    checkRootExists();
  }

  private void createDirectories(Path directory) throws IOException {
    if (directory.equals(root)) {
      checkRootExists();
    } else if (!Files.isDirectory(directory)) {
      createDirectories(getParent(directory));
      try {
        Files.createDirectory(directory);
      } catch (FileAlreadyExistsException e) {
        // Another writer was faster.
      }
    }
  }

  /** Omits temporary files, and directories that hold nothing else. */
  private List<String> listEntries(String directory, int maxCount) throws IOException {
    List<String> entries = new ArrayList<>();
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(root.resolve(directory), "[!.]*")) {
      for (Path path : paths) {
        String name = directory + path.getFileName();
        if (Files.isRegularFile(path)) {
          entries.add(name);
        } else if (ObjectNames.isEntry(name) && !listEntries(name + "/", 1).isEmpty()) {
          entries.add(name + "/");
        }
        if (entries.size() == maxCount) {
          break;
        }
      }
    } catch (NoSuchFileException e) {
      // A directory without objects is empty.
    }
    return entries;
  }

  /** Throws if the absence of {@code target} would say nothing about its objects. */
  private void checkReachable(Path target) throws IOException {
    checkRootExists();
    for (Path path = target; !path.equals(root) && !Files.exists(path); path = getParent(path)) {
      if (Files.isSymbolicLink(path)) {
        throw new IOException("the symbolic link " + path + " has no target");
      }
    }
  }

  private void checkRootExists() throws IOException {
    if (!Files.isDirectory(root)) {
      throw new IOException("the directory does not exist");
    }
    mountGuard.checkMounted(root);
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.getParent());
  }
}
