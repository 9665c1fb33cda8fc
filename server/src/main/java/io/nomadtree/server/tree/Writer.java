package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Stamp;
import io.nomadtree.server.proto.StoredStamp;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.storage.Messages;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The operation that wrote a version. Versions are ordered by commit timestamp, then by operation
 * index.
 *
 * @param stamp null unless the operation is recovered work
 */
public record Writer(
    long homeKey,
    long nonce,
    long timestamp,
    int operationIndex,
    OperationKind kind,
    String author,
    @Nullable Stamp stamp) {

  /** The writer of the root, which precedes every commit. */
  public static final Writer NONE = new Writer(0, 0, 0, 0, OperationKind.INSERT, "");

  /** Commit order. */
  public static final Comparator<Writer> ORDER =
      Comparator.comparingLong(Writer::timestamp).thenComparingInt(Writer::operationIndex);

  public Writer(
      long homeKey,
      long nonce,
      long timestamp,
      int operationIndex,
      OperationKind kind,
      String author) {
    this(homeKey, nonce, timestamp, operationIndex, kind, author, null);
  }

  public static Writer of(StoredWriter stored) {
    return new Writer(
        stored.getHomeKey(),
        stored.getNonce(),
        stored.getTimestamp(),
        stored.getOperationIndex(),
        stored.getKind(),
        stored.getAuthor(),
        stored.hasStamp()
            ? decodeStamp(stored.getStamp(), stored.getHomeKey(), stored.getTimestamp())
            : null);
  }

  /** Reads a serialized {@link StoredWriter}. */
  public static Writer read(WireReader stored) {
    long homeKey = 0;
    long nonce = 0;
    long timestamp = 0;
    int index = 0;
    int kind = 0;
    String author = "";
    StoredStamp stamp = null;
    while (stored.nextField()) {
      switch (stored.getNumber()) {
        case StoredWriter.HOME_KEY_FIELD_NUMBER -> homeKey = stored.getScalar();
        case StoredWriter.NONCE_FIELD_NUMBER -> nonce = stored.getScalar();
        case StoredWriter.TIMESTAMP_FIELD_NUMBER -> timestamp = stored.getScalar();
        case StoredWriter.OPERATION_INDEX_FIELD_NUMBER -> index = (int) stored.getScalar();
        case StoredWriter.KIND_FIELD_NUMBER -> kind = (int) stored.getScalar();
        case StoredWriter.AUTHOR_FIELD_NUMBER -> author = stored.getText();
        case StoredWriter.STAMP_FIELD_NUMBER ->
            stamp = Messages.parse(StoredStamp.parser(), stored.getBytes());
        default -> {}
      }
    }
    return new Writer(
        homeKey,
        nonce,
        timestamp,
        index,
        OperationKind.forNumber(kind),
        author,
        stamp == null ? null : decodeStamp(stamp, homeKey, timestamp));
  }

  private static Stamp decodeStamp(StoredStamp stored, long homeKey, long timestamp) {
    return Stamp.newBuilder()
        .setHomeKey(stored.getHomeKey() == 0 ? homeKey : stored.getHomeKey())
        .setSequence(stored.getSequence() == 0 ? timestamp : stored.getSequence())
        .setOrigin(Math.max(stored.getOrigin(), stored.getBase()))
        .build();
  }

  /** Returns the stored form of the stamp, which must not be null. */
  public StoredStamp encodeStamp() {
    Objects.requireNonNull(stamp);
    return StoredStamp.newBuilder()
        .setHomeKey(stamp.getHomeKey() == homeKey ? 0 : stamp.getHomeKey())
        .setSequence(stamp.getSequence() == timestamp ? 0 : stamp.getSequence())
        .setOrigin(stamp.getOrigin())
        .build();
  }

  /** Returns another operation of the same transaction. */
  public Writer withOperation(int index, OperationKind operationKind) {
    return new Writer(homeKey, nonce, timestamp, index, operationKind, author, stamp);
  }

  public boolean isAfter(Writer other) {
    return isAfter(other.timestamp, other.operationIndex);
  }

  public boolean isAfter(long otherTimestamp, int otherIndex) {
    return timestamp > otherTimestamp
        || (timestamp == otherTimestamp && operationIndex > otherIndex);
  }

  public StoredWriter toStored() {
    StoredWriter.Builder stored =
        StoredWriter.newBuilder()
            .setHomeKey(homeKey)
            .setNonce(nonce)
            .setTimestamp(timestamp)
            .setOperationIndex(operationIndex)
            .setKind(kind)
            .setAuthor(author);
    return (stamp == null ? stored : stored.setStamp(encodeStamp())).build();
  }

  /** Returns the form that a verdict names, for an operation on {@code node}. */
  public CommittedOperation toCommittedOperation(ByteString node) {
    return CommittedOperation.newBuilder()
        .setTransaction(TransactionIds.create(homeKey, nonce))
        .setOperationIndex(operationIndex)
        .setCommitTimestamp(timestamp)
        .setKind(kind)
        .setNode(node)
        .setAuthor(author)
        .build();
  }
}
