package io.nomadtree.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnknownFieldSet;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Operations;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.Values;
import io.nomadtree.core.view.Observations;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Delete;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stored bytes are later parsed by protobuf, so the reader must agree with it on any input. */
class TransactionReaderTest {
  private static final TransactionId ID = TransactionIds.create(7, 8);
  private static final NodeId NODE = new NodeId(1, 2, 3);
  private static final NodeId INSERTED = new NodeId(1, 8, 0);

  private static Value createDecimal(String text) {
    return Value.newBuilder().setDecimal(text).build();
  }

  private static Field createField(String name, Value value) {
    return Field.newBuilder().setName(name).setValue(value).build();
  }

  private static SetField.Builder createSet(NodeId node, Value value) {
    return SetField.newBuilder().setNode(node.toBytes()).setField("größe").setValue(value);
  }

  /**
   * Returns a valid transaction that uses every field of the operations that the reader decodes.
   */
  private static Transaction createTransaction() {
    ByteString node = NODE.toBytes();
    Insert.Builder insert =
        Insert.newBuilder()
            .setParent(node)
            .setName("näme")
            .addFields(createField("a", Values.ofText("x".repeat(130))))
            .addFields(createField("b", createDecimal("-1.50")))
            .addFields(createField("c", Values.ofBoolean(false)))
            .addFields(createField("d", Values.ofPinnedReference(NODE, 5)))
            .addFields(createField("e", Values.ofLiveReference(NODE)));
    SetField.Builder fallback = createSet(INSERTED, Values.ofText(""));
    Add.Builder add = Add.newBuilder().setNode(node).setField("a").setDelta("-2");
    Expect.Builder expect = Expect.newBuilder().setNode(node).setField("b");
    Transaction.Builder transaction =
        Transaction.newBuilder()
            .setId(ID)
            .setBase(5)
            .setPredecessorNonce(6)
            .setPendingPredecessorCount(200)
            .setMetadata(Metadata.newBuilder().setLabel("order"))
            .setEpoch(-1)
            .setStoreSecret(9);
    Stream.of(
            Operation.newBuilder().setInsert(insert),
            Operation.newBuilder()
                .setInsert(Insert.newBuilder().setParent(node).setPlacementKey(0)),
            Operation.newBuilder().setEnsure(Ensure.newBuilder().setParent(node).setName("orders")),
            Operation.newBuilder()
                .setSet(createSet(NODE, Values.ofBoolean(true)).setObserved(Values.ABSENT))
                .setIsReplayed(true),
            Operation.newBuilder()
                .setRepoint(createSet(NODE, Values.ofLiveReference(NODE)).setObservedHash(node)),
            Operation.newBuilder().setMax(createSet(NODE, createDecimal("4"))),
            Operation.newBuilder()
                .setAdd(
                    add.setMin("0").setMax("9").addOtherwise(fallback).setPredictsFallback(false)),
            Operation.newBuilder().setExpect(expect.clone().setEquals(Values.ABSENT)),
            Operation.newBuilder()
                .setExpect(
                    expect
                        .setMin(createDecimal("1"))
                        .setMax(createDecimal("2"))
                        .addOtherwise(fallback)
                        .setPredictsFallback(true)),
            Operation.newBuilder().setDelete(Delete.newBuilder().setNode(node)).setIsReplayed(true))
        .forEach(transaction::addOperations);
    return transaction.build();
  }

  private static DecodedTransaction read(ByteString serialized) {
    return new TransactionReader().read(serialized);
  }

  @Test
  void readsAValidTransaction() throws InvalidProtocolBufferException {
    DecodedTransaction decoded = read(createTransaction().toByteString());

    assertThat(decoded.defects()).isEmpty();
    assertSameContent(decoded, createTransaction());
  }

  @Test
  void agreesWithProtobufOnMutatedBytes() throws InvalidProtocolBufferException {
    Random random = new Random(1);
    byte[] original = createTransaction().toByteArray();
    Parser<Transaction> parser = DiscardUnknownFieldsParser.wrap(Transaction.parser());
    int nonCanonicalCount = 0;
    for (int round = 0; round < 30_000; round++) {
      ByteString mutated = mutate(original, random);
      Transaction expected;
      try {
        expected = parser.parseFrom(mutated);
      } catch (InvalidProtocolBufferException e) {
        assertThatThrownBy(() -> read(mutated)).isInstanceOf(NomadtreeException.class);
        continue;
      }
      nonCanonicalCount += expected.toByteString().equals(mutated) ? 0 : 1;
      assertSameContent(read(mutated), expected);
    }
    assertThat(nonCanonicalCount).isGreaterThan(500);
  }

  /** Changes one or two bytes. Half of the new ones are a tag or a small length. */
  private static ByteString mutate(byte[] original, Random random) {
    byte[] bytes = original.clone();
    for (int i = random.nextInt(2); i >= 0; i--) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(random.nextBoolean() ? 64 : 256);
    }
    return ByteString.copyFrom(bytes);
  }

  @Test
  void usesTheLastOfTwoKindsAndKeepsTheAuthorsBytes() throws InvalidProtocolBufferException {
    Operation first = createTransaction().getOperations(0);
    Operation second = createTransaction().getOperations(2);
    ByteString both = first.toByteString().concat(second.toByteString());
    ByteString serialized =
        new WireWriter(0).addField(Transaction.OPERATIONS_FIELD_NUMBER, both).buildByteString();

    DecodedTransaction decoded = read(serialized);

    assertSameContent(decoded, Transaction.newBuilder().addOperations(second).build());
    assertThat(decoded.serialized()).isEqualTo(serialized);
  }

  @Test
  void reportsTheEnvelopeFirstAndEveryMalformedOperation() {
    Transaction.Builder transaction = createTransaction().toBuilder().setBase(-1);
    transaction.getOperationsBuilder(2).getEnsureBuilder().clearName();
    transaction.getOperationsBuilder(5).getMaxBuilder().clearNode();

    assertThat(read(transaction.build().toByteString()).defects().keySet())
        .containsExactly(DecodedTransaction.ENVELOPE_INDEX, 2, 5);
  }

  @Test
  void reportsUnknownFieldsOutsideTheMetadata() {
    UnknownFieldSet unknown = UnknownFieldSet.newBuilder().mergeVarintField(99, 1).build();
    Transaction.Builder transaction = createTransaction().toBuilder();
    transaction.getMetadataBuilder().setUnknownFields(unknown);
    assertThat(read(transaction.build().toByteString()).defects()).isEmpty();

    transaction.getOperationsBuilder(9).getDeleteBuilder().setUnknownFields(unknown);
    assertThat(read(transaction.build().toByteString()).defects()).containsOnlyKeys(9);

    transaction.setUnknownFields(unknown);
    transaction.getOperationsBuilder(3).getSetBuilder().getValueBuilder().setUnknownFields(unknown);
    assertThat(read(transaction.build().toByteString()).defects())
        .containsOnlyKeys(DecodedTransaction.ENVELOPE_INDEX, 3, 9)
        .allSatisfy(
            (index, defect) -> assertThat(defect.code()).isEqualTo(ErrorCode.UNSUPPORTED_VERSION));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 500})
  void rejectsARepeatedFieldName(int fieldCount) {
    Insert.Builder insert = Insert.newBuilder().setParent(NODE.toBytes());
    for (int i = 0; i <= fieldCount; i++) {
      insert.addFields(createField("field-" + i % fieldCount, Values.ofBoolean(true)));
    }
    Transaction transaction =
        Transaction.newBuilder().addOperations(Operation.newBuilder().setInsert(insert)).build();

    assertThat(read(transaction.toByteString()).defects().values())
        .map(FormatDefect::message)
        .containsExactly("insert lists field \"field-0\" twice");
  }

  @Test
  void rejectsAnObservedDecimalThatIsNotInPlainNotation() {
    Transaction.Builder transaction = createTransaction().toBuilder();
    transaction.getOperationsBuilder(3).getSetBuilder().setObserved(createDecimal("1e999999999"));

    assertThat(read(transaction.build().toByteString()).defects()).containsOnlyKeys(3);
  }

  private static void assertSameContent(DecodedTransaction actual, Transaction expected)
      throws InvalidProtocolBufferException {
    Transaction complete = Transaction.parseFrom(actual.serialized());
    Transaction.Builder envelope = actual.envelope().toBuilder();
    if (envelope.hasMetadata()) {
      envelope.getMetadataBuilder().setUnknownFields(UnknownFieldSet.getDefaultInstance());
    }
    assertThat(envelope.build()).isEqualTo(expected.toBuilder().clearOperations().build());
    assertThat(actual.operations()).hasSize(expected.getOperationsCount());
    for (int i = 0; i < expected.getOperationsCount(); i++) {
      DecodedOperation operation = actual.operations().get(i);
      Operation message = expected.getOperations(i);
      assertThat(operation.kind().getNumber()).isEqualTo(message.getKindCase().getNumber());
      assertThat(operation.isReplayed()).isEqualTo(message.getIsReplayed());
      FormatDefect defect = actual.defects().get(i);
      boolean hasUnknownField = !complete.getOperations(i).equals(message);
      assertThat(defect != null && defect.code() == ErrorCode.UNSUPPORTED_VERSION)
          .isEqualTo(hasUnknownField);
      if (defect != null) {
        int index = i;
        assertThatThrownBy(
                () ->
                    TransactionFormat.checkOperation(
                        expected.getId(), complete.getOperationsList(), index))
            .isInstanceOf(NomadtreeException.class);
      } else if (operation instanceof DecodedOperation.Creation creation) {
        assertThat(creation.node())
            .isEqualTo(Operations.findCreatedNode(expected.getId(), i, message));
        assertSameCreation(creation, message);
      } else if (operation instanceof DecodedOperation.FieldAccess access) {
        assertSameAccess(access, message);
      } else {
        assertThat(operation.listNamedNodes()).isEqualTo(Operations.listNodes(message));
      }
    }
  }

  private static void assertSameCreation(DecodedOperation.Creation actual, Operation expected) {
    Insert insert = expected.getInsert();
    assertThat(actual.parent().toBytes())
        .isEqualTo(insert.getParent().concat(expected.getEnsure().getParent()));
    assertThat(actual.name()).isEqualTo(insert.getName() + expected.getEnsure().getName());
    if (actual instanceof DecodedOperation.Insertion insertion) {
      InsertedFields encoded = InsertedFields.encode(insert.getFieldsList());
      assertThat(insertion.fields().decode()).isEqualTo(insert.getFieldsList());
      assertThat(insertion.fields().getSerializedSize()).isEqualTo(encoded.getSerializedSize());
      assertThat(insertion.fields().hasLiveReference()).isEqualTo(encoded.hasLiveReference());
      assertThat(insertion.fields().hasPinnedReference()).isEqualTo(encoded.hasPinnedReference());
    }
  }

  private static void assertSameAccess(DecodedOperation.FieldAccess actual, Operation expected) {
    FieldRules.FieldOperation field = FieldRules.getFieldOperation(expected);
    assertThat(actual.node().toBytes()).isEqualTo(field.node());
    assertThat(actual.field()).isEqualTo(field.field());
    assertThat(actual.operand()).isEqualTo(field.operand());
    assertThat(actual.otherwise().stream().map(set -> set.operand()).toList())
        .isEqualTo(field.otherwise().stream().map(SetField::getValue).toList());
    Add add = expected.getAdd();
    Expect expect = expected.getExpect();
    boolean hasPrediction = add.hasPredictsFallback() || expect.hasPredictsFallback();
    boolean prediction = add.getPredictsFallback() || expect.getPredictsFallback();
    assertThat(actual.predictsFallback()).isEqualTo(hasPrediction ? prediction : null);
    SetField set = expected.hasSet() ? expected.getSet() : expected.getRepoint();
    for (Value value : List.of(Values.ABSENT, createDecimal("1"), createDecimal("3"))) {
      assertThat(actual.checkGuard(value)).isEqualTo(FieldRules.checkGuard(expected, value));
      assertThat(actual.isOverwrite() && actual.hasObserved(value))
          .isEqualTo(Observations.hasObserved(set, value));
    }
  }
}
