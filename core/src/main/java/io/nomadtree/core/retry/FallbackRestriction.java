package io.nomadtree.core.retry;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.FieldRules.FieldOperation;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.view.LiveTree;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The fields of one transaction whose values depend on whether an {@code otherwise} list runs. The
 * author cannot know them, so later operations of the transaction may not overwrite, end or guard
 * them. Not thread-safe.
 */
public final class FallbackRestriction {
  private final Map<NodeId, Set<String>> fieldsByNode = new HashMap<>();

  /** The subset that fallbacks set. Unlike a counter, these take no relative write either. */
  private final Set<Map.Entry<NodeId, String>> fallbackFields = new HashSet<>();

  /** Records an operation that the transaction has accepted. */
  public void recordOperation(Operation operation) {
    FieldOperation field = FieldRules.getFieldOperation(operation);
    if (field == null || field.otherwise().isEmpty()) {
      return;
    }
    if (operation.hasAdd()) {
      addField(NodeId.of(field.node()), field.field());
    }
    for (SetField set : field.otherwise()) {
      addField(NodeId.of(set.getNode()), set.getField());
      fallbackFields.add(Map.entry(NodeId.of(set.getNode()), set.getField()));
    }
  }

  /** Throws {@code MALFORMED} if the next operation, made on {@code tree}, breaks the rule. */
  public void checkOperation(Operation operation, LiveTree tree) {
    if (fieldsByNode.isEmpty()) {
      return;
    }
    FieldOperation field = FieldRules.getFieldOperation(operation);
    if (field != null) {
      NodeId node = NodeId.of(field.node());
      if (field.otherwise().isEmpty()
          && dependsOnValue(operation)
          && fieldsByNode.getOrDefault(node, Set.of()).contains(field.field())) {
        throw createViolation(node, field.field(), "overwrite it, or guard it without otherwise");
      }
      if (FieldRules.isRelative(field.kind())
          && fallbackFields.contains(Map.entry(node, field.field()))) {
        throw createViolation(node, field.field(), "apply add, max or min to it");
      }
    } else if (operation.hasDelete()) {
      checkEnding(NodeId.of(operation.getDelete().getNode()), tree);
    } else if (operation.hasMerge()) {
      checkEnding(NodeId.of(operation.getMerge().getNode()), tree);
    }
  }

  private void addField(NodeId node, String field) {
    fieldsByNode.computeIfAbsent(node, key -> new HashSet<>()).add(field);
  }

  private static boolean dependsOnValue(Operation operation) {
    return operation.hasSet()
        || operation.hasRepoint()
        || operation.hasExpect()
        || !operation.getAdd().getMin().isEmpty()
        || !operation.getAdd().getMax().isEmpty();
  }

  private void checkEnding(NodeId subtree, LiveTree tree) {
    fieldsByNode.forEach(
        (node, fields) -> {
          NodeId ancestor = node;
          while (!ancestor.equals(subtree) && !ancestor.isRoot() && tree.isLive(ancestor)) {
            ancestor = tree.getParent(ancestor);
          }
          if (ancestor.equals(subtree)) {
            throw createViolation(
                node, fields.iterator().next(), "delete or merge node " + subtree);
          }
        });
  }

  private static NomadtreeException createViolation(NodeId node, String field, String action) {
    return new NomadtreeException(
        ErrorCode.MALFORMED,
        "field \""
            + field
            + "\" of node "
            + node
            + " depends on an earlier otherwise, so the same transaction cannot "
            + action);
  }
}
