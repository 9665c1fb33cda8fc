/**
 * The type, bounds and permitted values of a field, as the Java SDK's `FieldConstraint`. A problem
 * is the predicate of a sentence about the field.
 */
import { FieldType, type FieldRule } from "../generated/nomadtree/v1/rules_pb.js";
import type * as wire from "../generated/nomadtree/v1/tree_pb.js";
import { Decimal } from "../model/decimal.js";

import { areEqual, isReference, type Value } from "../model/values.js";
import { decodeValue } from "../wire/value-codec.js";

const TYPES: Partial<Record<FieldType, [string, (value: Value) => boolean]>> = {
  [FieldType.TEXT]: ["a text", (value) => typeof value === "string"],
  [FieldType.DECIMAL]: ["a decimal", (value) => value instanceof Decimal],
  [FieldType.INTEGER]: [
    "an integer",
    (value) => value instanceof Decimal && value.round(0).equals(value),
  ],
  [FieldType.BOOLEAN]: ["a boolean", (value) => typeof value === "boolean"],
  [FieldType.REFERENCE]: ["a reference", isReference],
};

export function containsValue(values: readonly wire.Value[], value: Value): boolean {
  return values.some((candidate) => areEqual(decodeValue(candidate), value));
}

export function findUseProblem({ isRetired, renamedTo }: FieldRule): string | undefined {
  if (!isRetired) {
    return undefined;
  }
  return renamedTo ? `is renamed to "${renamedTo}"` : "is retired";
}

export function findValueProblem(field: FieldRule, value: Value): string | undefined {
  if (value === null) {
    return field.isRequired ? "is required" : undefined;
  }
  const isPermitted = field.values.length === 0 || containsValue(field.values, value);
  return (
    findTypeProblem(field, value) ??
    findBoundProblem(value, field.min, field.max, "must be") ??
    (isPermitted ? undefined : "must have one of the permitted values")
  );
}

export function findDeltaProblem(field: FieldRule, delta: Decimal): string | undefined {
  return (
    findTypeProblem(field, delta) ??
    findBoundProblem(delta, field.minDelta, field.maxDelta, "takes only additions of")
  );
}

function findTypeProblem(field: FieldRule, value: Value): string | undefined {
  const [description, hasType] = TYPES[field.type] ?? ["", () => true];
  return findUseProblem(field) ?? (hasType(value) ? undefined : `must be ${description}`);
}

function findBoundProblem(value: Value, min: string, max: string, verb: string) {
  if (!(value instanceof Decimal)) {
    return undefined;
  }
  if (min !== "" && value.compare(min) < 0) {
    return `${verb} at least ${min}`;
  }
  return max !== "" && value.compare(max) > 0 ? `${verb} at most ${max}` : undefined;
}
