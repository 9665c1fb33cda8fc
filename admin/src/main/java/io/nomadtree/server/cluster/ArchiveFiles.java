package io.nomadtree.server.cluster;

import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.node.ArchiveConfiguration;
import io.nomadtree.server.node.ClusterLayout;
import io.nomadtree.server.node.Ports;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import io.nomadtree.server.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The archive's key and credentials in a cluster's directory, of which each node gets copies.
 *
 * @param clusterPath absolute, without symbolic links
 */
record ArchiveFiles(Path clusterPath) {
  private static final String CREDENTIALS_FILE = "s3-credentials.json";

  /** Any subdirectory of the cluster's one gives a relative location the same meaning. */
  private static final String NODE_DIRECTORY = "node";

  /** Takes over the key of another cluster, if that has one. */
  void copyKeyFrom(Path keyDirectory) throws IOException {
    copySecret(keyDirectory, clusterPath, ArchiveConfiguration.KEY_FILE);
  }

  /**
   * Stores the credentials, creates a key if there is none, and creates the directory for a cluster
   * on this machine. Returns {@code requested} as the node.json of a subdirectory has it.
   */
  @Nullable ObjectStoreLocation prepareStore(
      @Nullable ObjectStoreLocation requested, ClusterLayout layout) throws IOException {
    if (requested == null) {
      return null;
    }
    Path keyFile = clusterPath.resolve(ArchiveConfiguration.KEY_FILE);
    if (!Files.exists(keyFile)) {
      ClusterKey.generate().write(keyFile);
    }
    Path credentialsFile = requested.s3CredentialsFile();
    if (credentialsFile != null) {
      DurableFiles.writeSecretFile(
          clusterPath.resolve(CREDENTIALS_FILE), Files.readString(credentialsFile));
      return new ObjectStoreLocation(
          requested.location(),
          requested.s3Endpoint(),
          requested.s3Region(),
          Path.of(CREDENTIALS_FILE));
    }
    Path directory = clusterPath.resolve(requested.location()).normalize();
    if (layout.nodes().stream().allMatch(node -> node.host().equals(Ports.LOOPBACK_HOST))) {
      Files.createDirectories(directory);
    }
    // A local cluster's directory can be moved or copied together with its archive.
    return ObjectStoreLocation.ofDirectory(
        directory.startsWith(clusterPath)
            ? clusterPath.resolve(NODE_DIRECTORY).relativize(directory)
            : directory);
  }

  /** Returns the configuration of a subdirectory for a node whose directory is elsewhere. */
  @Nullable ArchiveConfiguration resolveLocation(@Nullable ArchiveConfiguration archive) {
    ObjectStoreLocation store = archive == null ? null : archive.getStoreLocation();
    return archive == null || store == null || store.isS3()
        ? archive
        : archive.withStoreLocation(
            ObjectStoreLocation.ofDirectory(
                clusterPath.resolve(NODE_DIRECTORY).resolve(store.location()).normalize()));
  }

  void copySecretsTo(Path nodeDirectory) throws IOException {
    for (String name : List.of(ArchiveConfiguration.KEY_FILE, CREDENTIALS_FILE)) {
      copySecret(clusterPath, nodeDirectory, name);
    }
  }

  private static void copySecret(Path source, Path target, String name) throws IOException {
    if (Files.exists(source.resolve(name))) {
      DurableFiles.writeSecretFile(target.resolve(name), Files.readString(source.resolve(name)));
    }
  }
}
