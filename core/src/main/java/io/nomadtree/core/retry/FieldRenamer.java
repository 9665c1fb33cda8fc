package io.nomadtree.core.retry;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Operations;
import io.nomadtree.core.Values;
import io.nomadtree.core.rules.ViewRules;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.RenamedField;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Gives the fields of one replayed transaction the names that the rules now have for them. */
final class FieldRenamer {
  private record FieldKey(NodeId node, String name) {}

  /** One mention of a field. {@code insert} is set if that operation creates the node. */
  private record FieldUse(FieldKey key, boolean isRemoval, @Nullable Insert insert) {}

  private final Transaction original;
  private final ViewRules rules;
  private final UnaryOperator<NodeId> redirects;
  private final Map<FieldKey, RenamedField> reportedFields = new HashMap<>();

  /** For each field of the retry, its name in the original. Empty until a field is renamed. */
  private final Map<FieldKey, String> originalNames = new HashMap<>();

  /**
   * The fields that the original removes or sets to a number. The migration would undo that in the
   * new field, because it copies or adds the old value. A max or min counts too, since it needs
   * that value.
   */
  private final Set<FieldKey> resetFields = new HashSet<>();

  /** Decided at the first use of each reset field, so that all its uses have one name. */
  private final Map<FieldKey, Boolean> awaitsMigrationByField = new HashMap<>();

  FieldRenamer(
      Transaction original, Verdict verdict, ViewRules rules, UnaryOperator<NodeId> redirects) {
    this.original = original;
    this.rules = rules;
    this.redirects = redirects;
    for (RenamedField field : verdict.getRenamedFieldsList()) {
      reportedFields.putIfAbsent(new FieldKey(NodeId.of(field.getNode()), field.getName()), field);
    }
    if (rules.hasRenamedField()) {
      for (Operation operation : original.getOperationsList()) {
        Value value = operation.getSet().getValue();
        if (operation.hasMax() || operation.hasMin()) {
          recordReset(operation.hasMax() ? operation.getMax() : operation.getMin());
        } else if (operation.hasSet() && (Values.isAbsent(value) || value.hasDecimal())) {
          recordReset(operation.getSet());
        }
      }
    }
  }

  private void recordReset(SetField set) {
    // The replay reports a malformed node, unless that operation is skipped.
    if (set.getNode().size() == NodeId.BYTE_COUNT) {
      resetFields.add(new FieldKey(NodeId.of(set.getNode()), set.getField()));
    }
  }

  /** Returns the original's operation at {@code index}, with the current names. */
  Operation renameFields(int index) {
    return rules.hasRenamedField()
        ? mapFields(index, this::selectName)
        : original.getOperations(index);
  }

  private String selectName(FieldUse use) {
    String name = use.key.name;
    RenamedField reported = reportedFields.get(use.key);
    String reportedName = reported == null ? null : reported.getNewName();
    if (use.isRemoval && reportedName == null) {
      // Only the server can tell it from a migration, which must not remove the new field.
      return name;
    }
    NodeId named = use.insert == null ? use.key.node : NodeId.of(use.insert.getParent());
    NodeId node = redirects.apply(named);
    String newName =
        rules.getCurrentFieldName(
            node,
            use.insert == null ? null : use.insert.getName(),
            name,
            node.equals(named) ? reportedName : null);
    return newName.equals(name) || awaitsMigration(use, node) || !reserveName(use.key, newName)
        ? name
        : newName;
  }

  /** The verdict decides if the view does not carry the old field of {@code node}. */
  private boolean awaitsMigration(FieldUse use, NodeId node) {
    return resetFields.contains(use.key)
        && awaitsMigrationByField.computeIfAbsent(
            use.key,
            field -> {
              Value value = use.insert == null ? rules.readValue(node, field.name) : Values.ABSENT;
              RenamedField reported = reportedFields.get(field);
              return value == null
                  ? reported != null && reported.getHasValue()
                  : !Values.isAbsent(value);
            });
  }

  /** Returns false if another field of the transaction has {@code newName}, and would be lost. */
  private boolean reserveName(FieldKey field, String newName) {
    if (originalNames.isEmpty()) {
      for (int index = 0; index < original.getOperationsCount(); index++) {
        mapFields(index, use -> originalNames.computeIfAbsent(use.key, FieldKey::name));
      }
    }
    return originalNames
        .computeIfAbsent(new FieldKey(field.node, newName), key -> field.name)
        .equals(field.name);
  }

  private Operation mapFields(int index, Function<FieldUse, String> mapping) {
    Operation operation = original.getOperations(index);
    Operation.Builder result = operation.toBuilder();
    if (operation.hasInsert()) {
      NodeId node =
          Objects.requireNonNull(Operations.findCreatedNode(original.getId(), index, operation));
      for (Field.Builder field : result.getInsertBuilder().getFieldsBuilderList()) {
        field.setName(
            mapping.apply(
                new FieldUse(new FieldKey(node, field.getName()), false, operation.getInsert())));
      }
      return result.build();
    }
    FieldRules.FieldOperation access = FieldRules.getFieldOperation(operation);
    if (access == null) {
      return operation;
    }
    Consumer<SetField.Builder> mapSet =
        set ->
            set.setField(
                mapping.apply(
                    new FieldUse(
                        new FieldKey(NodeId.of(set.getNode()), set.getField()),
                        Values.isAbsent(set.getValue()),
                        null)));
    FieldUse use =
        new FieldUse(new FieldKey(NodeId.of(access.node()), access.field()), false, null);
    switch (operation.getKindCase()) {
      case SET -> mapSet.accept(result.getSetBuilder());
      case REPOINT -> mapSet.accept(result.getRepointBuilder());
      case MAX -> mapSet.accept(result.getMaxBuilder());
      case MIN -> mapSet.accept(result.getMinBuilder());
      case ADD ->
          result
              .getAddBuilder()
              .setField(mapping.apply(use))
              .getOtherwiseBuilderList()
              .forEach(mapSet);
      default ->
          result
              .getExpectBuilder()
              .setField(mapping.apply(use))
              .getOtherwiseBuilderList()
              .forEach(mapSet);
    }
    return result.build();
  }
}
