/** The guards and effects that depend on one field's value alone. */
import { Decimal } from "./decimal.js";
import type { FieldOperation } from "./operation.js";
import { areComparable, matchesExpected, compareValues, type Value } from "./values.js";

export type FieldFailure = "WRONG_TYPE" | "BOUND_BROKEN" | "PREDICATE_FALSE";

/** Returns why `operation` fails on the value `current`, or undefined if its guard holds. */
export function findFieldFailure(
  operation: FieldOperation & { readonly isErased?: true },
  current: Value,
): FieldFailure | undefined {
  if (operation.isErased) {
    const hasBounds = operation.op === "add" && (operation.min ?? operation.max) !== undefined;
    return operation.op === "expect" || hasBounds ? "PREDICATE_FALSE" : undefined;
  }
  switch (operation.op) {
    case "add": {
      const number = current ?? Decimal.ZERO;
      if (!(number instanceof Decimal)) {
        return "WRONG_TYPE";
      }
      return isWithin(number.add(operation.delta), operation) ? undefined : "BOUND_BROKEN";
    }
    case "max":
    case "min":
      return current === null || areComparable(current, operation.value) ? undefined : "WRONG_TYPE";
    case "expect": {
      const { equals } = operation;
      const isTrue =
        equals === undefined ? isWithin(current, operation) : matchesExpected(current, equals);
      return isTrue ? undefined : "PREDICATE_FALSE";
    }
    case "set":
    case "repoint":
      return undefined;
  }
}

/**
 * Returns the value of the field after `operation`. A relative write leaves a value of another
 * type unchanged.
 *
 * @param current undefined if the device does not know it, and so is a result that depends on it
 */
export function applyFieldOperation(
  operation: FieldOperation,
  current: Value | undefined,
): Value | undefined {
  if (operation.op === "set" || operation.op === "repoint") {
    return operation.value;
  }
  if (current === undefined || operation.op === "expect") {
    return current;
  }
  if (operation.op === "add") {
    const number = current ?? Decimal.ZERO;
    return number instanceof Decimal ? number.add(operation.delta) : current;
  }
  const order = compareValues(operation.value, current);
  const isExtremum = operation.op === "max" ? order > 0 : order < 0;
  return current === null || isExtremum ? operation.value : current;
}

function isWithin(value: Value, { min, max }: { min?: Value; max?: Value }): boolean {
  return (
    (min === undefined || compareValues(min, value) <= 0) &&
    (max === undefined || compareValues(value, max) <= 0)
  );
}
