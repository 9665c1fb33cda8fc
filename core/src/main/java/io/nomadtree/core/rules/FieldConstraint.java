package io.nomadtree.core.rules;

import io.nomadtree.core.Values;
import io.nomadtree.protocol.FieldRule;
import io.nomadtree.protocol.FieldType;
import io.nomadtree.protocol.Rule;
import io.nomadtree.protocol.Value;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The type, bounds and permitted values that one rule gives a field. A problem is the predicate of
 * a sentence about the field, and null if there is none. Immutable.
 */
final class FieldConstraint {
  final Rule rule;
  final FieldRule field;
  private final @Nullable BigDecimal min;
  private final @Nullable BigDecimal max;
  private final @Nullable BigDecimal minDelta;
  private final @Nullable BigDecimal maxDelta;

  FieldConstraint(Rule rule, FieldRule field) {
    this.rule = rule;
    this.field = field;
    min = parseBound(field.getMin());
    max = parseBound(field.getMax());
    minDelta = parseBound(field.getMinDelta());
    maxDelta = parseBound(field.getMaxDelta());
  }

  static boolean containsValue(List<Value> values, Value value) {
    for (Value candidate : values) {
      if (Values.areEqual(candidate, value)) {
        return true;
      }
    }
    return false;
  }

  @Nullable String findUseProblem() {
    if (!field.getIsRetired()) {
      return null;
    }
    return field.getRenamedTo().isEmpty()
        ? "is retired"
        : "is renamed to \"" + field.getRenamedTo() + "\"";
  }

  @Nullable String findValueProblem(Value value) {
    if (Values.isAbsent(value)) {
      return field.getIsRequired() ? "is required" : null;
    }
    String problem = findTypeProblem(value);
    if (problem == null && (min != null || max != null)) {
      problem = findBoundProblem(Values.toNumber(value), min, max, "must be ");
    }
    if (problem == null
        && field.getValuesCount() > 0
        && !containsValue(field.getValuesList(), value)) {
      return "must have one of the permitted values";
    }
    return problem;
  }

  /** A stored value can be older than the rule, or come from a token that is exempt. */
  boolean isBrokenBy(@Nullable Value stored) {
    return stored != null && stored.hasDecimal() && findValueProblem(stored) != null;
  }

  @Nullable String findDeltaProblem(Value delta) {
    String problem = findTypeProblem(delta);
    return problem != null || (minDelta == null && maxDelta == null)
        ? problem
        : findBoundProblem(Values.toNumber(delta), minDelta, maxDelta, "takes only additions of ");
  }

  /**
   * Returns whether an addition with these bounds of its own keeps a conforming value within the
   * constraint. The server then need not read the counter, and concurrent additions keep sharing
   * its lock.
   */
  boolean isImpliedByAddition(Value delta, @Nullable Value ownMin, @Nullable Value ownMax) {
    // An absent field counts as 0, which can itself be out of bounds.
    return field.getValuesCount() == 0
        && (min == null
            || isAsTight(ownMin, field.getMin(), min, 1)
            || (min.signum() <= 0 && Values.getSign(delta) >= 0))
        && (max == null
            || isAsTight(ownMax, field.getMax(), max, -1)
            || (max.signum() >= 0 && Values.getSign(delta) <= 0));
  }

  /**
   * Returns the part that {@link #isImpliedByAddition} can accept without a bound of the addition.
   */
  CounterConstraint getCounterConstraint() {
    return new CounterConstraint(
        min != null && min.signum() <= 0 ? min : null,
        max != null && max.signum() >= 0 ? max : null,
        field.getType() == FieldType.FIELD_TYPE_INTEGER);
  }

  /**
   * Returns whether {@code own} is at least as tight as {@code bound}. {@code sign} is -1 for a
   * maximum.
   */
  private static boolean isAsTight(
      @Nullable Value own, String boundText, BigDecimal bound, int sign) {
    return own != null
        && (own.getDecimal().equals(boundText)
            || Values.toNumber(own).subtract(bound).signum() != -sign);
  }

  private @Nullable String findTypeProblem(Value value) {
    if (field.getIsRetired()) {
      return findUseProblem();
    }
    return switch (field.getType()) {
      case FIELD_TYPE_TEXT -> value.hasText() ? null : "must be a text";
      case FIELD_TYPE_DECIMAL -> value.hasDecimal() ? null : "must be a decimal";
      case FIELD_TYPE_INTEGER -> isInteger(value) ? null : "must be an integer";
      case FIELD_TYPE_BOOLEAN -> value.hasBoolean() ? null : "must be a boolean";
      case FIELD_TYPE_REFERENCE -> value.hasReference() ? null : "must be a reference";
      case FIELD_TYPE_UNSPECIFIED, UNRECOGNIZED -> null;
    };
  }

  static boolean isInteger(Value value) {
    return value.hasDecimal()
        && (value.getDecimal().indexOf('.') < 0
            || Values.toNumber(value).stripTrailingZeros().scale() <= 0);
  }

  private static @Nullable String findBoundProblem(
      BigDecimal number, @Nullable BigDecimal lower, @Nullable BigDecimal upper, String verb) {
    if (lower != null && number.compareTo(lower) < 0) {
      return verb + "at least " + lower.toPlainString();
    }
    return upper != null && number.compareTo(upper) > 0
        ? verb + "at most " + upper.toPlainString()
        : null;
  }

  private static @Nullable BigDecimal parseBound(String text) {
    return text.isEmpty() ? null : new BigDecimal(text);
  }
}
