package io.nomadtree.server.backup;

import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BackupSection;
import io.nomadtree.server.proto.ReadBackupPage;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.Epochs;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Reads all pages of a running cluster at one timestamp. Each section of each shard is a stream
 * with one request in progress, which continues across leader changes and splits. For one use.
 */
public final class BackupWriter {
  /** History at or below {@code horizon} can be missing. */
  public record Snapshot(long timestamp, long horizon, Epochs epochs) {}

  private final BackupClient client;
  private final Executor executor;
  private final BiConsumer<BackupSection, BackupClient.Reply> pageConsumer;
  private final AtomicLong horizon = new AtomicLong();
  private volatile Epochs epochs = Epochs.INITIAL;

  /**
   * {@code pageConsumer} runs on any thread, but never concurrently for one section and first key.
   */
  public BackupWriter(
      BackupClient client,
      Executor executor,
      BiConsumer<BackupSection, BackupClient.Reply> pageConsumer) {
    this.client = client;
    this.executor = executor;
    this.pageConsumer = pageConsumer;
  }

  /** {@code timestampSource} yields one that covers every commit acknowledged before its call. */
  public CompletableFuture<Snapshot> writeBackup(
      Supplier<CompletableFuture<Long>> timestampSource) {
    return client
        .callAllShards(KeyRange.ALL, BackupRequest.newBuilder().setReadState(true))
        .thenCompose(
            shards -> {
              epochs = new Epochs(shards.getFirst().response().getEpochState());
              // With the ranges known, the slower steps need not find one shard after the other.
              List<KeyRange> ranges = shards.stream().map(BackupClient.Reply::range).toList();
              // A pin that is read later can have passed the base of a commit that the backup
              // lacks.
              return new Streams()
                  .copySections(ranges, ReadBackupPage.newBuilder(), BackupSection.DEVICES)
                  .thenCompose(_ -> timestampSource.get())
                  .thenCompose(timestamp -> copySnapshot(timestamp, ranges));
            });
  }

  private CompletableFuture<Snapshot> copySnapshot(long timestamp, List<KeyRange> ranges) {
    ReadBackupPage.Builder page = ReadBackupPage.newBuilder().setTimestamp(timestamp);
    // A coordinator's verdict is logged before any participant unlocks, so all shards come first.
    BackupRequest.Builder seal = BackupRequest.newBuilder().setSeal(timestamp);
    return Futures.collect(ranges.stream().map(range -> client.callAllShards(range, seal)).toList())
        .thenCompose(
            seals ->
                new Streams()
                    .copySections(
                        seals.stream()
                            .flatMap(List::stream)
                            .map(BackupClient.Reply::range)
                            .toList(),
                        page,
                        BackupSection.TREE,
                        BackupSection.TRANSACTIONS))
        .thenCompose(
            _ -> {
              // The horizon can pass a consumer's position that is read earlier.
              Snapshot snapshot = new Snapshot(timestamp, horizon.get(), epochs);
              return new Streams()
                  .copySections(List.of(BackupClient.FIRST_KEY), page, BackupSection.SETTINGS)
                  .thenApply(_ -> snapshot);
            });
  }

  /** Streams that run in parallel. The first failure ends them all. */
  private final class Streams {
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private final AtomicInteger pendingCount = new AtomicInteger(1);

    CompletableFuture<Void> copySections(
        List<KeyRange> ranges, ReadBackupPage.Builder page, BackupSection... sections) {
      for (KeyRange range : ranges) {
        for (BackupSection section : sections) {
          startRequest(range, page.setSection(section).build());
        }
      }
      endRequest();
      return result;
    }

    private void startRequest(KeyRange range, ReadBackupPage page) {
      if (result.isDone()) {
        return;
      }
      pendingCount.incrementAndGet();
      BackupRequest.Builder request =
          BackupRequest.newBuilder().setEpoch(epochs.getCurrent()).setReadPage(page);
      var _ =
          Futures.composeOn(
                  executor,
                  () ->
                      client
                          .callFirstShard(range, request)
                          .thenAccept(reply -> handleReply(range, page, reply)))
              .whenComplete(
                  (_, error) -> {
                    if (error != null) {
                      result.completeExceptionally(error);
                    }
                    endRequest();
                  });
    }

    private void handleReply(KeyRange range, ReadBackupPage page, BackupClient.Reply reply) {
      if (!reply.range().equals(range)) {
        // Another shard has the upper keys. They are complete up to this page's position.
        startRequest(range.getPartFrom(reply.range().lastKey() + 1), page);
      }
      horizon.accumulateAndGet(reply.response().getHorizon(), Math::max);
      pageConsumer.accept(page.getSection(), reply);
      if (!reply.response().getNextPosition().isEmpty()) {
        startRequest(
            reply.range(),
            page.toBuilder().setPosition(reply.response().getNextPosition()).build());
      }
    }

    private void endRequest() {
      if (pendingCount.decrementAndGet() == 0) {
        result.complete(null);
      }
    }
  }
}
