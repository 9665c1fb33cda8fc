package io.nomadtree.core.codec;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Rename;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionFormatTest {
  private static void check(Operation.Builder operation) {
    TransactionFormat.checkOperation(TransactionIds.create(1, 2), List.of(operation.build()), 0);
  }

  private static Add.Builder createAdd(String delta) {
    return Add.newBuilder().setNode(NodeId.ROOT.toBytes()).setField("total").setDelta(delta);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-", ".5", "5.", "1.2.3", "1e3", "+1", "1,5", " 1", "NaN", "--1"})
  void rejectsADecimalThatIsNotInPlainNotation(String delta) {
    assertThatThrownBy(() -> check(Operation.newBuilder().setAdd(createAdd(delta))))
        .hasMessageContaining("not a decimal in plain notation");
  }

  @Test
  void measuresANameInBytes() {
    TransactionFormat.checkNodeName("\u20AC".repeat(85));
    assertThatThrownBy(() -> TransactionFormat.checkNodeName("\u20AC".repeat(86)))
        .hasMessage("node name size in bytes is 258; the limit is 255");
  }

  @Test
  void limitsTheFieldsOfAllInsertsTogether() {
    Insert.Builder insert =
        Insert.newBuilder().addAllFields(Collections.nCopies(10_000, Field.getDefaultInstance()));
    Transaction transaction =
        Transaction.newBuilder()
            .addAllOperations(
                Collections.nCopies(51, Operation.newBuilder().setInsert(insert).build()))
            .build();
    assertThatThrownBy(() -> TransactionFormat.checkEnvelope(transaction))
        .hasMessage("count of inserted and fallback fields is 510000; the limit is 500000");
  }

  @Test
  void rejectsAnUnpairedSurrogate() {
    assertThatThrownBy(() -> TransactionFormat.checkNodeName("a\uD83D"))
        .hasMessageContaining("unpaired surrogate at index 1");
  }

  @Test
  void rejectsAFallbackOnANodeThatTheTransactionDidNotInsert() {
    SetField.Builder fallback =
        SetField.newBuilder().setNode(NodeId.ROOT.toBytes()).setField("status");
    assertThatThrownBy(
            () ->
                check(
                    Operation.newBuilder()
                        .setAdd(createAdd("-1").setMin("0").addOtherwise(fallback))))
        .hasMessageContaining("nodes that its transaction inserted");
  }

  @Test
  void rejectsARenameOfAnEnsuredNode() {
    Rename.Builder rename =
        Rename.newBuilder().setNode(NodeId.ofEnsured(NodeId.ROOT, "orders").toBytes());
    assertThatThrownBy(() -> check(Operation.newBuilder().setRename(rename)))
        .hasMessage("a node that ensure created cannot be renamed");
  }
}
