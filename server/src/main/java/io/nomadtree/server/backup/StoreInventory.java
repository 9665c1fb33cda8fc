package io.nomadtree.server.backup;

import io.nomadtree.server.archive.ArchiveInventory;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.erasure.ErasureService;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.shard.Leadership;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Finds the bases and the erasures in the store of {@code settings}. */
public record StoreInventory(
    Leadership leadership, ArchiveSettings settings, Supplier<ErasureService> erasures)
    implements ArchiveInventory {
  @Override
  public CompletableFuture<OptionalLong> findBaseCompleteAfter() {
    return BaseBackups.findNewest(getStore(), leadership.getState().getEpochs().getCurrent())
        .thenApply(
            base -> base.stream().mapToLong(found -> found.getStart().getCompleteAfter()).max());
  }

  @Override
  public CompletableFuture<Integer> ensureErasures(boolean listsStore) {
    return erasures.get().getCopies().ensureAll(getStore(), listsStore);
  }

  private ObjectStore getStore() {
    return Objects.requireNonNull(settings.store());
  }
}
