package io.nomadtree.server.backup;

import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.server.archive.ArchiveFormat;
import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.archive.Manifests;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStores;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.BaseBackup;
import io.nomadtree.server.shard.Epochs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Applies the archive's retention. It keeps the two newest bases of the current epoch, and the
 * newest that has expired, and deletes only what precedes all of those. An interrupted run leaves
 * objects that the next one deletes.
 */
record ArchivePruner(ObjectStore store, Executor executor) {
  /** A directory of a base, with its descriptor unless that is missing or damaged. */
  private record Attempt(String directory, Optional<BaseBackup> base) {}

  /**
   * A restore to {@code expiredTimestamp} and to any later cut remains possible. Yields the
   * timestamp at which the oldest remaining base begins, or 0 if no base has expired.
   */
  CompletableFuture<Long> pruneArchive(Epochs epochs, long expiredTimestamp) {
    return listAttempts(epochs.getCurrent())
        .thenCompose(
            attempts -> {
              List<BaseBackup> bases = listBases(attempts);
              if (bases.size() < 2) {
                return CompletableFuture.completedFuture(0L);
              }
              long keptFrom = Math.min(expiredTimestamp, bases.get(1).getEndTimestamp());
              return deleteAttemptsBefore(
                      bases.get(1),
                      attempts.stream().filter(attempt -> attempt.base.isEmpty()).toList())
                  .thenCompose(_ -> listEpochs())
                  .thenCompose(allEpochs -> pruneBefore(allEpochs, keptFrom));
            });
  }

  private CompletableFuture<Long> pruneBefore(List<Integer> epochs, long keptFrom) {
    List<Attempt> attempts = new ArrayList<>();
    return runInOrder(epochs, epoch -> listAttempts(epoch).thenAccept(attempts::addAll))
        .thenCompose(
            _ ->
                listBases(attempts).stream()
                    .filter(base -> base.getEndTimestamp() <= keptFrom)
                    .max(Comparator.comparingLong(BaseBackup::getEndTimestamp))
                    .map(
                        oldest ->
                            runInOrder(epochs, epoch -> deleteEpochIfBefore(epoch, oldest))
                                .thenCompose(_ -> deleteAttemptsBefore(oldest, attempts))
                                .thenCompose(_ -> deleteLogBefore(oldest.getStart()))
                                .thenApply(_ -> oldest.getStart().getTimestamp()))
                    .orElseGet(() -> CompletableFuture.completedFuture(0L)));
  }

  /** Deletes those of {@code attempts} that precede {@code kept} in its epoch. */
  private CompletableFuture<Void> deleteAttemptsBefore(BaseBackup kept, List<Attempt> attempts) {
    String epochDirectory = ArchiveNames.getEpochDirectory(kept.getStart().getEpoch());
    String keptDirectory = BaseBackups.getDirectory(kept.getStart());
    return runInOrder(
        attempts.stream()
            .map(Attempt::directory)
            .filter(name -> name.startsWith(epochDirectory) && name.compareTo(keptDirectory) < 0)
            .toList(),
        directory ->
            store
                .deleteObject(BaseBackups.getDescriptorName(directory))
                .thenCompose(_ -> ObjectStores.deleteDirectory(store, directory, executor)));
  }

  /** The manifests go first, so that no cut that lacks its segments remains. */
  private CompletableFuture<Void> deleteLogBefore(ArchiveManifest start) {
    int epoch = start.getEpoch();
    return ObjectStores.deleteObjectsBefore(
            store, ArchiveNames.getManifestDirectory(epoch), ArchiveFormat.getName(start), executor)
        .thenCompose(
            _ ->
                runInOrder(
                    start.getShardsList(),
                    shard ->
                        ObjectStores.deleteObjectsBefore(
                            store,
                            ArchiveNames.getSegmentDirectory(epoch, shard.getShardId()),
                            ArchiveNames.getSegmentName(
                                epoch, shard.getShardId(), shard.getNextPosition()),
                            executor)));
  }

  /** Each epoch begins above the timestamps of all earlier ones. */
  private CompletableFuture<Void> deleteEpochIfBefore(int epoch, BaseBackup kept) {
    long keptFirstTimestamp = getFirstTimestamp(kept.getOriginsList());
    return ObjectStores.ignoreDamage(Manifests.readHeader(store, epoch))
        .thenCompose(
            header ->
                header.isPresent()
                        && getFirstTimestamp(header.get().getOriginsList()) < keptFirstTimestamp
                    ? deleteHistory(epoch)
                    : CompletableFuture.completedFuture(null));
  }

  private static long getFirstTimestamp(List<EpochOrigin> origins) {
    return origins.isEmpty() ? 0 : origins.getLast().getFirstTimestamp();
  }

  /** The header and the seal stay, so that the epoch's cluster stops whenever it returns. */
  private CompletableFuture<Void> deleteHistory(int epoch) {
    String manifests = ArchiveNames.getManifestDirectory(epoch);
    return Manifests.findLastNumber(store, epoch)
        .thenCompose(
            sealNumber ->
                ObjectStores.deleteObjectsBefore(
                    store, manifests, ArchiveNames.getManifestName(epoch, sealNumber), executor))
        .thenCompose(_ -> store.listDirectory(ArchiveNames.getEpochDirectory(epoch)))
        .thenCompose(
            names ->
                runInOrder(
                    names.stream()
                        .filter(name -> name.endsWith("/") && !name.equals(manifests))
                        .toList(),
                    name -> ObjectStores.deleteDirectory(store, name, executor)));
  }

  private CompletableFuture<List<Integer>> listEpochs() {
    return store
        .listDirectory("")
        .thenApply(
            names ->
                names.stream()
                    .flatMapToInt(name -> ArchiveNames.parseEpochDirectory(name).stream())
                    .boxed()
                    .toList());
  }

  /** Yields the newest first. */
  private CompletableFuture<List<Attempt>> listAttempts(int epoch) {
    List<Attempt> attempts = new ArrayList<>();
    return BaseBackups.listDirectories(store, epoch)
        .thenCompose(
            directories ->
                runInOrder(
                    directories,
                    directory ->
                        ObjectStores.ignoreDamage(BaseBackups.readDescriptor(store, directory))
                            .thenAccept(
                                base ->
                                    attempts.add(
                                        new Attempt(directory, base.orElse(Optional.empty()))))))
        .thenApply(_ -> attempts);
  }

  private static List<BaseBackup> listBases(List<Attempt> attempts) {
    return attempts.stream().flatMap(attempt -> attempt.base.stream()).toList();
  }

  private <T> CompletableFuture<Void> runInOrder(
      List<T> items, Function<T, CompletableFuture<Void>> step) {
    CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
    for (T item : items) {
      result = result.thenComposeAsync(_ -> step.apply(item), executor);
    }
    return result;
  }
}
