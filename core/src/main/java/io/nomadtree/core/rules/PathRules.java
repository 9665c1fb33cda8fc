package io.nomadtree.core.rules;

import io.nomadtree.core.codec.InsertedFields;
import io.nomadtree.protocol.FieldRule;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Permission;
import io.nomadtree.protocol.Rule;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The rules at all paths that the same patterns match: one state of {@link CompiledRules}. */
final class PathRules {
  private static final String ANY_FIELD = "*";

  /** What the matching rules say about one field. */
  static final class FieldEntry {
    final String name;
    final int index;
    final List<FieldConstraint> constraints = new ArrayList<>();
    private final byte[] encodedName;

    /** A rule that makes it a copy, or the reference of one. */
    @Nullable Rule copyRule;

    boolean isInsertable;

    private FieldEntry(String name, int index) {
      this.name = name;
      this.index = index;
      encodedName = name.getBytes(StandardCharsets.UTF_8);
    }

    boolean needsValue() {
      return copyRule != null || !constraints.isEmpty();
    }
  }

  /** In the order of their rules. */
  final Set<PathPattern> patterns;

  final List<Rule> seals = new ArrayList<>(0);
  final List<FieldEntry> fields = new ArrayList<>(0);

  /** Whether the path of a seal matches an ancestor. */
  final boolean hasSealedAncestor;

  /** Whether the path of a seal matches this node or an ancestor. */
  final boolean canBeSealed;

  private final List<Rule> rules;
  private final Map<String, FieldEntry> fieldsByName = new HashMap<>();
  private final Map<OperationKind, List<String>> permissions = new EnumMap<>(OperationKind.class);
  private final Set<FieldRule> copiesOfThis = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Map<String, PathRules> namedChildren = new HashMap<>();
  private PathRules otherChild = this;

  /** The last matching rule with an allowance. If null, every operation is permitted. */
  private @Nullable Rule restriction;

  PathRules(List<Rule> rules, Set<PathPattern> patterns, boolean hasSealedAncestor) {
    this.rules = rules;
    this.patterns = patterns;
    this.hasSealedAncestor = hasSealedAncestor;
    Set<Integer> matchedIndexes = new HashSet<>();
    for (PathPattern pattern : patterns) {
      FieldRule copy = pattern.copy();
      if (pattern.matchesNode() && copy != null) {
        copiesOfThis.add(copy);
      } else if (pattern.matchesNode() && matchedIndexes.add(pattern.ruleIndex())) {
        addRule(rules.get(pattern.ruleIndex()));
      }
    }
    // An insert then finds the usual fields without decoding their names.
    permissions.getOrDefault(OperationKind.INSERT, List.of()).stream()
        .filter(name -> !name.endsWith(ANY_FIELD))
        .forEach(this::internField);
    fields.forEach(
        field -> field.isInsertable = findDenyingRule(OperationKind.INSERT, field.name) == null);
    canBeSealed = hasSealedAncestor || !seals.isEmpty();
  }

  /** Completes the state. {@code children} also gets the empty name, which stands for any other. */
  void linkChildren(Function<String, PathRules> children) {
    otherChild = children.apply("");
    for (PathPattern pattern : patterns) {
      String name = pattern.canMatchDescendant() ? pattern.names().get(0) : PathPattern.ANY_NAME;
      if (!name.equals(PathPattern.ANY_NAME) && !name.equals(PathPattern.ANY_DEPTH)) {
        namedChildren.computeIfAbsent(name, children);
      }
    }
  }

  PathRules getChild(String name) {
    return namedChildren.isEmpty() ? otherChild : namedChildren.getOrDefault(name, otherChild);
  }

  /** Returns the rules of the children with any name. */
  List<PathRules> listChildren() {
    List<PathRules> children = new ArrayList<>(namedChildren.values());
    children.add(otherChild);
    return children;
  }

  @Nullable FieldEntry findField(String name) {
    return fieldsByName.get(name);
  }

  @Nullable FieldEntry findField(InsertedFields.Cursor cursor) {
    for (int i = 0; i < fields.size(); i++) {
      if (cursor.hasName(fields.get(i).encodedName)) {
        return fields.get(i);
      }
    }
    return null;
  }

  boolean isRestricted() {
    return restriction != null;
  }

  /** Returns null if {@code kind} is permitted: on {@code field}, unless that is null. */
  @Nullable Rule findDenyingRule(OperationKind kind, @Nullable String field) {
    List<String> permitted = permissions.get(kind);
    if (permitted == null) {
      return restriction;
    }
    if (field == null) {
      return null;
    }
    for (int i = 0; i < permitted.size(); i++) {
      String name = permitted.get(i);
      if (field.equals(name)
          || (name.endsWith(ANY_FIELD) && field.regionMatches(0, name, 0, name.length() - 1))) {
        return null;
      }
    }
    return restriction;
  }

  boolean isSourceOf(FieldRule copy) {
    return copiesOfThis.contains(copy);
  }

  /** Returns a rule that can seal a descendant, or null. */
  @Nullable Rule findSealBelow() {
    return findRule(pattern -> pattern.canMatchDescendant() && getRule(pattern).hasSeal());
  }

  /**
   * Returns a rule that a move to {@code destination} would bypass, or null. The subtree would gain
   * rules for fields that nobody has checked, put nodes at a sealed path, or lose a seal.
   */
  @Nullable Rule findBypassedRule(PathRules destination) {
    Rule gained =
        destination.findRuleMissingFrom(
            this, rule -> rule.getFieldsCount() > 0 || isAlwaysSealed(rule));
    return gained != null ? gained : findRuleMissingFrom(destination, Rule::hasSeal);
  }

  static boolean isAlwaysSealed(Rule rule) {
    return rule.hasSeal() && rule.getSeal().getField().isEmpty();
  }

  /** An allowance for descendants counts too, unless one for this node has permitted the move. */
  private @Nullable Rule findRuleMissingFrom(PathRules other, Predicate<Rule> condition) {
    Predicate<Rule> isBypassed = condition.or(rule -> rule.hasAllow() && !isRestricted());
    return findRule(
        pattern -> isBypassed.test(getRule(pattern)) && !other.patterns.contains(pattern));
  }

  private @Nullable Rule findRule(Predicate<PathPattern> condition) {
    return patterns.stream()
        .filter(pattern -> pattern.copy() == null && condition.test(pattern))
        .map(this::getRule)
        .findFirst()
        .orElse(null);
  }

  private Rule getRule(PathPattern pattern) {
    return rules.get(pattern.ruleIndex());
  }

  private void addRule(Rule rule) {
    if (rule.hasSeal()) {
      seals.add(rule);
    }
    if (rule.hasAllow()) {
      restriction = rule;
    }
    for (Permission permission : rule.getAllow().getPermissionsList()) {
      permissions
          .computeIfAbsent(permission.getKind(), kind -> new ArrayList<>())
          .addAll(permission.getFieldsList());
    }
    for (FieldRule field : rule.getFieldsList()) {
      internField(field.getName()).constraints.add(new FieldConstraint(rule, field));
      if (field.hasCopyOf()) {
        internField(field.getName()).copyRule = rule;
        internField(field.getCopyOf().getReference()).copyRule = rule;
      }
    }
  }

  private FieldEntry internField(String name) {
    FieldEntry entry = fieldsByName.get(name);
    if (entry == null) {
      entry = new FieldEntry(name, fields.size());
      fieldsByName.put(name, entry);
      fields.add(entry);
    }
    return entry;
  }
}
