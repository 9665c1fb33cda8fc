package io.nomadtree.server.node;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The random ports of one user's local clusters. A port looks free until its node listens, and
 * while that is stopped. A reservation is a symbolic link from the port number to the cluster
 * directory, so it ends when that directory is deleted. Safe among threads and processes.
 */
final class PortReservations {
  private static final Logger LOGGER = LoggerFactory.getLogger(PortReservations.class);
  private static final Path LINK_DIRECTORY =
      Path.of(
          System.getProperty("java.io.tmpdir"),
          "nomadtree-ports-" + System.getProperty("user.name"));

  private PortReservations() {}

  static boolean isReserved(int port) {
    return Files.exists(getLink(port));
  }

  static boolean isReservedFor(int port, Path clusterDirectory) {
    try {
      return Files.isSameFile(getLink(port), clusterDirectory);
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns false, and reserves nothing, if another cluster has reserved one of {@code ports}. */
  static boolean reservePorts(List<Integer> ports, Path clusterDirectory) {
    try {
      return DirectoryLock.runLocked(LINK_DIRECTORY, () -> createLinks(ports, clusterDirectory));
    } catch (IOException e) {
      LOGGER.debug("Cannot reserve ports={} in {}", ports, LINK_DIRECTORY, e);
      return true;
    }
  }

  /** Deletes the reservations of {@code clusterDirectory}, and those that have ended. */
  static void releasePorts(Path clusterDirectory) {
    try {
      DirectoryLock.runLocked(LINK_DIRECTORY, () -> deleteLinks(clusterDirectory));
    } catch (IOException e) {
      LOGGER.debug("Cannot release the ports of {} in {}", clusterDirectory, LINK_DIRECTORY, e);
    }
  }

  private static boolean createLinks(List<Integer> ports, Path clusterDirectory)
      throws IOException {
    if (ports.stream()
        .anyMatch(port -> isReserved(port) && !isReservedFor(port, clusterDirectory))) {
      return false;
    }
    for (int port : ports) {
      Files.deleteIfExists(getLink(port));
      Files.createSymbolicLink(getLink(port), clusterDirectory.toRealPath());
    }
    return true;
  }

  private static Path deleteLinks(Path clusterDirectory) throws IOException {
    Path target = clusterDirectory.toRealPath();
    try (DirectoryStream<Path> links = Files.newDirectoryStream(LINK_DIRECTORY, "port-*")) {
      for (Path link : links) {
        if (Files.readSymbolicLink(link).equals(target) || !Files.exists(link)) {
          Files.delete(link);
        }
      }
    }
    return target;
  }

  private static Path getLink(int port) {
    return LINK_DIRECTORY.resolve("port-" + port);
  }
}
