package io.nomadtree.server.inspection;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.ConsumerList;
import io.nomadtree.server.proto.ConsumerUpdate;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredConsumer;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ReadGate;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The named consumers of the change feed, on the root's shard. Requests run one after another, so
 * each sees the logged result of the previous one. Confined to the shard's scheduler.
 */
final class ConsumerRegistry {
  private static final int MAX_CONSUMER_COUNT = 1000;

  private final Leadership leadership;
  private final ReadGate gate;
  private CompletableFuture<?> lastRequest = CompletableFuture.completedFuture(null);

  ConsumerRegistry(Leadership leadership, ReadGate gate) {
    this.gate = gate;
    this.leadership = leadership;
  }

  /** Completes once the update is durable. */
  CompletableFuture<ConsumerList> update(ConsumerUpdate update) {
    return enqueue(() -> applyUpdate(update).thenApply(_ -> listConsumers(update)));
  }

  /**
   * Logs {@code planned} as this shard's horizon, unless a consumer or a read needs a lower one,
   * and completes with the lower one. No consumer can be created below that afterwards.
   */
  CompletableFuture<Long> advanceHorizon(long planned) {
    return enqueue(
        () -> {
          long horizon =
              loadConsumers(ShardKeys.getConsumerPrefix()).getConsumersList().stream()
                  .mapToLong(this::getSharedPosition)
                  .reduce(Math.min(planned, gate.getLowestTimestampInUse()), Math::min);
          return leadership.advanceHorizon(horizon).thenApply(_ -> horizon);
        });
  }

  /** Completes with the horizon. Unless that exceeds {@code timestamp}, the lease holds. */
  CompletableFuture<Long> renewLease(long timestamp) {
    return enqueue(
        () ->
            gate.renewLocalLease(timestamp)
                .thenApply(_ -> leadership.getState().getCounters().getHorizon()));
  }

  private <T> CompletableFuture<T> enqueue(Supplier<CompletableFuture<T>> request) {
    CompletableFuture<T> result =
        lastRequest
            .handle((_, _) -> request)
            .thenComposeAsync(Supplier::get, leadership.getExecutor());
    lastRequest = result;
    return result;
  }

  private CompletableFuture<Void> applyUpdate(ConsumerUpdate update) {
    StoredConsumer requested = update.getConsumer();
    byte[] key = ShardKeys.getConsumerKey(requested.getName());
    StoredConsumer stored = Messages.load(StoredConsumer.parser(), getStore(), key);
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    switch (update.getAction()) {
      case CREATE -> {
        if (stored == null) {
          checkCapacity();
          if (requested.getPosition() != 0) {
            leadership.getState().checkRetained(requested.getPosition());
          }
          ShardState.addPut(writes, key, requested);
        }
      }
      case ADVANCE -> {
        if (stored != null && isAdvance(stored, requested)) {
          ShardState.addPut(
              writes, key, requested.toBuilder().setSubject(stored.getSubject()).build());
        }
      }
      case DELETE -> ShardState.addDelete(writes, key);
      case LIST, GET, ACTION_UNSPECIFIED, UNRECOGNIZED -> {}
    }
    return writes.getPutKeysCount() + writes.getDeletedKeysCount() == 0
        ? leadership.confirm()
        : leadership.append(ShardEntry.newBuilder().setWrites(writes));
  }

  /**
   * A position of an earlier epoch counts up to the backup, and any cursor of the current one
   * confirms the restore.
   */
  private boolean isAdvance(StoredConsumer stored, StoredConsumer requested) {
    Epochs epochs = leadership.getState().getEpochs();
    long position = getSharedPosition(stored);
    return requested.getPosition() > position
        || (requested.getPosition() == position
            && (requested.getEpoch() != stored.getEpoch() || requested.getIsReaderEmpty())
            && requested.getEpoch() == epochs.getCurrent());
  }

  /** Returns the timestamp after which {@code consumer} has to read or reread the events. */
  private long getSharedPosition(StoredConsumer consumer) {
    return Math.min(
        consumer.getPosition(),
        leadership.getState().getEpochs().getSharedThrough(consumer.getEpoch()));
  }

  private void checkCapacity() {
    if (loadConsumers(ShardKeys.getConsumerPrefix()).getConsumersCount() >= MAX_CONSUMER_COUNT) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the cluster has its limit of " + MAX_CONSUMER_COUNT + " consumers");
    }
  }

  private ConsumerList listConsumers(ConsumerUpdate update) {
    return loadConsumers(
        update.getAction() == ConsumerUpdate.Action.LIST
            ? ShardKeys.getConsumerPrefix()
            : ShardKeys.getConsumerKey(update.getConsumer().getName()));
  }

  private ConsumerList loadConsumers(byte[] prefix) {
    ConsumerList.Builder list = ConsumerList.newBuilder();
    Messages.forEach(StoredConsumer.parser(), getStore(), prefix, list::addConsumers);
    return list.build();
  }

  private KeyValueStore getStore() {
    return leadership.getState().getStore();
  }
}
