package io.nomadtree.core.rules;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.TreePaths;
import io.nomadtree.core.codec.InsertedFields;
import io.nomadtree.protocol.CopySource;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FieldRule;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.Rule;
import io.nomadtree.protocol.RuleSet;
import io.nomadtree.protocol.Value;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * A rule set as a deterministic automaton over names, so that a path costs one lookup for each name
 * however many rules there are. Immutable.
 */
public final class CompiledRules {
  public static final int MAX_STATE_COUNT = 10_000;
  public static final CompiledRules NONE = new CompiledRules(RuleSet.getDefaultInstance());

  private record StateKey(Set<PathPattern> patterns, boolean hasSealedAncestor) {}

  final PathRules root;
  private final RuleSet source;

  /** The old and the new name of each renamed field, whatever its path. */
  private final Set<List<String>> renamings = new HashSet<>();

  /** The intersection for each field name, whatever its path. */
  private final Map<String, CounterConstraint> counterConstraints = new HashMap<>();

  /** Those of all copies, whatever their paths. */
  private final Set<CopySource> copySources = new LinkedHashSet<>();

  /** Takes the rules of one token. Throws {@code LIMIT_EXCEEDED} if they need too many states. */
  public CompiledRules(RuleSet source) {
    this.source = source;
    source.getRulesList().stream()
        .flatMap(rule -> rule.getFieldsList().stream())
        .filter(field -> !field.getRenamedTo().isEmpty())
        .forEach(field -> renamings.add(List.of(field.getName(), field.getRenamedTo())));
    for (Rule rule : source.getRulesList()) {
      for (FieldRule field : rule.getFieldsList()) {
        counterConstraints.merge(
            field.getName(),
            new FieldConstraint(rule, field).getCounterConstraint(),
            CounterConstraint::intersect);
        if (field.hasCopyOf()) {
          copySources.add(field.getCopyOf().toBuilder().clearPaths().build());
        }
      }
    }
    Map<StateKey, PathRules> states = new HashMap<>();
    Deque<PathRules> unlinked = new ArrayDeque<>();
    root = internState(new StateKey(listPatterns(source), false), states, unlinked);
    while (!unlinked.isEmpty()) {
      PathRules state = unlinked.removeFirst();
      state.linkChildren(name -> internState(getChildKey(state, name), states, unlinked));
    }
  }

  public RuleSet getSource() {
    return source;
  }

  public boolean isEmpty() {
    return source.getRulesCount() == 0;
  }

  public boolean hasRenamedField() {
    return !renamings.isEmpty();
  }

  /** It needs no path, so the first round of a commit can request the lock with it. */
  public CounterConstraint getCounterConstraint(String field, Value delta) {
    CounterConstraint constraint = counterConstraints.get(field);
    return constraint == null ? CounterConstraint.NONE : constraint.selectForDelta(delta);
  }

  /**
   * Passes the pinned references of an insert that a copy can name, each with its source field. It
   * needs no path, so the first round of a commit can load them.
   */
  public void forEachCopySource(InsertedFields fields, BiConsumer<Reference, String> action) {
    for (CopySource copy : fields.hasPinnedReference() ? copySources : Set.<CopySource>of()) {
      Reference reference = fields.findValue(copy.getReference()).getReference();
      if (reference.getPinned()) {
        action.accept(reference, copy.getField());
      }
    }
  }

  boolean hasRenaming(String name, String newName) {
    return renamings.contains(List.of(name, newName));
  }

  RuleViolationException createViolation(Rule rule, String problem) {
    return new RuleViolationException(
        problem
            + " (rule \""
            + rule.getName()
            + "\" of version "
            + source.getVersion()
            + ", which "
            + source.getCommit().getAuthor()
            + " committed in transaction "
            + TransactionIds.format(source.getCommit().getTransaction())
            + ")");
  }

  private PathRules internState(
      StateKey key, Map<StateKey, PathRules> states, Deque<PathRules> unlinked) {
    PathRules state = states.get(key);
    if (state == null) {
      if (states.size() == MAX_STATE_COUNT) {
        throw new NomadtreeException(
            ErrorCode.LIMIT_EXCEEDED,
            "the paths of the rules overlap in more than " + MAX_STATE_COUNT + " ways");
      }
      state = new PathRules(source.getRulesList(), key.patterns(), key.hasSealedAncestor());
      states.put(key, state);
      unlinked.add(state);
    }
    return state;
  }

  private static StateKey getChildKey(PathRules parent, String name) {
    Set<PathPattern> patterns = new LinkedHashSet<>();
    for (PathPattern pattern : parent.patterns) {
      PathPattern rest = pattern.descend(name);
      if (rest != null) {
        patterns.add(rest);
      }
    }
    return new StateKey(patterns, parent.canBeSealed);
  }

  private static Set<PathPattern> listPatterns(RuleSet source) {
    Set<PathPattern> patterns = new LinkedHashSet<>();
    for (int index = 0; index < source.getRulesCount(); index++) {
      Rule rule = source.getRules(index);
      for (String path : rule.getPathsList()) {
        patterns.add(new PathPattern(index, null, TreePaths.parse(path)));
      }
      for (FieldRule field : rule.getFieldsList()) {
        for (String path : field.getCopyOf().getPathsList()) {
          patterns.add(new PathPattern(index, field, TreePaths.parse(path)));
        }
      }
    }
    return patterns;
  }
}
