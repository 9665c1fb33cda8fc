package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayList;
import java.util.List;

/**
 * A serialized {@link StoredTransaction}, with what a reader needs to select it. Immutable.
 *
 * @param bytes a range of the chunk, which it keeps in memory
 * @param chunkBytes the size of that chunk
 * @param timestamp that of the verdict
 */
public record EncodedTransaction(ByteString bytes, int chunkBytes, long timestamp, long homeKey) {
  /** Returns the transactions of a serialized {@link StoredChunk}. */
  static List<EncodedTransaction> splitChunk(byte[] chunk) {
    List<EncodedTransaction> transactions = new ArrayList<>();
    WireReader items = new WireReader(chunk, 0, chunk.length);
    while (items.findField(StoredChunk.TRANSACTIONS_FIELD_NUMBER)) {
      WireReader verdict = openField(items.openMessage(), StoredTransaction.VERDICT_FIELD_NUMBER);
      WireReader id = openField(verdict.copy(), Verdict.TRANSACTION_FIELD_NUMBER);
      transactions.add(
          new EncodedTransaction(
              items.getBytes(),
              chunk.length,
              readScalar(verdict, Verdict.TIMESTAMP_FIELD_NUMBER),
              readScalar(id, TransactionId.HOME_KEY_FIELD_NUMBER)));
    }
    return transactions;
  }

  private static WireReader openField(WireReader message, int fieldNumber) {
    return message.findField(fieldNumber) ? message.openMessage() : message;
  }

  private static long readScalar(WireReader message, int fieldNumber) {
    return message.findField(fieldNumber) ? message.getScalar() : 0;
  }

  /** The result shares the bytes. */
  public StoredTransaction parse() {
    return Messages.parse(StoredTransaction.parser(), bytes);
  }
}
