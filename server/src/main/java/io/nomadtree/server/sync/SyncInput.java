package io.nomadtree.server.sync;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A sync request whose transactions are still serialized. The accepting node only forwards them,
 * and their coordinator parses them once and stores the same bytes.
 *
 * @param request every field except {@code transactions}
 */
public record SyncInput(SyncRequest request, List<SerializedTransaction> transactions) {
  /** A serialized {@link Transaction}, with the values that the accepting node needs. */
  public record SerializedTransaction(ByteString bytes, long base, int operationCount) {}

  private static final int TRANSACTION_TAG =
      createTag(SyncRequest.TRANSACTIONS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
  private static final int BASE_TAG =
      createTag(Transaction.BASE_FIELD_NUMBER, WireFormat.WIRETYPE_FIXED64);
  private static final int OPERATION_TAG =
      createTag(Transaction.OPERATIONS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);

  /** Splits a serialized {@link SyncRequest}. The transactions share {@code serialized}. */
  public static SyncInput parse(ByteString serialized) throws IOException {
    SyncRequest.Builder request = SyncRequest.newBuilder();
    List<SerializedTransaction> transactions = new ArrayList<>();
    CodedInputStream input = serialized.newCodedInput();
    input.enableAliasing(true);
    int unparsedOffset = 0;
    while (!input.isAtEnd()) {
      int offset = input.getTotalBytesRead();
      int tag = input.readTag();
      if (tag == TRANSACTION_TAG) {
        request.mergeFrom(serialized.substring(unparsedOffset, offset));
        transactions.add(scanTransaction(input.readBytes()));
        unparsedOffset = input.getTotalBytesRead();
      } else {
        input.skipField(tag);
      }
    }
    return new SyncInput(
        request.mergeFrom(serialized.substring(unparsedOffset)).build(), transactions);
  }

  static SerializedTransaction scanTransaction(ByteString bytes) throws IOException {
    CodedInputStream input = bytes.newCodedInput();
    long base = 0;
    int operationCount = 0;
    while (!input.isAtEnd()) {
      int tag = input.readTag();
      if (tag == BASE_TAG) {
        base = input.readFixed64();
      } else {
        operationCount += tag == OPERATION_TAG ? 1 : 0;
        input.skipField(tag);
      }
    }
    return new SerializedTransaction(bytes, base, operationCount);
  }

  private static int createTag(int fieldNumber, int wireType) {
    return fieldNumber << 3 | wireType;
  }
}
