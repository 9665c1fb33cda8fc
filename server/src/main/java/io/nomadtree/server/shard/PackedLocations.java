package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.shard.ShardKeys.TransactionIndex;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The logged form of the entries that locate and list the transactions of one chunk. Each replica
 * derives their keys and values, so a usual transaction takes 10 bytes of the log in place of 35.
 *
 * <pre>
 * chunk        homeKey chunkTimestamp transaction...
 * transaction  nonce flags [failureTimestamp] [firstAttempt] listing... 0
 * listing      (1 + the code of its index) term verdictTimestamp
 * </pre>
 */
public final class PackedLocations {
  private static final int HAS_FAILED = 1;
  private static final int HAS_FIRST_ATTEMPT = 2;
  private static final int END_OF_LISTINGS = 0;
  private static final int USUAL_TRANSACTION_BYTES = 24;

  private final PackedWriter output;
  private final long homeKey;

  PackedLocations(long homeKey, long chunkTimestamp, int transactionCount) {
    output = new PackedWriter(USUAL_TRANSACTION_BYTES * (1 + transactionCount));
    this.homeKey = homeKey;
    output.writeLong(homeKey);
    output.writeLong(chunkTimestamp);
  }

  /** Starts the chunk's next transaction. {@code failureTimestamp} is 0 for a commit. */
  void beginTransaction(
      TransactionId id, long failureTimestamp, @Nullable TransactionId firstAttempt) {
    if (id.getHomeKey() != homeKey) {
      throw new IllegalArgumentException(
          "transaction " + TransactionIds.format(id) + " is in a chunk of homeKey=" + homeKey);
    }
    output.writeLong(id.getNonce());
    output.writeInt(
        (failureTimestamp != 0 ? HAS_FAILED : 0) | (firstAttempt != null ? HAS_FIRST_ATTEMPT : 0));
    if (failureTimestamp != 0) {
      output.writeLong(failureTimestamp);
    }
    if (firstAttempt != null) {
      output.writeLong(firstAttempt.getHomeKey());
      output.writeLong(firstAttempt.getNonce());
    }
  }

  void addListing(TransactionIndex index, String term, long verdictTimestamp) {
    output.writeInt(1 + index.getCode());
    output.writeUniqueText(term);
    output.writeLong(verdictTimestamp);
  }

  void endTransaction() {
    output.writeInt(END_OF_LISTINGS);
  }

  ByteString build() {
    return output.build();
  }

  /** Passes each key and its serialized {@link TransactionLocation} to {@code sink}. */
  public static void forEachEntry(ByteString packed, BiConsumer<byte[], ByteString> sink) {
    PackedReader input = new PackedReader(packed);
    long homeKey = input.readLong();
    long chunkTimestamp = input.readLong();
    // The values are ranges of one array. Growing it leaves the earlier ones intact.
    WireWriter values = new WireWriter(packed.size());
    for (int index = 0; input.hasNext(); index++) {
      byte[] key = ShardKeys.getTransactionKey(homeKey, input.readLong());
      int flags = input.readInt();
      int start = values.getSize();
      values
          .addFixed64(TransactionLocation.CHUNK_TIMESTAMP_FIELD_NUMBER, chunkTimestamp)
          .addVarint(TransactionLocation.INDEX_FIELD_NUMBER, index);
      if ((flags & HAS_FAILED) != 0) {
        values.addFixed64(TransactionLocation.FAILURE_TIMESTAMP_FIELD_NUMBER, input.readLong());
      }
      ByteString location = values.getContentFrom(start);
      if ((flags & HAS_FIRST_ATTEMPT) != 0) {
        values.addField(
            TransactionLocation.FIRST_ATTEMPT_FIELD_NUMBER,
            TransactionIds.create(input.readLong(), input.readLong()));
      }
      sink.accept(key, (flags & HAS_FIRST_ATTEMPT) == 0 ? location : values.getContentFrom(start));
      for (int code; (code = input.readInt()) != END_OF_LISTINGS; ) {
        sink.accept(
            TransactionIndex.ofCode(code - 1).getKey(input.readUniqueText(), input.readLong()),
            location);
      }
    }
  }
}
