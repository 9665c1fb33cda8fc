package io.nomadtree.server.restore;

import com.google.protobuf.ByteString;
import io.nomadtree.server.archive.ArchiveFormat;
import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.archive.MoveMarkers;
import io.nomadtree.server.objectstore.DamagedObjectException;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStores;
import io.nomadtree.server.proto.ArchiveSegment;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Reads an archive on the thread of a restore.
 *
 * @param parallelism the number of objects that are read at a time
 * @param warningConsumer gets a sentence about each damage that the restore gets around
 */
public record ArchiveReader(
    ObjectStore store, Awaiter awaiter, int parallelism, Consumer<String> warningConsumer) {
  List<String> listDirectory(String directory) {
    return awaiter.await(store.listDirectory(directory));
  }

  /** See {@link ArchiveNames#listNumbered}. */
  List<String> listNumbered(String directory) {
    return awaiter.await(ArchiveNames.listNumbered(store, directory));
  }

  /** Throws a {@link DamagedObjectException} if the object is missing or damaged. */
  <T> T readObject(String name, BiFunction<String, ByteString, T> decoder) {
    return decoder.apply(name, awaiter.await(ObjectStores.getRequiredObject(store, name)));
  }

  CompletableFuture<ArchiveSegment> readSegment(int epoch, int shardId, long position) {
    String name = ArchiveNames.getSegmentName(epoch, shardId, position);
    return ObjectStores.getRequiredObject(store, name)
        .thenApply(content -> ArchiveFormat.decodeSegment(name, content));
  }

  /** Returns a phrase if the cluster of {@code epoch} has gone on without this archive. */
  Optional<String> findMove(int epoch) {
    return awaiter.await(MoveMarkers.listMarkers(store, epoch)).stream()
        .findFirst()
        .map(
            marker ->
                "the cluster has moved its archive or turned it off, as object %s shows, so this location lacks its later commits, revocations and erasures"
                    .formatted(marker));
  }

  void warn(String message) {
    warningConsumer.accept(message);
  }
}
