package io.nomadtree.server.backup;

import com.google.protobuf.ByteString;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.proto.BackupRecord;
import io.nomadtree.server.proto.BackupResponse;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.Leadership;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the pages of a restore from this node's own archive. If that fails for any reason, the
 * response has {@code lacks_page}, and the command reads the page from its source.
 *
 * @param archive null if the node has none
 */
record ArchivedPages(Leadership leadership, Restorer restorer, @Nullable ObjectStore archive) {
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

  CompletableFuture<BackupResponse.Builder> restorePage(String name, KeyRange range) {
    return usePage(
        name,
        page -> restorer.restorePage(page, range).thenApply(_ -> BackupResponse.newBuilder()));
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
