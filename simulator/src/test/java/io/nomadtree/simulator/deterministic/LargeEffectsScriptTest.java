package io.nomadtree.simulator.deterministic;

import io.nomadtree.protocol.TransactionId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Uploads whose transactions are each within the limit on effects, and together above it. */
class LargeEffectsScriptTest extends ScriptedTestBase {
  @Test
  void chunkPastTheLimitOnEffectsCommitsInHalves() {
    share(tx -> tx.set(acme, "photo", "x".repeat(1_000_000)));

    List<TransactionId> ids = List.of(queueEffects(17), queueEffects(17), queueEffects(17));

    ids.forEach(this::assertCommitted);
  }

  /** The effect of each {@code max} has a copy of the field's previous value. */
  private TransactionId queueEffects(int megabyteCount) {
    return queue(tx -> IntStream.range(0, megabyteCount).forEach(_ -> tx.max(acme, "photo", " ")));
  }
}
