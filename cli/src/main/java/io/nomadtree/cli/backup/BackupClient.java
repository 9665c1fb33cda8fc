package io.nomadtree.cli.backup;

import io.nomadtree.client.ServerClient;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.core.Timeline;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BackupResponse;
import io.nomadtree.server.rpc.KeyRange;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends the steps of a backup or restore to ranges of placement keys. It needs no shard map: each
 * response says how much of the range its shard covers. Thread-safe.
 */
record BackupClient(ClientOptions options) implements AutoCloseable {
  static final KeyRange FIRST_KEY = new KeyRange(0, 0);

  /** Outlasts the restart of a shard's majority. */
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** The response for the keys of one shard. */
  record Reply(KeyRange range, BackupResponse response) {}

  /** Returns a timestamp that covers every acknowledged commit. */
  long readCurrentTimestamp() {
    return createServer()
        .readPage(ReadRequest.newBuilder().setPath("/").setDepth(0).build())
        .getTimestamp();
  }

  Instant readDate(long timestamp) {
    return Instant.ofEpochMilli(
        new Timeline(createServer().getStatus().getTimeCorrections()).toUnixMillis(timestamp));
  }

  /** Runs the action on the shard that owns the first key of {@code range}. */
  Reply callFirstShard(KeyRange range, BackupRequest.Builder action) {
    BackupRequest request =
        action
            .setFormatVersion(BackupFormat.VERSION)
            .setFirstKey(range.firstKey())
            .setLastKey(range.lastKey())
            .build();
    BackupResponse response = createServer().send("/v1/backup", request, BackupResponse.parser());
    BackupFormat.checkVersions(BackupFormat.VERSION, response.getFormatVersion());
    return new Reply(new KeyRange(range.firstKey(), response.getLastKey()), response);
  }

  /** Runs the action on all of {@code range}, and returns the replies in key order. */
  List<Reply> callAllShards(KeyRange range, BackupRequest.Builder action) {
    List<Reply> replies = new ArrayList<>(List.of(callFirstShard(range, action)));
    while (replies.getLast().range.lastKey() != range.lastKey()) {
      replies.add(callFirstShard(range.getPartFrom(replies.getLast().range.lastKey() + 1), action));
    }
    return replies;
  }

  @Override
  public void close() {
    options.connection().close();
  }

  /** Each request starts at a random node, so that no single node relays all data. */
  private ServerClient createServer() {
    return new ServerClient(options).withTimeout(TIMEOUT);
  }
}
