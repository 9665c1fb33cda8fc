package io.nomadtree.server.archive;

import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.proto.ArchiveIdentity;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** How a node's store relates to the archive that the cluster uses now. Thread-safe. */
public interface CurrentArchive {
  /** Yields the archive of the root's shard. */
  CompletableFuture<ArchiveIdentity> readIdentity();

  /** Yields the node's store if it has that archive. */
  CompletableFuture<Optional<ObjectStore>> findStore();

  /** Writes or deletes the node's marker in its store. While that exists, the update repeats. */
  CompletableFuture<Void> updateMarker();
}
