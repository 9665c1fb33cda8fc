package io.nomadtree.core.rules;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.InsertedFields;
import io.nomadtree.core.rules.PathRules.FieldEntry;
import io.nomadtree.protocol.CopySource;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.Rule;
import io.nomadtree.protocol.Seal;
import io.nomadtree.protocol.Value;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks well-formed operations against the rules of docs/concepts/rules.md, each directly before
 * its effect. The server and the Java SDK both use it. A check throws {@link
 * RuleViolationException}. Not thread-safe.
 */
public final class RuleChecker {
  private final CompiledRules compiled;
  private final RuleTree tree;
  private final RuleLocator locator;

  /** Finds paths as they were at {@link #sourceTimestamp}. */
  private final RuleLocator sourceLocator;

  private long sourceTimestamp;

  public RuleChecker(CompiledRules compiled, RuleTree tree) {
    this.compiled = compiled;
    this.tree = tree;
    locator = new RuleLocator(compiled.root, tree::findPosition);
    sourceLocator =
        new RuleLocator(compiled.root, node -> tree.findPastPosition(node, sourceTimestamp));
  }

  /** Call it when the path of a node can have changed. */
  public void clearPaths() {
    locator.clearCache();
    sourceLocator.clearCache();
  }

  /** Checks an insert, or an ensure that creates its node. */
  public void checkCreation(
      OperationKind kind, NodeId node, NodeId parent, String name, InsertedFields fields) {
    PathRules parentRules = locator.findParentRules(parent);
    if (parentRules == null) {
      return;
    }
    PathRules rules = parentRules.getChild(name);
    checkUnsealed(parent, parentRules);
    checkDestination(node, rules, /* checkedSeals= */ List.of());
    checkPermitted(rules, kind, node, null);
    if (rules.fields.isEmpty() && !rules.isRestricted()) {
      return;
    }
    Value[] values = new Value[rules.fields.size()];
    Arrays.fill(values, Values.ABSENT);
    for (InsertedFields.Cursor cursor = fields.openCursor(); cursor.nextField(); ) {
      FieldEntry entry = rules.findField(cursor);
      if (entry == null ? rules.isRestricted() : !entry.isInsertable) {
        checkPermitted(rules, kind, node, cursor.decodeName());
      }
      if (entry != null && entry.needsValue()) {
        values[entry.index] = cursor.decodeValue();
      }
    }
    for (FieldEntry entry : rules.fields) {
      for (FieldConstraint constraint : entry.constraints) {
        Value value = values[entry.index];
        checkProblem(constraint, node, constraint.findValueProblem(value));
        if (constraint.field.hasCopyOf() && !Values.isAbsent(value)) {
          FieldEntry reference =
              Objects.requireNonNull(rules.findField(constraint.field.getCopyOf().getReference()));
          checkCopy(constraint, node, value, values[reference.index].getReference());
        }
      }
    }
  }

  /** Checks a set, repoint, max or min, or one set of an {@code otherwise} list. */
  public void checkWrite(OperationKind kind, NodeId node, String field, Value value) {
    for (FieldConstraint constraint : checkFieldAccess(kind, node, field)) {
      checkProblem(constraint, node, constraint.findValueProblem(value));
    }
    if (Values.isAbsent(value) && !compiled.getSource().getIsForAdministrator()) {
      checkNotRenamed(node, field);
    }
  }

  /** Checks the seals and the permission of a write whose operand is erased. */
  public void checkErasedWrite(OperationKind kind, NodeId node, String field) {
    checkFieldAccess(kind, node, field);
  }

  /** Checks a removal that is no migration. It would leave the value under the new name. */
  public void checkNotRenamed(NodeId node, String field) {
    for (FieldConstraint constraint : listConstraints(locator.findRules(node), field)) {
      if (!constraint.field.getRenamedTo().isEmpty()) {
        checkProblem(constraint, node, constraint.findUseProblem());
      }
    }
  }

  /** {@code min} and {@code max} are the operation's own bounds. */
  public void checkAddition(
      NodeId node, String field, Value delta, @Nullable Value min, @Nullable Value max) {
    for (FieldConstraint constraint : checkFieldAccess(OperationKind.ADD, node, field)) {
      checkProblem(constraint, node, constraint.findDeltaProblem(delta));
      boolean isImplied =
          constraint.isImpliedByAddition(delta, min, max)
              && !constraint.isBrokenBy(tree.peekValue(node, field));
      Value current = isImplied ? null : tree.readValue(node, field);
      // If the operation's own guard fails, it adds nothing.
      if (current != null
          && FieldRules.checkGuard(OperationKind.ADD, delta, null, min, max, current) == null) {
        checkProblem(
            constraint,
            node,
            constraint.findValueProblem(FieldRules.apply(OperationKind.ADD, current, delta)));
      }
    }
  }

  /**
   * A guard on a retired field would judge a value that nobody maintains. An administrator migrates
   * it.
   */
  public void checkExpect(NodeId node, String field) {
    if (!compiled.getSource().getIsForAdministrator()) {
      for (FieldConstraint constraint : listConstraints(locator.findRules(node), field)) {
        checkProblem(constraint, node, constraint.findUseProblem());
      }
    }
  }

  /** Checks a move or rename that gives {@code node} this parent and name. */
  public void checkRelocation(OperationKind kind, NodeId node, NodeId parent, String name) {
    PathRules rules = locator.findRules(node);
    if (rules != null) {
      checkUnsealed(node, rules);
      checkPermitted(rules, kind, node, null);
    }
    PathRules parentRules = locator.findParentRules(parent);
    if (rules != null && parentRules != null) {
      PathRules destination = parentRules.getChild(name);
      // A rename keeps the ancestors, whose seals the check of the source has covered.
      if (kind != OperationKind.RENAME) {
        checkUnsealed(parent, parentRules);
      }
      checkDestination(node, destination, rules.seals);
      checkPermitted(destination, kind, node, null);
      checkSameRules(node, rules, destination);
    }
  }

  /** Checks a delete, or a merge if {@code into} is not null. */
  public void checkEnding(NodeId node, @Nullable NodeId into, boolean withChildren) {
    PathRules rules = locator.findRules(node);
    if (rules == null) {
      return;
    }
    checkSubtreeUnsealed(node, rules);
    checkPermitted(rules, into == null ? OperationKind.DELETE : OperationKind.MERGE, node, null);
    PathRules destination = into != null && withChildren ? locator.findRules(into) : null;
    if (into != null && destination != null) {
      checkSubtreeUnsealed(into, destination);
      checkPermitted(destination, OperationKind.MERGE, into, null);
      checkSameRules(node, rules, destination);
    }
  }

  /** Checks that no seal covers the fields of {@code node}, or its subtree if {@code isWhole}. */
  public void checkSeals(NodeId node, boolean isWhole) {
    PathRules rules = locator.findRules(node);
    if (rules != null && isWhole) {
      checkSubtreeUnsealed(node, rules);
    } else if (rules != null) {
      checkUnsealed(node, rules);
    }
  }

  boolean hasPath(NodeId node) {
    return locator.findRules(node) != null;
  }

  /** Returns the name that a field of {@code node} has today. */
  public String getCurrentFieldName(NodeId node, String field) {
    return getCurrentName(locator.findRules(node), field);
  }

  /** As {@link #getCurrentFieldName(NodeId, String)}, for a node that is yet to be inserted. */
  public String getCurrentFieldName(NodeId parent, String name, String field) {
    return getCurrentName(locator.findChildRules(parent, name), field);
  }

  private static String getCurrentName(@Nullable PathRules rules, String field) {
    return listConstraints(rules, field).stream()
        .map(constraint -> constraint.field.getRenamedTo())
        .filter(name -> !name.isEmpty())
        .findFirst()
        .orElse(field);
  }

  private static List<FieldConstraint> listConstraints(@Nullable PathRules rules, String field) {
    FieldEntry entry = rules == null ? null : rules.findField(field);
    return entry == null ? List.of() : entry.constraints;
  }

  /** Checks the seals and the permission of a write, and returns the constraints on its value. */
  private List<FieldConstraint> checkFieldAccess(OperationKind kind, NodeId node, String field) {
    PathRules rules = locator.findRules(node);
    if (rules == null) {
      return List.of();
    }
    checkUnsealed(node, rules);
    if (rules.isRestricted()) {
      OperationKind permission = kind == OperationKind.REPOINT ? OperationKind.SET : kind;
      checkPermitted(
          rules,
          tree.isInsertedByTransaction(node) ? OperationKind.INSERT : permission,
          node,
          field);
    }
    FieldEntry entry = rules.findField(field);
    if (entry != null && entry.copyRule != null) {
      throw compiled.createViolation(
          entry.copyRule,
          describeField(node, field) + " belongs to a copy, which only an insert can write");
    }
    return entry == null ? List.of() : entry.constraints;
  }

  private void checkPermitted(
      PathRules rules, OperationKind kind, NodeId node, @Nullable String field) {
    Rule rule = rules.findDenyingRule(kind, field);
    if (rule != null) {
      String target = field == null ? "node " + node : describeField(node, field);
      throw compiled.createViolation(
          rule, "this token may not use " + kind.name().toLowerCase(Locale.ROOT) + " on " + target);
    }
  }

  private void checkCopy(
      FieldConstraint constraint, NodeId node, Value value, Reference reference) {
    CopySource copy = constraint.field.getCopyOf();
    if (!reference.getPinned() || !isCopy(constraint, value, reference)) {
      checkProblem(
          constraint,
          node,
          "must equal field \""
              + copy.getField()
              + "\" of the node at "
              + copy.getPaths(0)
              + " that field \""
              + copy.getReference()
              + "\" pins"
              + (isSourceHidden(copy, reference) ? ", and this token may not read that node" : ""));
    }
  }

  private boolean isSourceHidden(CopySource copy, Reference reference) {
    long timestamp = tree.getSourceTimestamp(reference, /* isAtBase= */ false);
    RuleTree.Source source =
        reference.getPinned()
            ? tree.findSource(NodeId.of(reference.getNode()), copy.getField(), timestamp)
            : null;
    RuleTree.Position position = source == null ? null : source.position();
    return position != null
        && !tree.mayReadSource(NodeId.of(reference.getNode()), position, timestamp);
  }

  private boolean isCopy(FieldConstraint constraint, Value value, Reference reference) {
    if (matchesSource(
            constraint, value, reference, tree.getSourceTimestamp(reference, /* isAtBase= */ false))
        || matchesSource(
            constraint,
            value,
            reference,
            tree.getSourceTimestamp(reference, /* isAtBase= */ true))) {
      return true;
    }
    List<Long> substitutes =
        tree.findSubstituteTimestamps(reference, constraint.field.getCopyOf().getField(), value);
    return substitutes == null
        || substitutes.stream()
            .anyMatch(timestamp -> matchesSource(constraint, value, reference, timestamp));
  }

  private boolean matchesSource(
      FieldConstraint constraint, Value value, Reference reference, long timestamp) {
    String field = constraint.field.getCopyOf().getField();
    NodeId node = NodeId.of(reference.getNode());
    RuleTree.Source source = tree.findSource(node, field, timestamp);
    if (source == null) {
      return true;
    }
    RuleTree.Position position = source.position();
    // The grant comes first, so that the result confirms no guess of a hidden value.
    if (position == null
        || !tree.mayReadSource(node, position, timestamp)
        || !(Values.areEqual(source.value(), value) || tree.isValueErased(node, field))) {
      return false;
    }
    if (timestamp != sourceTimestamp) {
      sourceTimestamp = timestamp;
      sourceLocator.clearCache();
    }
    PathRules rules = sourceLocator.findChildRules(position.parent(), position.name());
    return rules == null
        || rules.isSourceOf(constraint.field)
        || sourceLocator.listPossibleRules(node, position, tree::isNameErased).stream()
            .anyMatch(possible -> possible.isSourceOf(constraint.field));
  }

  private void checkSameRules(NodeId node, PathRules rules, PathRules destination) {
    Rule rule =
        compiled.getSource().getIsForAdministrator() ? null : rules.findBypassedRule(destination);
    if (rule != null) {
      throw compiled.createViolation(
          rule, "the subtree of node " + node + " would move to a path with other rules");
    }
  }

  /** A seal on a field does not keep a node from getting to its path. */
  private void checkDestination(NodeId node, PathRules rules, List<Rule> checkedSeals) {
    for (Rule rule : rules.seals) {
      if (PathRules.isAlwaysSealed(rule) && !checkedSeals.contains(rule)) {
        throw compiled.createViolation(rule, "node " + node + " is sealed");
      }
    }
  }

  private void checkSubtreeUnsealed(NodeId node, PathRules rules) {
    checkUnsealed(node, rules);
    Rule rule = rules.findSealBelow();
    if (rule != null) {
      throw compiled.createViolation(rule, "node " + node + " can have sealed descendants");
    }
  }

  private void checkUnsealed(NodeId start, PathRules startRules) {
    NodeId node = start;
    PathRules rules = startRules;
    while (rules != null && rules.canBeSealed) {
      for (Rule rule : rules.seals) {
        if (isSealed(node, rule.getSeal())) {
          throw compiled.createViolation(rule, "node " + node + " is sealed");
        }
      }
      RuleTree.Position position = rules.hasSealedAncestor ? tree.findPosition(node) : null;
      if (position == null) {
        return;
      }
      node = position.parent();
      rules = locator.findParentRules(node);
    }
  }

  private boolean isSealed(NodeId node, Seal seal) {
    if (seal.getField().isEmpty()) {
      return true;
    }
    Value value = tree.isInsertedByTransaction(node) ? null : tree.readValue(node, seal.getField());
    return value != null && FieldConstraint.containsValue(seal.getValuesList(), value);
  }

  private void checkProblem(FieldConstraint constraint, NodeId node, @Nullable String problem) {
    if (problem != null) {
      throw compiled.createViolation(
          constraint.rule, describeField(node, constraint.field.getName()) + " " + problem);
    }
  }

  private static String describeField(NodeId node, String field) {
    return "field \"" + field + "\" of node " + node;
  }
}
