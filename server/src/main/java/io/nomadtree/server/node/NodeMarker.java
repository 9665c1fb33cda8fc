package io.nomadtree.server.node;

import io.nomadtree.server.runtime.DurableFiles;
import io.nomadtree.server.storage.SharedMemoryMarker;
import io.nomadtree.server.storage.SyncMarker;
import java.io.IOException;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's sync marker. Its first write also creates a file beside the configuration, which
 * outlasts a reboot and the data directory. An empty directory is then known to be a loss, and not
 * the node's first start.
 */
public final class NodeMarker implements SyncMarker {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeMarker.class);

  private final Path configurationFile;
  private final NodeConfiguration configuration;
  private final SyncMarker sharedMemory;
  private boolean hasWritten;

  NodeMarker(Path configurationFile, NodeConfiguration configuration) {
    this.configurationFile = configurationFile;
    this.configuration = configuration;
    sharedMemory = SharedMemoryMarker.open(formatName(configuration));
  }

  /** Records beside {@code configurationFile} that its node has held data. */
  public static void recordUse(Path configurationFile, NodeConfiguration configuration)
      throws IOException {
    Path file = getFile(configurationFile, configuration);
    if (!Files.exists(file)) {
      Files.writeString(file, "");
      DurableFiles.syncDirectory(file.toAbsolutePath().resolveSibling("."));
    }
  }

  @Override
  public long read() {
    return sharedMemory.read();
  }

  @Override
  public void write(long value) {
    sharedMemory.write(value);
    if (!hasWritten) {
      hasWritten = true;
      try {
        recordUse(configurationFile, configuration);
      } catch (IOException e) {
        LOGGER.warn(
            "Cannot write beside {}, so after a reboot an empty dataDirectory will look like a first start: {}",
            configurationFile,
            e.toString());
      }
    }
  }

  @Override
  public LongBuffer getExtension() {
    return sharedMemory.getExtension();
  }

  @Override
  public boolean hasBeenWritten() {
    return sharedMemory.hasBeenWritten() || Files.exists(getFile(configurationFile, configuration));
  }

  /** The name differs for each cluster and node, because a directory can be reused. */
  private static Path getFile(Path configurationFile, NodeConfiguration configuration) {
    return configurationFile.resolveSibling(
        "used-%08x".formatted(formatName(configuration).hashCode()));
  }

  private static String formatName(NodeConfiguration configuration) {
    return configuration.cluster().formatMarkerName(configuration.nodeId());
  }
}
