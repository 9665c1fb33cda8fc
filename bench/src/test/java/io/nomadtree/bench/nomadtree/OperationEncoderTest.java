package io.nomadtree.bench.nomadtree;

import static io.nomadtree.bench.nomadtree.Operations.createAdd;
import static io.nomadtree.bench.nomadtree.Operations.createDecimal;
import static io.nomadtree.bench.nomadtree.Operations.createField;
import static io.nomadtree.bench.nomadtree.Operations.createInsert;
import static io.nomadtree.bench.nomadtree.Operations.toOperation;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class OperationEncoderTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 200})
  void writesTheBytesOfGeneratedCode(int textLength) {
    String text = "x".repeat(textLength);
    NodeId node = new NodeId(-1, 2, 3);
    ByteString id = node.toBytes();
    ByteString hash = ByteString.copyFromUtf8("hash");
    List<byte[]> operations =
        List.of(
            OperationEncoder.encodeOrderInsert(node, text),
            OperationEncoder.encodeLineInsert(node, 5, node, 7),
            OperationEncoder.encodeExpect(node, 100),
            OperationEncoder.encodeAdd(node, -3),
            OperationEncoder.encodeSet(node, text, hash));

    Transaction expected =
        Transaction.newBuilder()
            .addOperations(
                toOperation(createInsert(id, "", createField("value", Values.ofText(text)))))
            .addOperations(
                toOperation(
                    createInsert(
                        id,
                        "",
                        createField("amount", createDecimal(5)),
                        createField("price", Values.ofPinnedReference(node, 7)))))
            .addOperations(
                Operation.newBuilder()
                    .setExpect(
                        Expect.newBuilder()
                            .setNode(id)
                            .setField("amount")
                            .setEquals(createDecimal(100))))
            .addOperations(createAdd(node, -3))
            .addOperations(
                Operation.newBuilder()
                    .setSet(
                        SetField.newBuilder()
                            .setNode(id)
                            .setField("value")
                            .setValue(Values.ofText(text))
                            .setObservedHash(hash)))
            .build();
    assertThat(operations)
        .containsExactlyElementsOf(
            expected.getOperationsList().stream().map(Operation::toByteArray).toList());
  }
}
