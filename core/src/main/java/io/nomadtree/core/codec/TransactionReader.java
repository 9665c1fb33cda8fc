package io.nomadtree.core.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads serialized transactions, and runs the checks of {@link TransactionFormat} in the same pass.
 * One instance reads the transactions of one upload, on one thread at a time.
 */
public final class TransactionReader {
  private static final int FIELD_NAME_SLOT_COUNT = 64;
  private static final Parser<Transaction> NORMALIZING_PARSER =
      DiscardUnknownFieldsParser.wrap(Transaction.parser());

  private final FieldNameCache fieldNames = new FieldNameCache(FIELD_NAME_SLOT_COUNT);

  /**
   * Returns a view of {@code serialized}, or throws {@code MALFORMED} if that is no transaction.
   */
  public DecodedTransaction read(ByteString serialized) {
    try {
      return readCanonical(serialized, serialized);
    } catch (CanonicalInput.NotCanonicalException e) {
      return readNormalized(serialized);
    }
  }

  /** Returns a view of the well-formed {@code operation}, which yields {@code createdNode}. */
  public DecodedOperation readOperation(Operation operation, @Nullable NodeId createdNode) {
    ByteString wrapped = Transaction.newBuilder().addOperations(operation).build().toByteString();
    DecodedOperation decoded = read(wrapped).operations().get(0);
    if (createdNode != null && decoded instanceof DecodedOperation.Insertion insert) {
      return new DecodedOperation.Insertion(
          createdNode, insert.parent(), insert.name(), insert.fields(), insert.isReplayed());
    }
    return createdNode != null && decoded instanceof DecodedOperation.Ensuring ensure
        ? new DecodedOperation.Ensuring(
            createdNode, ensure.parent(), ensure.name(), ensure.isReplayed())
        : decoded;
  }

  /** Protobuf allows other encodings than the one that its libraries write, and unknown fields. */
  private DecodedTransaction readNormalized(ByteString serialized) {
    Transaction complete = parseTransaction(Transaction.parser(), serialized);
    Transaction known = parseTransaction(NORMALIZING_PARSER, serialized);
    DecodedTransaction decoded = readCanonical(known.toByteString(), serialized);
    SortedMap<Integer, FormatDefect> defects = new TreeMap<>(decoded.defects());
    if (complete.getUnknownFields().getSerializedSize() > 0) {
      defects.put(DecodedTransaction.ENVELOPE_INDEX, FormatDefect.ofUnknownField("transaction"));
    }
    for (int index = 0; index < decoded.operations().size(); index++) {
      if (!complete.getOperations(index).equals(known.getOperations(index))) {
        defects.put(index, FormatDefect.ofUnknownField("operation"));
      }
    }
    return new DecodedTransaction(
        decoded.envelope(), serialized, decoded.operations(), defects, false);
  }

  private static Transaction parseTransaction(Parser<Transaction> parser, ByteString serialized) {
    try {
      return parser.parseFrom(serialized);
    } catch (InvalidProtocolBufferException e) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED, "the body has an invalid Transaction: " + e.getMessage(), e);
    }
  }

  private DecodedTransaction readCanonical(ByteString canonical, ByteString serialized) {
    BackingArray array = BackingArray.of(canonical);
    CanonicalInput input =
        new CanonicalInput(array.bytes, array.start, array.start + canonical.size());
    Transaction.Builder envelope = Transaction.newBuilder();
    TransactionId id = TransactionId.getDefaultInstance();
    if (input.acceptDelimited(Transaction.ID_FIELD_NUMBER)) {
      id = readId(input);
      envelope.setId(id);
    }
    envelope
        .setBase(input.readFixed64Field(Transaction.BASE_FIELD_NUMBER))
        .setPredecessorNonce(input.readFixed64Field(Transaction.PREDECESSOR_NONCE_FIELD_NUMBER))
        .setPendingPredecessorCount(
            input.readUint32Field(Transaction.PENDING_PREDECESSOR_COUNT_FIELD_NUMBER));

    OperationList operations = new OperationList(input, id.getNonce());
    while (input.acceptDelimited(Transaction.OPERATIONS_FIELD_NUMBER)) {
      operations.readNext();
    }

    if (input.acceptDelimited(Transaction.METADATA_FIELD_NUMBER)) {
      envelope.setMetadata(input.parseMessage(Metadata.parser(), input.skipContent()));
    }
    envelope
        .setEpoch(input.readUint32Field(Transaction.EPOCH_FIELD_NUMBER))
        .setStoreSecret(input.readFixed64Field(Transaction.STORE_SECRET_FIELD_NUMBER));
    if (input.acceptDelimited(Transaction.FIRST_ATTEMPT_FIELD_NUMBER)) {
      envelope.setFirstAttempt(readId(input));
    }
    while (input.acceptDelimited(Transaction.REDIRECTS_FIELD_NUMBER)) {
      envelope.addRedirects(input.parseMessage(Redirect.parser(), input.skipContent()));
    }
    envelope.setOmissionValue(input.readUint32Field(Transaction.OMISSION_FIELD_NUMBER));
    input.requireEnd();
    return operations.finish(envelope.build(), serialized, array.start);
  }

  private static TransactionId readId(CanonicalInput input) {
    int outerLimit = input.enterMessage();
    TransactionId id =
        TransactionIds.create(
            input.readFixed64Field(TransactionId.HOME_KEY_FIELD_NUMBER),
            input.readFixed64Field(TransactionId.NONCE_FIELD_NUMBER));
    input.exitMessage(outerLimit);
    return id;
  }

  /** The operations of one transaction, as far as they have been read. */
  private final class OperationList implements Predicate<NodeId> {
    private final CanonicalInput input;
    private final OperationReader reader;
    private final List<DecodedOperation> operations = new ArrayList<>(16);
    private SortedMap<Integer, FormatDefect> defects = Collections.emptySortedMap();

    /** The inserted nodes of a retry, whose ordinals are not the indexes of their operations. */
    private Set<NodeId> givenIds = Set.of();

    private int count;

    OperationList(CanonicalInput input, long nonce) {
      this.input = input;
      reader = new OperationReader(input, fieldNames, nonce, this);
    }

    void readNext() {
      int outerLimit = input.enterMessage();
      DecodedOperation operation = reader.readOperation(count++);
      input.exitMessage(outerLimit);
      // The rest of an oversized transaction would only take memory.
      if (count > Limits.MAX_OPERATIONS_PER_RETRY) {
        return;
      }
      addDefect(operations.size(), reader.getDefect());
      operations.add(operation);
      if (reader.hasGivenId() && operation instanceof DecodedOperation.Insertion insertion) {
        givenIds = givenIds.isEmpty() ? new HashSet<>() : givenIds;
        givenIds.add(insertion.node());
      }
    }

    /** Returns whether an operation so far inserts {@code node}. */
    @Override
    public boolean test(NodeId node) {
      int ordinal = node.ordinal();
      return (ordinal >= 0
              && ordinal < operations.size()
              && operations.get(ordinal) instanceof DecodedOperation.Insertion insertion
              && insertion.node().equals(node))
          || givenIds.contains(node);
    }

    DecodedTransaction finish(Transaction envelope, ByteString serialized, int start) {
      var contents =
          new TransactionFormat.Contents(
              serialized.size(), count, reader.getNestedFieldCount(), reader.hasGivenId());
      FormatDefect defect = TransactionFormat.checkEnvelope(envelope, contents);
      if (defect == null && envelope.hasFirstAttempt()) {
        defect = TransactionFormat.checkRetry(input.parseMessage(Transaction.parser(), start));
      }
      addDefect(DecodedTransaction.ENVELOPE_INDEX, defect);
      return new DecodedTransaction(envelope, serialized, operations, defects, true);
    }

    private void addDefect(int index, @Nullable FormatDefect defect) {
      if (defect != null) {
        defects = defects.isEmpty() ? new TreeMap<>() : defects;
        defects.put(index, defect);
      }
    }
  }
}
