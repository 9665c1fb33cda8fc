package io.nomadtree.server.erasure;

import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.rpc.Futures;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The failures of the steps that concern one erasure, which must not stop the others. Confined to
 * the scheduler of the root's shard.
 */
final class ErasureErrors {
  private static final Logger LOGGER = LoggerFactory.getLogger(ErasureErrors.class);

  private final Executor scheduler;
  private final Map<Long, String> messagesById = new HashMap<>();

  ErasureErrors(Executor scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Runs {@code step}, records its outcome for {@code erasure}, and yields whether it succeeded.
   */
  CompletableFuture<Boolean> isolate(
      StoredErasure erasure, Supplier<CompletableFuture<Void>> step) {
    return Futures.composeOn(scheduler, step)
        .handleAsync(
            (_, error) -> {
              if (error == null) {
                messagesById.remove(erasure.getId());
                return true;
              }
              String message = String.valueOf(Futures.toError(error).getMessage());
              if (!message.equals(messagesById.put(erasure.getId(), message))) {
                LOGGER.warn(
                    "A step of erasure {} has failed, and will be repeated: {}",
                    ErasureRegistry.formatId(erasure.getId()),
                    message);
              }
              return false;
            },
            scheduler);
  }

  Optional<String> findMessage(StoredErasure erasure) {
    return Optional.ofNullable(messagesById.get(erasure.getId()));
  }
}
