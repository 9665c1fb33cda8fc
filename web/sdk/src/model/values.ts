import { Decimal } from "./decimal.js";
import { NomadtreeError } from "./errors.js";
import { ZERO_TIMESTAMP, type NodeId, type Timestamp } from "./ids.js";

/** A field value that points to a node. A live one is refused if its target has ended. */
export interface Reference {
  readonly ref: NodeId;
  readonly pinned: boolean;
  /** For a pinned reference, the snapshot in which to read the target. The SDK sets it. */
  readonly pinnedTimestamp?: Timestamp;
  /** Only in an `expect`: the view displayed `pinnedTimestamp`, so the field must still have it. */
  readonly isObserved?: boolean;
  /** Only in an operation of version 0.1: a copied live reference, whose target may have ended. */
  readonly isCopy?: boolean;
}

/** A field value. Null is the absent value. */
export type Value = string | boolean | Decimal | Reference | null;

/** A value, or an integer. A fractional `number` is inexact, and is rejected. */
export type ValueInput = Value | bigint | number;

export function createLiveReference(target: NodeId): Reference {
  return { ref: target, pinned: false };
}

export function createPinnedReference(target: NodeId): Reference {
  return { ref: target, pinned: true };
}

export function isReference(value: unknown): value is Reference {
  return typeof value === "object" && value !== null && "ref" in value;
}

export function isLiveReference(value: Value): value is Reference {
  return isReference(value) && !value.pinned;
}

/** Takes `unknown`, because JavaScript callers are not type-checked. */
export function toValue(input: unknown): Value {
  if (typeof input === "number" || typeof input === "bigint") {
    return Decimal.from(input);
  }
  if (isReference(input)) {
    return input.pinned ? createPinnedReference(input.ref) : createLiveReference(input.ref);
  }
  if (
    input === null ||
    typeof input === "string" ||
    typeof input === "boolean" ||
    input instanceof Decimal
  ) {
    return input;
  }
  throw new NomadtreeError(
    "MALFORMED",
    `value has the type ${typeof input}; expected a string, boolean, integer, Decimal, reference or null`,
  );
}

/** Compares decimals by value, and references by target and pinned flag. */
export function areEqual(left: Value, right: Value): boolean {
  if (isReference(left) && isReference(right)) {
    return left.ref === right.ref && left.pinned === right.pinned;
  }
  return left === right || compareValues(left, right) === 0;
}

/** As `areEqual`, and with equal pinned timestamps: neither is a change of the other. */
export function areIdentical(left: Value, right: Value): boolean {
  return areEqual(left, right) && getPinnedTimestamp(left) === getPinnedTimestamp(right);
}

/** Returns whether `value` satisfies an `expect` that equals `expected`. */
export function matchesExpected(value: Value, expected: Value): boolean {
  if (isReference(expected) && expected.isObserved) {
    return areIdentical(value, expected);
  }
  const limit = getPinnedTimestamp(expected);
  return (
    areEqual(value, expected) && (limit === ZERO_TIMESTAMP || getPinnedTimestamp(value) <= limit)
  );
}

/** Returns `ZERO_TIMESTAMP` unless `value` is a pinned reference. */
export function getPinnedTimestamp(value: Value): Timestamp {
  return (isReference(value) ? value.pinnedTimestamp : undefined) ?? ZERO_TIMESTAMP;
}

/** Orders two decimals or two strings. For any other pair it returns NaN. */
export function compareValues(left: Value, right: Value): number {
  if (left instanceof Decimal && right instanceof Decimal) {
    return left.compare(right);
  }
  return typeof left === "string" && typeof right === "string" ? compareText(left, right) : NaN;
}

export function areComparable(left: Value, right: Value): boolean {
  return !Number.isNaN(compareValues(left, right));
}

/** Orders by code point, which is the server's UTF-8 order. The `<` operator uses UTF-16 order. */
export function compareText(left: string, right: string): number {
  let index = 0;
  while (index < left.length && left.charCodeAt(index) === right.charCodeAt(index)) {
    index++;
  }
  return (left.codePointAt(index) ?? -1) - (right.codePointAt(index) ?? -1);
}

export function describeValue(value: Value): string {
  if (isReference(value)) {
    return `a reference to ${value.ref}`;
  }
  return typeof value === "string" ? JSON.stringify(value) : (value?.toString() ?? "absent");
}
