package io.nomadtree.server.cluster;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where a new cluster's data and keys come from.
 *
 * @param awaitsRestore whether it serves nothing until a backup is restored into it
 * @param keyDirectory has the keys of the cluster that it replaces, or is null for new keys
 */
public record ClusterOrigin(boolean awaitsRestore, @Nullable Path keyDirectory) {
  public static final ClusterOrigin EMPTY = new ClusterOrigin(false, null);
}
