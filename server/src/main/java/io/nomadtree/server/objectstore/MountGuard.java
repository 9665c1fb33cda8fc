package io.nomadtree.server.objectstore;

import io.nomadtree.server.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the mount point that a directory was below. Without that mount, the same path can be an
 * empty directory of another file system, which looks like a new store. Thread-safe.
 */
public final class MountGuard {
  /** Identifies the file system of a path. */
  interface DeviceReader {
    Object readDevice(Path path) throws IOException;
  }

  private final @Nullable Path recordFile;
  private final DeviceReader devices;
  private @Nullable Path mountPoint;
  private volatile @Nullable Object checkedDevice;

  /** With a {@code recordFile}, the mount point outlasts the process. */
  public MountGuard(@Nullable Path recordFile) {
    this(recordFile, MountGuard::readDevice);
  }

  MountGuard(@Nullable Path recordFile, DeviceReader devices) {
    this.recordFile = recordFile;
    this.devices = devices;
  }

  /** Throws if the existing {@code directory} has lost the mount of an earlier call. */
  void checkMounted(Path directory) throws IOException {
    Object device = devices.readDevice(directory);
    if (!device.equals(checkedDevice)) {
      compareMountPoint(directory.toRealPath(), device);
      checkedDevice = device;
    }
  }

  private synchronized void compareMountPoint(Path directory, Object device) throws IOException {
    if (mountPoint == null && recordFile != null && Files.exists(recordFile)) {
      mountPoint = Path.of(Files.readString(recordFile));
    }
    Path current = directory;
    while (current.getParent() != null && devices.readDevice(current.getParent()).equals(device)) {
      current = current.getParent();
    }
    if (mountPoint != null && directory.startsWith(mountPoint) && !current.startsWith(mountPoint)) {
      throw new IOException(
          "the file system at %s is no longer mounted%s"
              .formatted(
                  mountPoint,
                  recordFile == null
                      ? ""
                      : "; if that is intended, delete %s and restart".formatted(recordFile)));
    }
    if (recordFile != null
        && Objects.requireNonNull(recordFile.getParent()).toRealPath().startsWith(current)) {
      // The record would vanish with this mount, and can be copied elsewhere with the directory.
      return;
    }
    if (recordFile != null && !current.equals(mountPoint)) {
      DurableFiles.writePublicFile(recordFile, current.toString());
    }
    mountPoint = current;
  }

  /** All paths have one device if the platform does not tell. */
  private static Object readDevice(Path path) throws IOException {
    return path.getFileSystem().supportedFileAttributeViews().contains("unix")
        ? Files.getAttribute(path, "unix:dev")
        : 0L;
  }
}
