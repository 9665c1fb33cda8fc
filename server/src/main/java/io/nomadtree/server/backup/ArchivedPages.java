package io.nomadtree.server.backup;

import com.google.protobuf.ByteString;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.proto.BackupRecord;
import io.nomadtree.server.proto.BackupResponse;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.Leadership;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the pages of a restore from this node's own archive. If that fails for any reason, the
 * response has {@code lacks_page}, and the command reads the page from its source. Confined to the
 * shard's scheduler.
 */
final class ArchivedPages {
  private record Load(String name, KeyRange range) {}

  private final Leadership leadership;
  private final Restorer restorer;
  private final @Nullable ObjectStore archive;
  private final Map<Load, CompletableFuture<BackupResponse>> runningLoads = new HashMap<>();

  /** {@code archive} is null if the node has none. */
  ArchivedPages(Leadership leadership, Restorer restorer, @Nullable ObjectStore archive) {
    this.leadership = leadership;
    this.restorer = restorer;
    this.archive = archive;
  }

  /** Yields a response with the keys of the page's records. */
  CompletableFuture<BackupResponse.Builder> checkPage(String name) {
    return usePage(
        name,
        page ->
            CompletableFuture.supplyAsync(
                () -> {
                  KeyRange keys = findKeys(BackupFormat.decodePage(page).getRecordsList());
                  return BackupResponse.newBuilder()
                      .setPageFirstKey(keys.firstKey())
                      .setPageLastKey(keys.lastKey());
                },
                leadership.getEnvironment().getBulkPool()));
  }

  /**
   * The command repeats a slow request, which then joins the first instead of adding to the load.
   */
  CompletableFuture<BackupResponse.Builder> restorePage(String name, KeyRange range) {
    Load load = new Load(name, range);
    CompletableFuture<BackupResponse> response = runningLoads.get(load);
    if (response == null) {
      response =
          usePage(
                  name,
                  page ->
                      restorer.restorePage(page, range).thenApply(_ -> BackupResponse.newBuilder()))
              .thenApply(BackupResponse.Builder::build);
      runningLoads.put(load, response);
      var _ = response.whenCompleteAsync((_, _) -> runningLoads.remove(load), leadership);
    }
    return response.thenApply(BackupResponse::toBuilder);
  }

  private CompletableFuture<BackupResponse.Builder> usePage(
      String name, Function<ByteString, CompletableFuture<BackupResponse.Builder>> action) {
    CompletableFuture<Optional<ByteString>> page =
        archive == null
            ? CompletableFuture.completedFuture(Optional.empty())
            : Futures.composeOn(leadership, () -> archive.getObject(name))
                .exceptionally(_ -> Optional.empty());
    return page.thenComposeAsync(
        content ->
            content
                .map(action)
                .orElseGet(
                    () ->
                        CompletableFuture.completedFuture(
                            BackupResponse.newBuilder().setLacksPage(true))),
        leadership.getExecutor());
  }

  private static KeyRange findKeys(List<BackupRecord> records) {
    if (records.isEmpty() || !records.stream().allMatch(BackupRecord::hasPlacementKey)) {
      return KeyRange.ALL;
    }
    List<Long> keys =
        records.stream().map(BackupRecord::getPlacementKey).sorted(Long::compareUnsigned).toList();
    return new KeyRange(keys.getFirst(), keys.getLast());
  }
}
