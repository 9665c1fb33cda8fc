package io.nomadtree.cli.backup;

import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.cli.device.EndpointConnection;
import io.nomadtree.client.ServerClient;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.core.Timeline;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.server.auth.TokenIdentity;
import io.nomadtree.server.backup.BackupClient;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BackupResponse;
import io.nomadtree.server.restore.Awaiter;
import io.nomadtree.server.restore.BackupLoader;
import io.nomadtree.server.rpc.KeyRange;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The requests of a backup or restore, of which a fixed number runs at a time. Thread-safe. */
final class ClusterConnection implements AutoCloseable {
  /** Outlasts the restart of a shard's majority. */
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final ClientOptions options;
  private final ExecutorService pool;

  ClusterConnection(ConnectionOptions connection, int parallelism) throws IOException {
    options = EndpointConnection.createClientOptions(connection);
    pool = Executors.newFixedThreadPool(parallelism);
  }

  BackupClient createClient() {
    return new BackupClient(
        request ->
            CompletableFuture.supplyAsync(
                () -> createServer().send("/v1/backup", request, BackupResponse.parser()), pool));
  }

  BackupLoader createLoader() {
    return new BackupLoader(
        createClient(), Awaiter.BLOCKING, TokenIdentity.parse(options.tokens().get()));
  }

  Executor getExecutor() {
    return pool;
  }

  /** Yields a timestamp that covers every acknowledged commit. */
  CompletableFuture<Long> readCurrentTimestamp() {
    ReadRequest root = ReadRequest.newBuilder().setPath("/").setDepth(0).build();
    return createClient()
        .callAllShards(KeyRange.ALL, BackupRequest.newBuilder().setReadState(true))
        .thenApplyAsync(
            shards ->
                shards.stream().anyMatch(shard -> shard.response().getHasStopped())
                    ? shards.stream()
                        .mapToLong(shard -> shard.response().getClock())
                        .max()
                        .orElseThrow()
                    : createServer().readPage(root).getTimestamp(),
            pool);
  }

  Instant readDate(long timestamp) {
    return Instant.ofEpochMilli(
        new Timeline(createServer().getStatus().getTimeCorrections()).toUnixMillis(timestamp));
  }

  @Override
  public void close() {
    pool.shutdownNow();
    options.connection().close();
  }

  /** Each request starts at a random node, so that no single node relays all data. */
  ServerClient createServer() {
    return new ServerClient(options).withTimeout(TIMEOUT);
  }
}
