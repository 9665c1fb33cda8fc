package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.server.proto.RecordKey;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.tree.ChangeLog;
import io.nomadtree.server.tree.EncodedWrite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;

/**
 * The stored form of a {@link StoredChunk}. A chunk of one large commit, as of an import,
 * <em>shares</em> the fields of its inserts with the records on its own shard: it has one empty
 * field in their place. So whatever changes or deletes such a record replaces the chunk first:
 * pruning, an erasure and a split.
 */
public final class ChunkCodec {
  private static final ByteString SHARED_FIELDS =
      new WireWriter(2).beginField(Insert.FIELDS_FIELD_NUMBER, 0).buildByteString();

  private ChunkCodec() {}

  public static ByteString encode(StoredChunk chunk) {
    return Chunks.compress(chunk.toByteArray());
  }

  /**
   * Returns {@code chunk} without the fields that {@code records} have too.
   *
   * @param chunk has one transaction, in the canonical encoding
   * @param records those of its records that are on its shard
   */
  public static StoredChunk shareFields(StoredChunk chunk, List<EncodedWrite> records) {
    Map<Integer, ByteString> storedFields = listFields(records);
    if (storedFields.isEmpty()) {
      return chunk;
    }
    StoredChunk.Builder result =
        replaceFields(
            chunk,
            (index, fields) -> fields.equals(storedFields.get(index)) ? SHARED_FIELDS : fields);
    for (EncodedWrite record : records) {
      if (record.hasBlocks()) {
        result
            .addSharedRecordsBuilder()
            .setPlacementKey(record.getPlacementKey())
            .setPartIndex(record.getPartIndex());
      }
    }
    return result.setCompleteSize(chunk.getSerializedSize()).build();
  }

  /** The result has all verdicts and envelopes, and can lack the fields of inserts. */
  public static StoredChunk decodeWithoutSharedFields(byte[] value) {
    return Messages.parse(StoredChunk.parser(), Chunks.decompress(value, _ -> {}));
  }

  /** Decodes the chunk of a decision that has written the serialized {@code records}. */
  public static StoredChunk decodeDecided(ByteString value, List<ByteString> records) {
    StoredChunk chunk = decodeWithoutSharedFields(value.toByteArray());
    return chunk.getSharedRecordsCount() == 0
        ? chunk
        : restoreFields(chunk, records.stream().map(EncodedWrite::new).toList());
  }

  /** Throws {@code UNAVAILABLE} if {@code value} shares fields, and has been replaced. */
  public static StoredChunk decodeStored(KeyValueStore store, byte[] value) {
    return decodeStored(store, value, _ -> {});
  }

  /** {@code reserver} gets the size of the chunk before that is allocated. */
  static StoredChunk decodeStored(KeyValueStore store, byte[] value, LongConsumer reserver) {
    return Messages.parse(StoredChunk.parser(), decompressStored(store, value, reserver));
  }

  /** As {@link #decodeStored}, without parsing the result. */
  static byte[] decompressStored(KeyValueStore store, byte[] value, LongConsumer reserver) {
    byte[] bytes = Chunks.decompress(value, reserver);
    if (!new WireReader(bytes, 0, bytes.length)
        .findField(StoredChunk.SHARED_RECORDS_FIELD_NUMBER)) {
      return bytes;
    }
    StoredChunk chunk = Messages.parse(StoredChunk.parser(), bytes);
    // The records, their fields, the transaction and the result exist at the same time.
    reserver.accept(2L * chunk.getCompleteSize());
    return restoreFields(chunk, loadSharedRecords(store, chunk, value)).toByteArray();
  }

  /** Returns the stored {@code value} in a form that shares only with partitions that are owned. */
  public static ByteString restrictSharing(
      KeyValueStore store, byte[] value, LongPredicate isOwned) {
    StoredChunk chunk = decodeWithoutSharedFields(value);
    List<EncodedWrite> records = loadSharedRecords(store, chunk, value);
    return encode(
        shareFields(
            restoreFields(chunk, records),
            records.stream().filter(record -> isOwned.test(record.getPlacementKey())).toList()));
  }

  private static List<EncodedWrite> loadSharedRecords(
      KeyValueStore store, StoredChunk chunk, byte[] value) {
    long timestamp = TransactionStore.getTimestamp(chunk);
    List<EncodedWrite> records = new ArrayList<>();
    for (RecordKey key : chunk.getSharedRecordsList()) {
      EncodedWrite record =
          ChangeLog.loadRecord(
              store, key.getPlacementKey(), new ChangeLog.Position(timestamp, key.getPartIndex()));
      if (record != null) {
        records.add(record);
      }
    }
    // If the chunk is still the same, its records were not changed before they were read.
    if (records.size() < chunk.getSharedRecordsCount()
        || !Arrays.equals(value, store.get(ShardKeys.TransactionIndex.ALL.getKey("", timestamp)))) {
      throw Futures.createUnavailable(
          "the transaction at timestamp %016x was rewritten during the read".formatted(timestamp));
    }
    return records;
  }

  private static StoredChunk restoreFields(StoredChunk chunk, List<EncodedWrite> records) {
    Map<Integer, ByteString> storedFields = listFields(records);
    return replaceFields(
            chunk,
            (index, fields) ->
                fields.equals(SHARED_FIELDS)
                    ? Objects.requireNonNull(storedFields.get(index), "no record has the insert")
                    : fields)
        .clearSharedRecords()
        .clearCompleteSize()
        .build();
  }

  /** Returns the encoded {@code Insert.fields} by the index of the operation. */
  private static Map<Integer, ByteString> listFields(List<EncodedWrite> records) {
    Map<Integer, ByteString> fields = new HashMap<>();
    records.forEach(
        record -> record.forEachInsert((node, encoded) -> fields.put(node.ordinal(), encoded)));
    return fields;
  }

  /** {@code replacer} gets the index and the encoded fields of each insert that has some. */
  private static StoredChunk.Builder replaceFields(
      StoredChunk chunk, BiFunction<Integer, ByteString, ByteString> replacer) {
    int[] operationCount = {0};
    ByteString transaction =
        replaceMessages(
            chunk.getTransactions(0).getTransaction(),
            Transaction.OPERATIONS_FIELD_NUMBER,
            operation -> {
              int index = operationCount[0]++;
              return replaceMessages(
                  operation,
                  Operation.INSERT_FIELD_NUMBER,
                  insert -> replaceFieldRun(insert, fields -> replacer.apply(index, fields)));
            });
    StoredChunk.Builder result = chunk.toBuilder();
    result.getTransactionsBuilder(0).setTransaction(transaction);
    return result;
  }

  /** Returns {@code message} with the content of each field {@code fieldNumber} replaced. */
  private static ByteString replaceMessages(
      ByteString message, int fieldNumber, UnaryOperator<ByteString> replacer) {
    WireWriter output = new WireWriter(message.size());
    WireReader input = WireReader.of(message);
    int base = input.getPosition();
    for (int start = 0; input.nextField(); start = input.getPosition() - base) {
      if (input.getNumber() == fieldNumber) {
        output.addField(fieldNumber, replacer.apply(input.getBytes()));
      } else {
        output.addContent(message.substring(start, input.getPosition() - base));
      }
    }
    return output.buildByteString();
  }

  /** Replaces the bytes from the first to the last of the fields of {@code insert}. */
  private static ByteString replaceFieldRun(ByteString insert, UnaryOperator<ByteString> replacer) {
    WireReader input = WireReader.of(insert);
    int base = input.getPosition();
    int runStart = -1;
    int runEnd = -1;
    for (int start = 0; input.nextField(); start = input.getPosition() - base) {
      if (input.getNumber() == Insert.FIELDS_FIELD_NUMBER) {
        runStart = runStart < 0 ? start : runStart;
        runEnd = input.getPosition() - base;
      }
    }
    if (runStart < 0) {
      return insert;
    }
    ByteString fields = replacer.apply(insert.substring(runStart, runEnd));
    return new WireWriter(insert.size() - (runEnd - runStart) + fields.size())
        .addContent(insert.substring(0, runStart))
        .addContent(fields)
        .addContent(insert.substring(runEnd))
        .buildByteString();
  }
}
