package io.nomadtree.server.erasure;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Finds the nodes that reverts have created again under another ID. */
public interface CopyFinder {
  record Copy(NodeId original, NodeId copy) {}

  /** Yields the copies of the reverts among {@code creators}, and of those of {@code endings}. */
  CompletableFuture<List<Copy>> findCopies(Set<TransactionId> creators, Set<TransactionId> endings);
}
