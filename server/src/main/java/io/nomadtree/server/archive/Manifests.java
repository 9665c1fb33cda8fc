package io.nomadtree.server.archive;

import io.nomadtree.server.objectstore.DamagedObjectException;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStores;
import io.nomadtree.server.proto.ArchiveHeader;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.rpc.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reads the header and the manifests of an epoch. */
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
    return findLastNumber(store, epoch)
        .thenCompose(
            number ->
                findIntact(store, epoch, number).thenApply(intact -> new Last(number, intact)));
  }

  /** Yields 0 if the epoch has no manifest. */
  public static CompletableFuture<Long> findFirstNumber(ObjectStore store, int epoch) {
    return ArchiveNames.listNumbered(store, ArchiveNames.getManifestDirectory(epoch))
        .thenCompose(groups -> findNumber(store, groups, List::getFirst));
  }

  /** Yields 0 if the epoch has no manifest. */
  public static CompletableFuture<Long> findLastNumber(ObjectStore store, int epoch) {
    return ArchiveNames.listNumbered(store, ArchiveNames.getManifestDirectory(epoch))
        .thenCompose(groups -> findNumber(store, groups.reversed(), List::getLast));
  }

  /** Fails with a {@link DamagedObjectException} if the header is missing or damaged. */
  public static CompletableFuture<ArchiveHeader> readHeader(ObjectStore store, int epoch) {
    String name = ArchiveNames.getHeaderName(epoch);
    return ObjectStores.getRequiredObject(store, name)
        .thenApply(content -> ArchiveFormat.decodeHeader(name, content));
  }

  /** Fails with a {@link DamagedObjectException} if the manifest is missing or damaged. */
  public static CompletableFuture<ArchiveManifest> read(ObjectStore store, int epoch, long number) {
    String name = ArchiveNames.getManifestName(epoch, number);
    return ObjectStores.getRequiredObject(store, name)
        .thenApply(content -> ArchiveFormat.decodeManifest(name, content));
  }

  /** Selects a manifest of the first group that has any. A failed write can leave an empty one. */
  private static CompletableFuture<Long> findNumber(
      ObjectStore store, List<String> groups, Function<List<String>, String> selector) {
    if (groups.isEmpty()) {
      return CompletableFuture.completedFuture(0L);
    }
    return ArchiveNames.listNumbered(store, groups.getFirst())
        .thenCompose(
            names ->
                names.isEmpty()
                    ? findNumber(store, groups.subList(1, groups.size()), selector)
                    : CompletableFuture.completedFuture(
                        ArchiveNames.parseNumber(selector.apply(names))));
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
