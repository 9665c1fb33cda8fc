package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Move;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Rename;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.simulator.checker.Fact.Aspect;
import java.util.ArrayList;
import java.util.List;

/**
 * A read or write of one fact, as the text of an operation shows it.
 *
 * @param mode two accesses to one fact commute if their modes are equal
 */
record Access(Fact fact, Object mode) {
  enum Mode {
    READ,
    CREATE,
    END
  }

  boolean isCreation() {
    return fact.aspect() == Aspect.EXISTENCE && mode.equals(Mode.CREATE);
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

  private static List<Access> list(Transaction transaction, int index) {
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
      case SET, REPOINT, ADD, MAX, MIN, EXPECT -> {
        FieldOperation field = FieldOperation.of(operation);
        Object mode = field.isOverwrite() ? field.operand() : operation.getKindCase();
        yield List.of(createUse(field.nodeId()), new Access(field.getFact(), mode));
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
      case DELETE -> List.of(createEnding(operation.getDelete().getNode()));
      case MERGE ->
          List.of(
              createEnding(operation.getMerge().getNode()),
              createUse(operation.getMerge().getInto()));
      case RESOLVE, KIND_NOT_SET -> List.of();
    };
  }

  private static Access createEnding(ByteString node) {
    return create(node, Aspect.EXISTENCE, Mode.END);
  }

  private static List<Access> listCreation(ByteString parent, ByteString child) {
    return List.of(
        createUse(parent),
        create(parent, Aspect.CHILDREN, Mode.CREATE),
        create(child, Aspect.EXISTENCE, Mode.CREATE),
        create(child, Aspect.PARENT, parent));
  }

  private static Access createUse(ByteString node) {
    return create(node, Aspect.EXISTENCE, Mode.READ);
  }

  private static Access create(ByteString node, Aspect aspect, Object mode) {
    return new Access(Fact.of(node, aspect), mode);
  }
}
