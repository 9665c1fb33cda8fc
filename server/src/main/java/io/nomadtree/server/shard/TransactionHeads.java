package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.StorageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads a stored transaction without parsing its tree operations, which can take 200 MB. */
public final class TransactionHeads {
  private static final int OPERATION_TAG =
      Transaction.OPERATIONS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  private interface FieldVisitor {
    /** The encoded field, with its tag, is at {@code start} up to but excluding {@code end}. */
    void visitField(int tag, int start, int end);
  }

  private TransactionHeads() {}

  /**
   * Returns its envelope and its leading resolves. An empty operation stands for all others, so the
   * head tells a retry and a dismissal as the transaction does. It shares no bytes with the chunk.
   */
  public static Transaction parseHead(StoredTransaction stored) {
    ByteString bytes = stored.getTransaction();
    List<ByteString> keptFields = new ArrayList<>();
    boolean[] hasOtherOperation = {false};
    visitFields(
        bytes,
        (tag, start, end) -> {
          if (tag == OPERATION_TAG) {
            hasOtherOperation[0] = hasOtherOperation[0] || !isResolve(bytes.substring(start, end));
          }
          if (tag != OPERATION_TAG || !hasOtherOperation[0]) {
            keptFields.add(bytes.substring(start, end));
          }
        });
    Transaction head =
        Messages.parse(Transaction.parser(), ByteString.copyFrom(keptFields).toByteArray());
    return hasOtherOperation[0]
        ? head.toBuilder().addOperations(Operation.getDefaultInstance()).build()
        : head;
  }

  public static int countOperations(StoredTransaction stored) {
    int[] count = {0};
    visitFields(stored.getTransaction(), (tag, _, _) -> count[0] += tag == OPERATION_TAG ? 1 : 0);
    return count[0];
  }

  /** Returns whether a transaction in the canonical encoding has a delete or a merge. */
  static boolean hasEnding(ByteString canonical) {
    for (WireReader item = WireReader.of(canonical);
        item.findField(Transaction.OPERATIONS_FIELD_NUMBER); ) {
      WireReader operation = item.openMessage();
      if (operation.nextField()
          && (operation.getNumber() == Operation.DELETE_FIELD_NUMBER
              || operation.getNumber() == Operation.MERGE_FIELD_NUMBER)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isResolve(ByteString field) {
    return Messages.parse(Transaction.parser(), field).getOperations(0).hasResolve();
  }

  private static void visitFields(ByteString bytes, FieldVisitor visitor) {
    CodedInputStream input = bytes.newCodedInput();
    try {
      int start = 0;
      for (int tag; (tag = input.readTag()) != 0; start = input.getTotalBytesRead()) {
        input.skipField(tag);
        visitor.visitField(tag, start, input.getTotalBytesRead());
      }
    } catch (IOException e) {
      throw new StorageException("corrupt transaction of " + bytes.size() + " bytes", e);
    }
  }
}
