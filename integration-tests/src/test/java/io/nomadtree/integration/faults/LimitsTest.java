package io.nomadtree.integration.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Input at the limits, and past them from a client that does not check them as the SDK does. */
final class LimitsTest extends FaultTestBase {
  private static final int PRICE_COUNT = 100_000;

  @Test
  void repricesOneHundredThousandEntriesInOneTransaction() {
    List<NodeId> products = new ArrayList<>();
    office.commit(
        transaction -> {
          NodeId prices = transaction.resolve("/prices");
          for (int i = 0; i < PRICE_COUNT; i++) {
            products.add(transaction.insert(prices, "product-" + i, Map.of("price", 1)));
          }
        });
    RecordedDevice rep = openRep("rep", 1);
    rep.transact(SalesTree.createOrder(1));

    office.commit(transaction -> products.forEach(product -> transaction.set(product, "price", 2)));

    assertAllCommitted(rep.sync(), 1);
    assertThat(rep.readDecimal("/prices/product-99999", "price")).isEqualByComparingTo("2");
  }

  @Test
  void transactionPastEachLimitIsInvalidAndBlocksNobody() throws Exception {
    RecordedDevice rep = openRep("rep", 1);
    DeviceLoad load = startLoad();
    ByteString node = rep.getSdk().read(reader -> reader.getNode("/territory-1").id()).toBytes();
    Operation smallEdit = createSet(node, "f", createText(1));
    Insert.Builder wideInsert = Insert.newBuilder().setParent(node);
    for (int i = 0; i <= Limits.MAX_FIELDS_PER_INSERT; i++) {
      wideInsert.addFields(Field.newBuilder().setName("f" + i).setValue(createText(1)));
    }
    Value longDecimal =
        Value.newBuilder().setDecimal("1".repeat(Limits.MAX_DECIMAL_LENGTH + 1)).build();
    Metadata longMetadata =
        Metadata.newBuilder().setLabel("x".repeat(Limits.MAX_METADATA_BYTES + 1)).build();

    for (Transaction.Builder transaction :
        List.of(
            repeatOperation(
                1, createSet(node, "x".repeat(Limits.MAX_NAME_BYTES + 1), createText(1))),
            repeatOperation(1, createSet(node, "f", createText(Limits.MAX_TEXT_BYTES + 1))),
            repeatOperation(1, createSet(node, "f", longDecimal)),
            repeatOperation(1, Operation.newBuilder().setInsert(wideInsert).build()),
            repeatOperation(1, smallEdit).setMetadata(longMetadata),
            repeatOperation(Limits.MAX_OPERATIONS_PER_TRANSACTION + 1, smallEdit),
            repeatOperation(17, createSet(node, "f", createText(Limits.MAX_TEXT_BYTES))),
            createNestedNodes(node, Limits.MAX_DEPTH))) {
      assertInvalidAndFollowerCommits(rep, transaction, ErrorCode.LIMIT_EXCEEDED, smallEdit);
    }
    assertInvalidAndFollowerCommits(
        rep, repeatOperation(1, Operation.getDefaultInstance()), ErrorCode.MALFORMED, smallEdit);
    load.awaitProgress();
  }

  @Test
  void requestPastEachLimitGetsAnErrorAndBlocksNobody() {
    RecordedDevice rep = openRep("rep", 1);
    SyncRequest request =
        rep.createUploadRequest(List.of()).toBuilder().setSkipDownload(false).build();
    SyncRequest.Builder manySubscriptions = request.toBuilder();
    for (int i = 0; i <= Limits.MAX_SUBSCRIPTION_PATHS; i++) {
      manySubscriptions.addSubscriptionsBuilder().setPath("/territory-1/account-" + i);
    }
    // It compresses to about a kilobyte.
    SyncRequest.Builder largeBody =
        request.toBuilder().setCursor(ByteString.copyFrom(new byte[Limits.MAX_REQUEST_BYTES]));

    for (SyncRequest.Builder oversized : List.of(manySubscriptions, largeBody)) {
      assertFailsWith(
          ErrorCode.LIMIT_EXCEEDED, () -> rep.sendRequest(cluster.getUrl(1), oversized.build()));
      rep.commit(SalesTree.createOrder(1));
    }
  }

  private void assertInvalidAndFollowerCommits(
      RecordedDevice rep, Transaction.Builder invalid, ErrorCode expectedCode, Operation next)
      throws IOException {
    Transaction first = rep.completeTransaction(invalid);
    Transaction second =
        rep.completeTransaction(
            repeatOperation(1, next)
                .setPredecessorNonce(first.getId().getNonce())
                .setPendingPredecessorCount(1));
    rep.getRecorder().allowError(expectedCode, first.getId());

    List<Verdict> verdicts =
        rep.sendRequest(cluster.getUrl(1), rep.createUploadRequest(List.of(first, second)));

    assertThat(verdicts.getFirst().getError().getCode()).as("%s", verdicts).isEqualTo(expectedCode);
    assertAllCommitted(verdicts.subList(1, 2), 1);
  }

  private static Transaction.Builder createNestedNodes(ByteString top, int levelCount) {
    Transaction.Builder transaction = Transaction.newBuilder();
    NodeId parent = NodeId.of(top);
    for (int i = 0; i < levelCount; i++) {
      transaction
          .addOperationsBuilder()
          .getEnsureBuilder()
          .setParent(parent.toBytes())
          .setName("n");
      parent = NodeId.ofEnsured(parent, "n");
    }
    return transaction;
  }

  private static Transaction.Builder repeatOperation(int count, Operation operation) {
    return Transaction.newBuilder().addAllOperations(Collections.nCopies(count, operation));
  }

  private static Operation createSet(ByteString node, String field, Value value) {
    return Operation.newBuilder()
        .setSet(SetField.newBuilder().setNode(node).setField(field).setValue(value))
        .build();
  }

  private static Value createText(int length) {
    return Value.newBuilder().setText("x".repeat(length)).build();
  }
}
