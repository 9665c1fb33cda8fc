package io.nomadtree.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.codec.DecodedTransaction;
import io.nomadtree.core.codec.TransactionReader;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ErasedOperationsTest {
  private static final String SECRET = "4711";

  static Stream<Operation.Builder> listOperations() {
    ByteString node = NodeId.ROOT.toBytes();
    Value value = Values.ofText(SECRET);
    SetField set = SetField.newBuilder().setNode(node).setField("x").setValue(value).build();
    Add add = Add.newBuilder().setNode(node).setField("x").setDelta(SECRET).build();
    return Stream.of(
        Operation.newBuilder().setSet(set.toBuilder().setObserved(value)).setIsReplayed(true),
        Operation.newBuilder()
            .setRepoint(
                set.toBuilder()
                    .setValue(Values.ofLiveReference(new NodeId(1, 2, 3)))
                    .setObserved(value)),
        Operation.newBuilder().setMax(set),
        Operation.newBuilder().setMin(set),
        Operation.newBuilder().setAdd(add),
        Operation.newBuilder().setAdd(add.toBuilder().setMax(SECRET)),
        Operation.newBuilder()
            .setExpect(Expect.newBuilder().setNode(node).setField("x").setMin(value)));
  }

  @ParameterizedTest
  @MethodSource("listOperations")
  void keepsTheKindAndAWellFormedOperationWithoutTheValue(Operation.Builder original) {
    Operation erased = ErasedOperations.erase(original.build());

    assertThat(erased.getKindCase()).isEqualTo(original.getKindCase());
    assertThat(erased.toString()).doesNotContain(SECRET);
    assertThat(ErasedOperations.erase(erased)).isEqualTo(erased);
    DecodedTransaction decoded =
        new TransactionReader().read(createTransaction(erased).toByteString());
    assertThat(decoded.defects()).isEmpty();
    assertThat(((DecodedOperation.FieldAccess) decoded.operations().get(0)).isErased()).isTrue();
  }

  @ParameterizedTest
  @MethodSource("listOperations")
  void recognizesTheFormOfRelease04(Operation.Builder original) {
    Transaction earlier =
        ErasedOperations.toRelease04(createTransaction(ErasedOperations.erase(original.build())));

    assertThat(earlier.getOperations(0).getIsErased()).isFalse();
    assertThat(ErasedOperations.isErased(earlier, earlier.getOperations(0))).isTrue();
    assertThat(ErasedOperations.isErased(earlier, original.build())).isFalse();
  }

  private static Transaction createTransaction(Operation operation) {
    return Transaction.newBuilder()
        .setId(TransactionIds.create(1, 1))
        .addOperations(operation)
        .setMetadata(Metadata.newBuilder().setIsRedacted(true))
        .build();
  }
}
