package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Move;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Rename;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import io.nomadtree.simulator.checker.StateItem.Aspect;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A read or write of one item, as the text of an operation shows it.
 *
 * @param mode two accesses to one item commute if their modes are equal
 * @param effect the effect on a field, or null
 * @param runsFallback whether, on a value, an {@code otherwise} list replaces the effect
 */
record Access(
    StateItem item, Object mode, @Nullable FieldEffect effect, Predicate<Value> runsFallback) {
  enum Mode {
    READ,
    CREATE,
    END
  }

  Access(StateItem item, Object mode, @Nullable FieldEffect effect) {
    this(item, mode, effect, _ -> false);
  }

  boolean isCreation() {
    return item.aspect() == Aspect.EXISTENCE && mode.equals(Mode.CREATE);
  }

  boolean isWrite() {
    return !mode.equals(Mode.READ);
  }

  /** Returns the accesses of the operations in order, without those of {@code otherwise}. */
  static List<Access> listAll(Transaction transaction) {
    List<Access> accesses = new ArrayList<>();
    for (int index = 0; index < transaction.getOperationsCount(); index++) {
      try {
        accesses.addAll(list(transaction, index));
      } catch (IllegalArgumentException _) {
        // An operation with a malformed ID accesses nothing. The replay judges its verdict.
      }
    }
    return accesses;
  }

  static List<Access> list(Transaction transaction, int index) {
    Operation operation = transaction.getOperations(index);
    return switch (operation.getKindCase()) {
      case INSERT -> {
        Insert insert = operation.getInsert();
        yield listCreation(
            insert.getParent(), Identifiers.getInsertedId(transaction.getId(), index, insert));
      }
      case ENSURE -> {
        Ensure ensure = operation.getEnsure();
        yield listCreation(
            ensure.getParent(), Identifiers.getEnsuredId(ensure.getParent(), ensure.getName()));
      }
      case SET -> listFieldWrite(operation.getSet(), FieldEffect.Kind.SET);
      case REPOINT -> listFieldWrite(operation.getRepoint(), FieldEffect.Kind.SET);
      case MAX -> listFieldWrite(operation.getMax(), FieldEffect.Kind.MAX);
      case MIN -> listFieldWrite(operation.getMin(), FieldEffect.Kind.MIN);
      case ADD -> {
        Add add = operation.getAdd();
        FieldEffect effect =
            new FieldEffect(FieldEffect.Kind.ADD, ModelValues.createDecimal(add.getDelta()));
        FieldGuards.Bounds bounds = FieldGuards.Bounds.of(add);
        yield List.of(
            createUse(add.getNode()),
            new Access(
                StateItem.ofField(add.getNode(), add.getField()),
                effect.kind(),
                effect,
                value -> add.getOtherwiseCount() > 0 && !bounds.contain(effect.applyTo(value))));
      }
      case EXPECT -> {
        Expect expect = operation.getExpect();
        yield listFieldAccess(expect.getNode(), expect.getField(), Mode.READ, null);
      }
      case MOVE -> {
        Move move = operation.getMove();
        yield List.of(
            createUse(move.getNode()),
            createUse(move.getParent()),
            create(move.getNode(), Aspect.PARENT, move.getParent()),
            create(move.getParent(), Aspect.CHILDREN, Mode.CREATE));
      }
      case RENAME -> {
        Rename rename = operation.getRename();
        yield List.of(
            createUse(rename.getNode()), create(rename.getNode(), Aspect.NAME, rename.getName()));
      }
      case EXPECT_CHILDREN -> {
        ByteString node = operation.getExpectChildren().getNode();
        yield List.of(createUse(node), create(node, Aspect.CHILDREN, Mode.READ));
      }
      case DELETE -> listEnding(operation.getDelete().getNode());
      case MERGE ->
          Stream.concat(
                  listEnding(operation.getMerge().getNode()).stream(),
                  Stream.of(createUse(operation.getMerge().getInto())))
              .toList();
      case RESOLVE, KIND_NOT_SET -> List.of();
    };
  }

  private static List<Access> listEnding(ByteString node) {
    return List.of(
        create(node, Aspect.EXISTENCE, Mode.END), create(node, Aspect.INTERVAL, Mode.END));
  }

  private static List<Access> listCreation(ByteString parent, ByteString child) {
    return List.of(
        createUse(parent),
        create(parent, Aspect.CHILDREN, Mode.CREATE),
        create(child, Aspect.EXISTENCE, Mode.CREATE),
        create(child, Aspect.PARENT, parent));
  }

  private static List<Access> listFieldWrite(SetField write, FieldEffect.Kind kind) {
    FieldEffect effect = new FieldEffect(kind, write.getValue());
    Object mode = kind == FieldEffect.Kind.SET ? effect : kind;
    return listFieldAccess(write.getNode(), write.getField(), mode, effect);
  }

  private static List<Access> listFieldAccess(
      ByteString node, String field, Object mode, @Nullable FieldEffect effect) {
    return List.of(createUse(node), new Access(StateItem.ofField(node, field), mode, effect));
  }

  private static Access createUse(ByteString node) {
    return create(node, Aspect.EXISTENCE, Mode.READ);
  }

  private static Access create(ByteString node, Aspect aspect, Object mode) {
    return new Access(StateItem.of(node, aspect), mode, null);
  }
}
