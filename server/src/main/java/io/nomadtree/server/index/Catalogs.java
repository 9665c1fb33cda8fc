package io.nomadtree.server.index;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.IndexCatalog;
import io.nomadtree.server.proto.IndexDefinition;
import io.nomadtree.server.proto.IndexRequest;
import io.nomadtree.server.proto.IndexedField;
import io.nomadtree.server.proto.ShardIndexes;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.ShardRouter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and changes the declared indexes, from any node. It checks no authorization. Thread-safe.
 *
 * @param subject the caller, whose requests fail once it is revoked
 */
public record Catalogs(ShardRouter router, String subject) {
  private static final int MAX_INDEX_COUNT = 32;

  public static @Nullable IndexDefinition findIndex(IndexCatalog catalog, String name) {
    return catalog.getIndexesList().stream()
        .filter(index -> index.getName().equals(name))
        .findFirst()
        .orElse(null);
  }

  /** Returns how many of {@code shards} have yet to finish the build of {@code index}. */
  public static int countBuildingShards(
      IndexCatalog catalog, IndexDefinition index, List<ShardIndexes> shards) {
    int count = 0;
    for (ShardIndexes shard : shards) {
      IndexedField field =
          EntryUpdates.findField(shard, catalog.getFieldIdsOrThrow(index.getField()));
      count += field != null && field.hasCompleteFrom() ? 0 : 1;
    }
    return count;
  }

  public CompletableFuture<IndexCatalog> readCatalog() {
    return callRoot(IndexRequest.newBuilder().setReadCatalog(true));
  }

  public CompletableFuture<List<ShardIndexes>> readShardStates() {
    return router
        .callAll(wrapRequest(IndexRequest.newBuilder().setReadState(true)))
        .thenApply(replies -> replies.stream().map(reply -> reply.getIndex().getState()).toList());
  }

  /**
   * Declares {@code index}, which the shards then build in the background.
   *
   * @param mayReplace whether another index with its name is replaced, or else an error
   * @param expectedVersion a change fails unless the catalog has this version
   */
  public CompletableFuture<IndexCatalog> createIndex(
      IndexDefinition index, boolean mayReplace, OptionalInt expectedVersion) {
    return updateCatalog(
        expectedVersion,
        indexes -> {
          boolean existed = indexes.contains(index);
          if (indexes.removeIf(other -> other.getName().equals(index.getName()))
              && !existed
              && !mayReplace) {
            throw new NomadtreeException(
                ErrorCode.ID_REUSED,
                "index \"%s\" exists with another definition; replace or drop it"
                    .formatted(index.getName()));
          }
          indexes.add(index);
        });
  }

  /** Succeeds also if there is no such index. */
  public CompletableFuture<IndexCatalog> dropIndex(String name, OptionalInt expectedVersion) {
    return updateCatalog(
        expectedVersion, indexes -> indexes.removeIf(index -> index.getName().equals(name)));
  }

  private CompletableFuture<IndexCatalog> updateCatalog(
      OptionalInt expectedVersion, Consumer<List<IndexDefinition>> edit) {
    return readCatalog().thenCompose(current -> applyEdit(current, expectedVersion, edit));
  }

  /** The root's shard answers with its catalog, so the edit is repeated until that includes it. */
  private CompletableFuture<IndexCatalog> applyEdit(
      IndexCatalog current, OptionalInt expectedVersion, Consumer<List<IndexDefinition>> edit) {
    List<IndexDefinition> indexes = new ArrayList<>(current.getIndexesList());
    edit.accept(indexes);
    indexes.sort(Comparator.comparing(IndexDefinition::getName));
    if (indexes.equals(current.getIndexesList())) {
      return CompletableFuture.completedFuture(current);
    }
    if (expectedVersion.orElse(current.getVersion()) != current.getVersion()) {
      throw new NomadtreeException(
          ErrorCode.GUARD_FALSE_AT_BASE,
          "the indexes have version %d, not %d; read them again"
              .formatted(current.getVersion(), expectedVersion.getAsInt()));
    }
    if (indexes.size() > MAX_INDEX_COUNT) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED, "the cluster has its limit of " + MAX_INDEX_COUNT + " indexes");
    }
    IndexCatalog.Builder next =
        IndexCatalog.newBuilder().setVersion(current.getVersion() + 1).addAllIndexes(indexes);
    for (IndexDefinition index : indexes) {
      next.putFieldIds(
          index.getField(), current.getFieldIdsOrDefault(index.getField(), next.getVersion()));
    }
    return callRoot(IndexRequest.newBuilder().setReplaceCatalog(next))
        .thenCompose(stored -> applyEdit(stored, expectedVersion, edit));
  }

  private CompletableFuture<IndexCatalog> callRoot(IndexRequest.Builder request) {
    return router
        .callOwner(NodeId.ROOT.placementKey(), wrapRequest(request))
        .thenApply(reply -> reply.getIndex().getCatalog());
  }

  ShardRequest.Builder wrapRequest(IndexRequest.Builder request) {
    return ShardRequest.newBuilder().setIndex(request.setSubject(subject));
  }
}
