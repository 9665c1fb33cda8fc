package io.nomadtree.server.validation;

import io.nomadtree.core.codec.DecodedTransaction;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.Messages;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * What a chain holds of a stored transaction in place of its operations. It shares no bytes with
 * the stored chunk. Immutable.
 */
final class PredecessorSummary {
  /** Includes the link that an evaluation makes of it. */
  private static final int BASE_HEAP_BYTES = 768;

  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 8;

  /** In this summary, and in an {@link OperationIndex}. */
  private static final int HEAP_BYTES_PER_HASH = Integer.BYTES + Long.BYTES;

  final Transaction envelope;
  final Verdict verdict;
  final String uploader;
  final String author;

  /** It is 0 if the operations are pruned. */
  final int operationCount;

  final boolean hasEnding;
  final boolean hasMisleadingOperation;
  final boolean hasMergeWithChildren;

  /**
   * The distinct {@link Fact#computeHash hashes} of the facts that it named, except on the nodes
   * that it inserted, whose IDs have its nonce.
   */
  final int[] factHashes;

  PredecessorSummary(StoredTransaction stored, DecodedTransaction transaction) {
    envelope = TransactionStore.copyEnvelope(transaction.envelope());
    verdict = Messages.parse(Verdict.parser(), stored.getVerdict().toByteArray());
    uploader = stored.getAuthor();
    author = stored.getFirstAuthor().isEmpty() ? uploader : stored.getFirstAuthor();
    operationCount = transaction.operations().size();
    hasEnding = stored.getHasEnding() || transaction.hasEnding();
    ChainLink link = ChainLink.createStored(envelope, verdict, uploader, author, 0, -1);
    IntStream.Builder hashes = IntStream.builder();
    boolean hasMisleading = false;
    boolean hasMerge = false;
    for (int index = 0; index < operationCount; index++) {
      OwnOperation own = OwnOperation.create(link, transaction, index);
      hasMisleading |= own.isMisleading();
      hasMerge |= own.isMergeWithChildren();
      for (Fact fact : own.listNamedFacts()) {
        if (fact.node().group() != envelope.getId().getNonce()) {
          hashes.add(fact.computeHash());
        }
      }
    }
    hasMisleadingOperation = hasMisleading;
    hasMergeWithChildren = hasMerge;
    factHashes = removeDuplicates(hashes.build().toArray());
  }

  long estimateHeapBytes() {
    long encodedBytes = (long) envelope.getSerializedSize() + verdict.getSerializedSize();
    return BASE_HEAP_BYTES
        + HEAP_BYTES_PER_ENCODED_BYTE * encodedBytes
        + (long) HEAP_BYTES_PER_HASH * factHashes.length;
  }

  private static int[] removeDuplicates(int[] values) {
    Arrays.sort(values);
    int count = 0;
    for (int value : values) {
      if (count == 0 || values[count - 1] != value) {
        values[count++] = value;
      }
    }
    return Arrays.copyOf(values, count);
  }
}
