package io.nomadtree.server.erasure;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Finds the nodes that reverts have created again under another ID. */
public interface CopyFinder {
  record Copy(NodeId original, NodeId copy) {}

  /** Yields the copies of the reverts among {@code creators}, and of those of {@code endings}. */
  CompletableFuture<List<Copy>> findCopies(Set<TransactionId> creators, Set<TransactionId> endings);

  /** Decodes {@code Metadata.node_copies}, which any client can set. */
  static List<Copy> decodeCopies(ByteString encoded) {
    List<Copy> copies = new ArrayList<>();
    for (ByteBuffer ids = encoded.asReadOnlyByteBuffer();
        ids.remaining() >= 2 * NodeId.BYTE_COUNT; ) {
      copies.add(new Copy(NodeId.read(ids), NodeId.read(ids)));
    }
    return copies;
  }
}
