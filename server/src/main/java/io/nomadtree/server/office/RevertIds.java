package io.nomadtree.server.office;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.erasure.CopyFinder;
import io.nomadtree.server.shard.TransactionStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The IDs of reverts, and of the nodes that they create again. A revert's nonce derives from the
 * reversed commit and its home key from the nonce, both with the cluster's secret. So the ID alone
 * proves that a transaction is a revert, and no device can claim that its node is a copy.
 */
record RevertIds(ClusterAccess cluster, IdempotencyKeys keys) implements CopyFinder {
  private static final int MAX_CONCURRENT_READ_COUNT = 16;

  /** All administrators derive the same ID, also for a commit that was resent after a restore. */
  TransactionId deriveRevertId(TransactionId firstAttempt) {
    long nonce = deriveKey(TransactionIds.format(firstAttempt));
    return TransactionIds.create(deriveHomeKey(nonce), nonce);
  }

  boolean isRevertId(TransactionId id) {
    return id.getHomeKey() == deriveHomeKey(id.getNonce());
  }

  /** Returns the value of {@code Metadata.node_copies}. */
  static ByteString encodeCopies(Map<NodeId, NodeId> copiesByOriginal) {
    List<ByteString> ids = new ArrayList<>();
    copiesByOriginal.forEach(
        (original, copy) -> {
          if (!copy.equals(original)) {
            ids.add(original.toBytes());
            ids.add(copy.toBytes());
          }
        });
    return ByteString.copyFrom(ids);
  }

  @Override
  public CompletableFuture<List<Copy>> findCopies(
      Set<TransactionId> creators, Set<TransactionId> endings) {
    return CompletableFuture.supplyAsync(
        () ->
            Stream.concat(
                    creators.stream().filter(this::isRevertId),
                    cluster.findFirstAttempts(endings).values().stream().map(this::deriveRevertId))
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_READ_COUNT, this::readCopies))
                .flatMap(List::stream)
                .toList(),
        cluster.runtime().executor());
  }

  private List<Copy> readCopies(TransactionId revert) {
    return cluster
        .readTransaction(
            revert,
            stored ->
                CopyFinder.decodeCopies(
                    TransactionStore.parseTransaction(stored).getMetadata().getNodeCopies()))
        .orElse(List.of());
  }

  private long deriveHomeKey(long nonce) {
    return deriveKey("revert\n" + nonce);
  }

  private long deriveKey(String text) {
    return keys.deriveId(cluster.withPrincipal(Principal.createAdministrator("")), text).getNonce();
  }
}
