package io.nomadtree.server.shard;

import io.nomadtree.core.Decimals;
import io.nomadtree.core.Values;
import io.nomadtree.core.rules.CounterConstraint;
import io.nomadtree.protocol.Value;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one attempt can do to a number, and what its guards require of it.
 *
 * @param decrease the sum of its negative deltas
 * @param increase the sum of its positive deltas
 * @param lowerBound the highest {@code min} of its guards
 * @param upperBound the lowest {@code max} of its guards
 * @param failsBelow below this value every one of its guards fails, so it changes nothing
 * @param failsAbove above this value every one of its guards fails
 * @param constraint what its rules require of the other holders
 * @param hasFraction whether one of its deltas is not an integer
 * @param hasFallbacks whether each of its operations has an {@code otherwise}
 */
public record Escrow(
    BigDecimal decrease,
    BigDecimal increase,
    @Nullable BigDecimal lowerBound,
    @Nullable BigDecimal upperBound,
    @Nullable BigDecimal failsBelow,
    @Nullable BigDecimal failsAbove,
    CounterConstraint constraint,
    boolean hasFraction,
    boolean hasFallbacks) {

  /** The values that a number can have after any subset of some additions. */
  private record Range(BigDecimal lowest, BigDecimal highest) {
    static Range of(Value value, List<Escrow> holders) {
      BigDecimal lowest = Values.toNumber(value);
      BigDecimal highest = lowest;
      for (Escrow holder : holders) {
        lowest = lowest.add(holder.decrease);
        highest = highest.add(holder.increase);
      }
      return new Range(lowest, highest);
    }
  }

  /** The values are decimals. {@code operand} is the delta, which is absent for an expect. */
  static Escrow of(
      Value operand,
      @Nullable Value min,
      @Nullable Value max,
      boolean hasFallback,
      CounterConstraint constraint) {
    BigDecimal delta = Values.toNumber(operand);
    BigDecimal lowerBound = min == null ? null : Values.toNumber(min);
    BigDecimal upperBound = max == null ? null : Values.toNumber(max);
    return new Escrow(
        delta.min(BigDecimal.ZERO),
        delta.max(BigDecimal.ZERO),
        lowerBound,
        upperBound,
        lowerBound == null ? null : lowerBound.subtract(delta),
        upperBound == null ? null : upperBound.subtract(delta),
        constraint,
        delta.scale() > 0 && delta.stripTrailingZeros().scale() > 0,
        hasFallback);
  }

  /** Returns whether the encoding has {@link #constraint} and {@link #hasFraction}. */
  boolean isExtended() {
    return hasFraction || !constraint.isEmpty();
  }

  static Escrow read(
      PackedReader input, boolean hasFailsAbove, boolean isExtended, boolean hasFallbacks) {
    return new Escrow(
        Decimals.parse(input.readText()),
        Decimals.parse(input.readText()),
        parse(input.readText()),
        parse(input.readText()),
        parse(input.readText()),
        hasFailsAbove ? parse(input.readText()) : null,
        isExtended
            ? new CounterConstraint(
                parse(input.readText()), parse(input.readText()), input.readInt() != 0)
            : CounterConstraint.NONE,
        isExtended && input.readInt() != 0,
        hasFallbacks);
  }

  void writeTo(PackedWriter output) {
    output.writeText(format(decrease));
    output.writeText(format(increase));
    output.writeText(format(lowerBound));
    output.writeText(format(upperBound));
    output.writeText(format(failsBelow));
    if (failsAbove != null) {
      output.writeText(format(failsAbove));
    }
    if (isExtended()) {
      output.writeText(format(constraint.min()));
      output.writeText(format(constraint.max()));
      output.writeInt(constraint.isInteger() ? 1 : 0);
      output.writeInt(hasFraction ? 1 : 0);
    }
  }

  /** Returns an escrow that shares its field in fewer cases, and that release 0.4.0 can decode. */
  Escrow withoutFailsAbove() {
    return new Escrow(
        decrease,
        increase,
        lowerBound,
        upperBound,
        failsBelow,
        null,
        constraint,
        hasFraction,
        hasFallbacks);
  }

  Escrow add(Escrow other) {
    return withBoundsOf(other, decrease.add(other.decrease), increase.add(other.increase));
  }

  /** Equals this escrow if it already covers {@code other}. */
  Escrow widen(Escrow other) {
    return withBoundsOf(other, decrease.min(other.decrease), increase.max(other.increase));
  }

  /**
   * Returns whether all guards of all holders pass, or all fail, for every subset and order of
   * their operations. A guard that fails must see every earlier write, because its verdict names
   * one. A fallback names none, so the holders that always fall back do not count. Additions that
   * pass must also keep each holder's {@link #constraint}. It calls {@code currentValue} only if
   * the answer depends on it.
   */
  static boolean canShare(List<Escrow> holders, Supplier<Value> currentValue) {
    boolean hasBound = false;
    boolean canChangeValue = false;
    for (Escrow holder : holders) {
      boolean isBounded = holder.lowerBound != null || holder.upperBound != null;
      hasBound |= isBounded;
      // An unbounded addition of 0 can precede, by timestamp, the write that created the field.
      canChangeValue |=
          !isBounded || holder.decrease.signum() != 0 || holder.increase.signum() != 0;
    }
    if (!hasBound) {
      return keepsConstraints(holders, currentValue);
    }
    Value value = currentValue.get();
    if (!canChangeValue) {
      // An addition of 0 creates an absent field, which makes a range expect true.
      return !Values.isAbsent(value);
    }
    if (!value.hasDecimal()) {
      return false;
    }
    Range possible = Range.of(value, holders);
    List<Escrow> remaining = new ArrayList<>(holders.size());
    for (Escrow holder : holders) {
      if (!holder.fallsBackWithin(possible)) {
        remaining.add(holder);
      }
    }
    if (remaining.size() <= 1) {
      return true;
    }
    Range range = remaining.size() == holders.size() ? possible : Range.of(value, remaining);
    boolean allPass = true;
    boolean allFail = true;
    for (Escrow holder : remaining) {
      allPass &= holder.passesWithin(range);
      allFail &= holder.failsWithin(range);
    }
    return allFail || (allPass && keepsConstraints(remaining, () -> value));
  }

  /** Returns whether it only runs fallbacks, whichever of {@code others} add to {@code value}. */
  boolean fallsBackAfter(List<Escrow> others, Value value) {
    return value.hasDecimal() && fallsBackWithin(Range.of(value, others));
  }

  private boolean fallsBackWithin(Range range) {
    return hasFallbacks && failsWithin(range);
  }

  private boolean failsWithin(Range range) {
    return (failsBelow != null && range.highest.compareTo(failsBelow) < 0)
        || (failsAbove != null && range.lowest.compareTo(failsAbove) > 0);
  }

  /** {@code range} includes the results of its own additions. */
  private boolean passesWithin(Range range) {
    return (lowerBound == null || range.lowest.compareTo(lowerBound) >= 0)
        && (upperBound == null || range.highest.compareTo(upperBound) <= 0);
  }

  /**
   * Returns whether a conforming value conforms after every subset of the additions. A holder that
   * reads another value takes the lock alone.
   */
  private static boolean keepsConstraints(List<Escrow> holders, Supplier<Value> currentValue) {
    Escrow total = holders.getFirst();
    for (int i = 1; i < holders.size(); i++) {
      total = total.add(holders.get(i));
    }
    if (total.hasFraction && total.constraint.isInteger()) {
      return false;
    }
    BigDecimal min = total.decrease.signum() == 0 ? null : total.constraint.min();
    BigDecimal max = total.increase.signum() == 0 ? null : total.constraint.max();
    if (min == null && max == null) {
      return true;
    }
    Value value = currentValue.get();
    BigDecimal number = value.hasDecimal() ? Values.toNumber(value) : BigDecimal.ZERO;
    return (min == null || number.add(total.decrease).compareTo(min) >= 0)
        && (max == null || number.add(total.increase).compareTo(max) <= 0);
  }

  private Escrow withBoundsOf(Escrow other, BigDecimal newDecrease, BigDecimal newIncrease) {
    return new Escrow(
        newDecrease,
        newIncrease,
        select(lowerBound, other.lowerBound, BigDecimal::max),
        select(upperBound, other.upperBound, BigDecimal::min),
        failsBelow == null || other.failsBelow == null ? null : failsBelow.min(other.failsBelow),
        failsAbove == null || other.failsAbove == null ? null : failsAbove.max(other.failsAbove),
        constraint.intersect(other.constraint),
        hasFraction || other.hasFraction,
        hasFallbacks && other.hasFallbacks);
  }

  private static @Nullable BigDecimal select(
      @Nullable BigDecimal left, @Nullable BigDecimal right, BinaryOperator<BigDecimal> selector) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    return selector.apply(left, right);
  }

  private static @Nullable BigDecimal parse(String decimal) {
    return decimal.isEmpty() ? null : Decimals.parse(decimal);
  }

  private static String format(@Nullable BigDecimal number) {
    return number == null ? "" : number.signum() == 0 ? "0" : number.toPlainString();
  }
}
