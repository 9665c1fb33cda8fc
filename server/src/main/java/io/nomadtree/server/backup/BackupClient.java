package io.nomadtree.server.backup;

import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BackupResponse;
import io.nomadtree.server.rpc.KeyRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Sends the steps of a backup or restore to ranges of placement keys. It needs no shard map: each
 * response says how much of the range its shard covers. Thread-safe.
 *
 * @param transport delivers a request to the shard of its first key, and repeats it after a
 *     transient failure
 */
public record BackupClient(Function<BackupRequest, CompletableFuture<BackupResponse>> transport) {
  public static final KeyRange FIRST_KEY = new KeyRange(0, 0);

  /** The response for the keys of one shard. */
  public record Reply(KeyRange range, BackupResponse response) {}

  /** Runs the action on the shard that owns the first key of {@code range}. */
  public CompletableFuture<Reply> callFirstShard(KeyRange range, BackupRequest.Builder action) {
    BackupRequest request =
        action
            .clone()
            .setFormatVersion(BackupFormat.VERSION)
            .setMaxStoredVersion(BackupFormat.STORED_VERSION)
            .setFirstKey(range.firstKey())
            .setLastKey(range.lastKey())
            .build();
    return transport
        .apply(request)
        .thenApply(
            response -> {
              BackupFormat.checkVersions(BackupFormat.VERSION, response.getFormatVersion());
              return new Reply(new KeyRange(range.firstKey(), response.getLastKey()), response);
            });
  }

  /** Runs the action on all of {@code range}, and yields the replies in key order. */
  public CompletableFuture<List<Reply>> callAllShards(
      KeyRange range, BackupRequest.Builder action) {
    BackupRequest.Builder copy = action.clone();
    return callFirstShard(range, copy)
        .thenCompose(
            first ->
                first.range.equals(range)
                    ? CompletableFuture.completedFuture(List.of(first))
                    : callAllShards(range.getPartFrom(first.range.lastKey() + 1), copy)
                        .thenApply(
                            rest -> Stream.concat(Stream.of(first), rest.stream()).toList()));
  }
}
