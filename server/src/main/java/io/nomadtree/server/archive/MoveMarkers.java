package io.nomadtree.server.archive;

import com.google.protobuf.ByteString;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStores;
import io.nomadtree.server.proto.ArchiveIdentity;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The objects {@code moved/EPOCH-CLUSTER-NODE}, each of which says that a node has left the archive
 * for another location. Without one, a former location looks like the archive of an idle cluster.
 * They are empty and not encrypted, because a move can replace the key.
 */
public final class MoveMarkers {
  public static final String DIRECTORY = "moved/";

  private MoveMarkers() {}

  public static String getName(ArchiveIdentity identity, int nodeId) {
    return getPrefix(identity.getEpoch(), identity.getClusterId()) + nodeId;
  }

  /** Has no effect unless the unencrypted {@code store} has the epoch of {@code identity}. */
  public static CompletableFuture<Void> writeMarker(
      ObjectStore store, ArchiveIdentity identity, int nodeId) {
    return store
        .listDirectory(ArchiveNames.getEpochDirectory(identity.getEpoch()))
        .thenCompose(
            names ->
                names.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : store.putObject(getName(identity, nodeId), ByteString.EMPTY));
  }

  /** Yields the markers of the cluster that has written {@code epoch}. */
  public static CompletableFuture<List<String>> listMarkers(ObjectStore store, int epoch) {
    return store
        .listDirectory(DIRECTORY)
        .thenCompose(
            names ->
                names.isEmpty()
                    ? CompletableFuture.completedFuture(names)
                    : findPrefix(store, epoch)
                        .thenApply(
                            prefix ->
                                names.stream().filter(name -> name.startsWith(prefix)).toList()));
  }

  /** All clusters begin in the same epoch, so only an intact header tells them apart. */
  private static CompletableFuture<String> findPrefix(ObjectStore store, int epoch) {
    return ObjectStores.ignoreDamage(Manifests.readHeader(store, epoch))
        .thenApply(
            header ->
                header
                    .map(found -> getPrefix(epoch, found.getClusterId()))
                    .orElse(getPrefix(epoch)));
  }

  private static String getPrefix(int epoch, long clusterId) {
    return getPrefix(epoch) + HexFormat.of().toHexDigits(clusterId) + "-";
  }

  private static String getPrefix(int epoch) {
    return DIRECTORY + Integer.toUnsignedString(epoch) + "-";
  }
}
