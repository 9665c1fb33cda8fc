package io.nomadtree.server.erasure;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.nomadtree.server.objectstore.DamagedObjectException;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.shard.Leadership;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The erasures' objects in the archive, from which a restore to any cut repeats them. An instance
 * is confined to the scheduler of the root's shard.
 */
public final class ErasureCopies {
  private static final Pattern NAME = Pattern.compile(ErasureArchive.DIRECTORY + "[0-9a-f]{16}");

  private final Leadership leadership;
  private final ErasureRegistry registry;

  /** The erasures that the last listing has found, or that were written after it. */
  private Set<Long> checkedIds = Set.of();

  ErasureCopies(Leadership leadership, ErasureRegistry registry) {
    this.leadership = leadership;
    this.registry = registry;
  }

  /**
   * Writes the erasures that {@code store} lacks, also complete ones, and yields the count of all.
   * Without {@code listsStore}, it sends no request unless an erasure is new.
   */
  public CompletableFuture<Integer> ensureAll(ObjectStore store, boolean listsStore) {
    List<StoredErasure> erasures = registry.listErasures(each -> each.getThrough() != 0);
    if (erasures.isEmpty() || (!listsStore && erasures.stream().allMatch(this::isChecked))) {
      return CompletableFuture.completedFuture(erasures.size());
    }
    return listNames(store)
        .thenApply(Set::copyOf)
        .thenComposeAsync(
            names ->
                registry.runInOrder(
                    erasures.stream().filter(each -> !names.contains(getName(each))).toList(),
                    each -> writeCopy(store, each)),
            leadership)
        .thenApplyAsync(
            _ -> {
              checkedIds = erasures.stream().map(StoredErasure::getId).collect(Collectors.toSet());
              return erasures.size();
            },
            leadership);
  }

  CompletableFuture<Void> writeCopy(ObjectStore store, StoredErasure erasure) {
    return store.putObject(getName(erasure), registry.loadDocument(erasure).toByteString());
  }

  private boolean isChecked(StoredErasure erasure) {
    return checkedIds.contains(erasure.getId());
  }

  private static String getName(StoredErasure erasure) {
    return ErasureArchive.DIRECTORY + ErasureRegistry.formatId(erasure.getId());
  }

  /** Yields the names of the objects, without the files of other programs. */
  public static CompletableFuture<List<String>> listNames(ObjectStore store) {
    return store
        .listDirectory(ErasureArchive.DIRECTORY)
        .thenApply(names -> names.stream().filter(NAME.asMatchPredicate()).toList());
  }

  public static ErasureDocument decodeDocument(String name, ByteString content) {
    try {
      return ErasureDocument.parseFrom(content);
    } catch (InvalidProtocolBufferException _) {
      throw new DamagedObjectException(name, "is damaged: its message cannot be parsed");
    }
  }
}
