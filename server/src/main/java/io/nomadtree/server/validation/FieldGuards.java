package io.nomadtree.server.validation;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Observations;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Writer;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/** The guards and effects of set, repoint, add, max, min and expect. */
record FieldGuards(
    TreeFacts tree,
    TreeEffects effects,
    Chain chain,
    AuthorHistory author,
    NodeResolver resolver,
    AccessCheck access) {

  void evaluate(DecodedOperation.FieldAccess field, Writer writer) {
    Operation operation = field.operation();
    Cell cell = resolveCell(field);
    effects.lockField(cell, field);
    Value operand = resolver.resolveReference(field.operand());
    Value current = tree.getValue(cell);
    if (field.isOverwrite()) {
      SetField set = operation.hasSet() ? operation.getSet() : operation.getRepoint();
      Fact fact = Fact.ofField(cell.node(), cell.name());
      author.requireOverwritable(
          fact,
          Observations.hasObserved(set, current),
          Values.areEqual(current, operand),
          GuardFailure.VALUE_CHANGED);
      if (access.isLimitedToOwnWrites()) {
        author.requireOwnWrites(List.of(fact));
      }
    }

    GuardFailure failure = FieldRules.checkGuard(operation, current);
    if (failure == null) {
      if (field.kind() != OperationKind.EXPECT) {
        effects.writeField(cell, writer, operand);
      }
      if (Values.isLiveReference(operand)) {
        effects.addReferences(
            NodeId.of(operand.getReference().getNode()), List.of(cell.node()), writer);
      }
    } else if (FieldRules.allowsFallback(failure) && !getOtherwise(operation).isEmpty()) {
      runFallback(getOtherwise(operation), writer);
    } else {
      throw new FailedGuard(
          failure,
          "the guard on field \"" + cell.name() + "\" of node " + cell.node() + " is false",
          Fact.ofField(cell.node(), cell.name()),
          createAdverseTest(operation, failure, current));
    }
  }

  private Cell resolveCell(DecodedOperation.FieldAccess field) {
    Cell cell = field.cell();
    Grants.Right right =
        switch (field.kind()) {
          case ADD -> Grants.Right.ADD;
          case EXPECT -> Grants.Right.READ;
          default -> Grants.Right.WRITE;
        };
    if (field.kind() == OperationKind.ADD || !getOtherwise(field.operation()).isEmpty()) {
      return new Cell(resolver.forward(cell.node(), right, ""), cell.name());
    }
    resolver.requireLive(cell.node(), right);
    return cell;
  }

  private static List<SetField> getOtherwise(Operation operation) {
    return operation.hasAdd()
        ? operation.getAdd().getOtherwiseList()
        : operation.getExpect().getOtherwiseList();
  }

  private void runFallback(List<SetField> otherwise, Writer writer) {
    // Two sets of one field would share a version, so only the last is written.
    Map<Cell, Value> values = new LinkedHashMap<>();
    for (SetField set : otherwise) {
      NodeId node = NodeId.of(set.getNode());
      resolver.requireLive(node, Grants.Right.NONE);
      values.put(new Cell(node, set.getField()), set.getValue());
    }
    Writer setter = writer.withOperation(writer.operationIndex(), OperationKind.SET);
    values.forEach((cell, value) -> effects.writeField(cell, setter, value));
    chain.addFallback();
  }

  /** Returns a test that skips the writes which did not move a value toward a broken bound. */
  private static BiPredicate<Value, Value> createAdverseTest(
      Operation operation, GuardFailure failure, Value current) {
    if (failure == GuardFailure.BOUND_BROKEN) {
      Add add = operation.getAdd();
      BigDecimal result = Values.toNumber(current).add(new BigDecimal(add.getDelta()));
      boolean isLow = !add.getMin().isEmpty() && result.compareTo(new BigDecimal(add.getMin())) < 0;
      return (before, after) -> movesToward(isLow, toCounter(before), toCounter(after));
    }
    Expect expect = operation.getExpect();
    if (Values.areComparable(current, expect.hasMin() ? expect.getMin() : expect.getMax())) {
      boolean isLow = expect.hasMin() && Values.compare(current, expect.getMin()) < 0;
      return (before, after) -> movesToward(isLow, before, after);
    }
    return (_, _) -> true;
  }

  private static boolean movesToward(boolean isLow, Value before, Value after) {
    return !Values.areComparable(before, after)
        || Integer.signum(Values.compare(after, before)) == (isLow ? -1 : 1);
  }

  private static Value toCounter(Value value) {
    return Values.isAbsent(value) ? Values.ofDecimal(BigDecimal.ZERO) : value;
  }
}
