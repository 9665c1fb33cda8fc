package io.nomadtree.core.rules;

import io.nomadtree.core.Values;
import io.nomadtree.protocol.Value;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * What the rules assume of a counter when they pass an addition that shares its lock. The other
 * holders must not break it, even if their tokens are exempt.
 */
public record CounterConstraint(
    @Nullable BigDecimal min, @Nullable BigDecimal max, boolean isInteger) {
  public static final CounterConstraint NONE = new CounterConstraint(null, null, false);

  @SuppressWarnings("ReferenceEquality") // Most constraints are one instance.
  public CounterConstraint intersect(CounterConstraint other) {
    return this == other
        ? this
        : new CounterConstraint(
            min == null || (other.min != null && other.min.compareTo(min) > 0) ? other.min : min,
            max == null || (other.max != null && other.max.compareTo(max) < 0) ? other.max : max,
            isInteger || other.isInteger);
  }

  public boolean isEmpty() {
    return min == null && max == null && !isInteger;
  }

  /**
   * Omits what {@code delta} itself could break. If that applies at the counter's path, the
   * addition has its own bound, takes the lock alone, or is a violation.
   */
  CounterConstraint selectForDelta(Value delta) {
    int sign = Values.getSign(delta);
    return new CounterConstraint(
        sign < 0 ? null : min,
        sign > 0 ? null : max,
        isInteger && FieldConstraint.isInteger(delta));
  }
}
