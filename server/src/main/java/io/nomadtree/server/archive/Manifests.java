package io.nomadtree.server.archive;

import io.nomadtree.server.objectstore.DamagedObjectException;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStores;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.rpc.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Finds the end of an epoch's manifests. */
public final class Manifests {
  /**
   * The end of the manifests.
   *
   * @param number the highest one, or 0 if the epoch has no manifest
   * @param manifest the last that is not damaged, or else the default instance
   */
  public record Last(long number, ArchiveManifest manifest) {}

  private Manifests() {}

  public static CompletableFuture<Last> findLast(ObjectStore store, int epoch) {
    return store
        .listDirectory(ArchiveNames.getManifestDirectory(epoch))
        .thenCompose(groups -> findLastNumber(store, groups))
        .thenCompose(
            number ->
                findIntact(store, epoch, number).thenApply(intact -> new Last(number, intact)));
  }

  /** Fails with a {@link DamagedObjectException} if the manifest is missing or damaged. */
  public static CompletableFuture<ArchiveManifest> read(ObjectStore store, int epoch, long number) {
    String name = ArchiveNames.getManifestName(epoch, number);
    return ObjectStores.getRequiredObject(store, name)
        .thenApply(content -> ArchiveFormat.decodeManifest(name, content));
  }

  /** A write that has failed can leave an empty group in a file system. */
  private static CompletableFuture<Long> findLastNumber(ObjectStore store, List<String> groups) {
    if (groups.isEmpty()) {
      return CompletableFuture.completedFuture(0L);
    }
    return store
        .listDirectory(groups.getLast())
        .thenCompose(
            names ->
                names.isEmpty()
                    ? findLastNumber(store, groups.subList(0, groups.size() - 1))
                    : CompletableFuture.completedFuture(ArchiveNames.parseNumber(names.getLast())));
  }

  private static CompletableFuture<ArchiveManifest> findIntact(
      ObjectStore store, int epoch, long number) {
    String name = ArchiveNames.getManifestName(epoch, number);
    return (number == 0
            ? CompletableFuture.completedFuture(Optional.<ArchiveManifest>empty())
            : store
                .getObject(name)
                .thenApply(found -> found.map(bytes -> ArchiveFormat.decodeManifest(name, bytes))))
        .thenApply(manifest -> manifest.orElse(ArchiveManifest.getDefaultInstance()))
        .exceptionallyCompose(
            error ->
                Futures.toError(error) instanceof DamagedObjectException
                    ? findIntact(store, epoch, number - 1)
                    : CompletableFuture.failedFuture(error));
  }
}
