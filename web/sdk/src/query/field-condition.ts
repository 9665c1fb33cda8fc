import { checkFormat } from "../model/errors.js";
import { toValue, type Value, type ValueInput } from "../model/values.js";
import { createKeyRange, type KeyRange } from "./child-query.js";
import { checkOptions, checkString, toList } from "./options.js";
import { toSortKey } from "./sort-keys.js";

/**
 * A filter on one field: `equals`, `notEquals`, `prefix`, or one or both of the inclusive `min` and
 * `max`. It compares as a query sorts, so it ignores case and accents. Null is the absent value.
 */
export interface FieldCondition {
  readonly field: string;
  /** One value, or several of which any matches. */
  readonly equals?: ValueInput | readonly ValueInput[];
  readonly notEquals?: ValueInput | readonly ValueInput[];
  readonly prefix?: string;
  /** A bound leaves out values of other types. */
  readonly min?: ValueInput;
  readonly max?: ValueInput;
}

export interface ParsedCondition {
  readonly field: string;
  readonly ranges: readonly KeyRange[];
  readonly isNegated: boolean;
}

export function parseConditions(where: readonly FieldCondition[] | undefined): ParsedCondition[] {
  return toList("where", where).map(parseCondition);
}

export function acceptsValue({ ranges, isNegated }: ParsedCondition, value: Value): boolean {
  const key = toSortKey(value);
  return ranges.some(({ lower, upper }) => key >= lower && key < upper) !== isNegated;
}

function parseCondition(condition: FieldCondition): ParsedCondition {
  const keys = ["field", "equals", "notEquals", "prefix", "min", "max"];
  checkOptions("an entry of where", condition, keys);
  const { field, equals, notEquals, prefix, min, max } = condition;
  checkString("field", field);
  const operands = [equals, notEquals, prefix, min === undefined ? max : min];
  checkFormat(
    operands.filter((operand) => operand !== undefined).length === 1,
    `the condition on field "${field}" needs exactly one of equals, notEquals, prefix, or min and/or max`,
  );
  const values = equals === undefined ? notEquals : equals;
  let ranges = [createKeyRange(min, max)];
  if (values !== undefined) {
    ranges = [values].flat().map((value) => createKeyRange(toValue(value), toValue(value)));
  } else if (prefix !== undefined) {
    const lower = toSortKey(checkString("prefix", prefix));
    ranges = [{ lower, upper: `${lower}\uffff` }];
  }
  return { field, ranges, isNegated: notEquals !== undefined };
}
