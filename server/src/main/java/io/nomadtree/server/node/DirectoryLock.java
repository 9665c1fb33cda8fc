package io.nomadtree.server.node;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Serializes changes to a cluster directory among threads and processes. Not reentrant. */
public final class DirectoryLock {
  public interface Action<T> {
    T run() throws IOException;
  }

  private DirectoryLock() {}

  /** The method is synchronized because a file lock does not exclude threads of one process. */
  public static synchronized <T> T runLocked(Path directory, Action<T> action) throws IOException {
    Path file = Files.createDirectories(directory).resolve("cluster.lock");
    try (FileChannel channel =
            FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var _ = channel.lock()) {
      return action.run();
    }
  }
}
