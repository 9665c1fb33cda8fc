package io.nomadtree.server.shard;

import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Operations;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;

/**
 * Identifies operations by what their author requested, which a retry keeps unless it amends or
 * redirects them. What an operation observed is left out, because consent renews that.
 */
public final class OperationHashes {
  private OperationHashes() {}

  /** Returns one hash for each operation of {@code transaction}. */
  public static List<Long> computeHashes(Transaction transaction) {
    MessageDigest digest = Hashes.createSha256();
    List<Long> hashes = new ArrayList<>(transaction.getOperationsCount());
    for (int index = 0; index < transaction.getOperationsCount(); index++) {
      byte[] request = getRequest(transaction, index).toByteArray();
      hashes.add(ByteBuffer.wrap(digest.digest(request)).getLong());
    }
    return hashes;
  }

  private static Operation getRequest(Transaction transaction, int index) {
    Operation.Builder operation =
        Operations.mapReferences(
                transaction.getOperations(index),
                reference ->
                    reference.toBuilder()
                        .clearPinnedTimestamp()
                        .clearIsObserved()
                        .clearIsCopy()
                        .build())
            .toBuilder()
            .clearIsReplayed();
    switch (operation.getKindCase()) {
      case INSERT -> {
        Insert insert = operation.getInsert();
        if (insert.getId().isEmpty() && insert.getParent().size() == NodeId.BYTE_COUNT) {
          NodeId id = NodeId.ofInserted(transaction.getId(), index, insert);
          operation.getInsertBuilder().setId(id.toBytes());
        }
      }
      case SET -> operation.getSetBuilder().clearObservation();
      case REPOINT -> operation.getRepointBuilder().clearObservation();
      case MOVE -> operation.getMoveBuilder().clearObservedParent();
      case RENAME -> operation.getRenameBuilder().clearObservedName();
      case ADD -> operation.getAddBuilder().clearPredictsFallback();
      case EXPECT -> operation.getExpectBuilder().clearPredictsFallback();
      case EXPECT_CHILDREN -> operation.getExpectChildrenBuilder().clearObservedHash();
      case DELETE ->
          operation.getDeleteBuilder().clearObservedHash().clearObservedNodes().clearCoverage();
      case MERGE -> operation.getMergeBuilder().clearObservedHash().clearObservedNodes();
      case ENSURE, MAX, MIN, RESOLVE, KIND_NOT_SET -> {}
    }
    return operation.build();
  }
}
