package io.nomadtree.server.cluster;

import io.nomadtree.server.objectstore.ObjectStoreLocation;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where a new cluster's data and keys come from, and where it archives.
 *
 * @param awaitsRestore whether it serves nothing until a backup is restored into it
 * @param keyDirectory has the keys of the cluster that it replaces, or is null for new keys
 * @param archive null for none. A relative directory is in the cluster's one
 */
public record ClusterOrigin(
    boolean awaitsRestore, @Nullable Path keyDirectory, @Nullable ObjectStoreLocation archive) {
  public static final ClusterOrigin EMPTY = new ClusterOrigin(false, null);

  /** The archive is the subdirectory {@code archive} of the cluster's directory. */
  public ClusterOrigin(boolean awaitsRestore, @Nullable Path keyDirectory) {
    this(awaitsRestore, keyDirectory, ObjectStoreLocation.ofDirectory(Path.of("archive")));
  }

  public ClusterOrigin withArchive(@Nullable ObjectStoreLocation value) {
    return new ClusterOrigin(awaitsRestore, keyDirectory, value);
  }
}
