package io.nomadtree.simulator.deterministic;

import static io.nomadtree.simulator.deterministic.RandomTransactions.ignoreLocalFailure;

import io.nomadtree.client.Device;
import io.nomadtree.client.Retry;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Operations;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Dismisses refusals, and retries them unchanged, with consent or with amendments. */
final class RandomRepairs {
  private final Random random;
  private final RandomTransactions transactions;

  /** Retries whose consent was given on an earlier view of the device. */
  private final Map<SimulatedDevice, Retry> deferredRetries = new HashMap<>();

  RandomRepairs(Random random, RandomTransactions transactions) {
    this.random = random;
    this.transactions = transactions;
  }

  /** Has {@code resolver} resolve one of the refusals of {@code owner}. */
  void resolveRefusal(SimulatedDevice resolver, SimulatedDevice owner) {
    Device device = resolver.getDevice();
    Retry deferred = deferredRetries.remove(resolver);
    List<TransactionRecord> refusals = owner.getDevice().getRefusals();
    if (deferred != null) {
      ignoreLocalFailure(() -> device.retry(deferred));
    } else if (!refusals.isEmpty()) {
      TransactionId id = refusals.get(random.nextInt(refusals.size())).getTransaction().getId();
      ignoreLocalFailure(
          random.nextInt(5) == 0
              ? () -> device.dismiss(id, refusals)
              : () -> retryRefusal(resolver, Retry.of(id, refusals)));
    }
  }

  private void retryRefusal(SimulatedDevice resolver, Retry retry) {
    Device device = resolver.getDevice();
    if (random.nextInt(6) == 0) {
      amendRetry(device, retry);
    }
    for (RetryConflict conflict :
        random.nextInt(4) == 0 ? List.<RetryConflict>of() : device.previewRetry(retry)) {
      if (conflict.consentToken() != null && random.nextInt(8) > 0) {
        retry.consent(conflict);
      } else {
        retry.skipOperation(conflict.operationIndex());
      }
    }
    if (random.nextInt(8) == 0) {
      deferredRetries.put(resolver, retry);
    } else {
      device.retry(retry);
    }
  }

  private void amendRetry(Device device, Retry retry) {
    Transaction original = retry.getOriginals().getFirst();
    int index = random.nextInt(original.getOperationsCount());
    List<NodeId> named = Operations.listNodes(original.getOperations(index));
    NodeId other = device.read(transactions::pickNode);
    switch (random.nextInt(3)) {
      case 0 -> named.stream().limit(1).forEach(node -> retry.redirect(node, other));
      case 1 -> retry.replaceOperation(index, tx -> tx.insert(other, "", Map.of("x", 2)));
      default -> retry.append(tx -> tx.set(tx.insert(other, "", Map.of()), "x", 2));
    }
  }
}
