import { Decimal } from "../model/decimal.js";
import { checkFormat } from "../model/errors.js";
import { createLiveReference, isReference, type Reference, type Value } from "../model/values.js";
import { NODE_NAME } from "./child-query.js";
import { parseConditions, type FieldCondition } from "./field-condition.js";
import type { Accumulator, AccumulatorCodec, Match } from "./match-entries.js";
import { checkOptions, checkString, toList } from "./options.js";
import type { Row } from "./selection.js";
import { joinSearchTexts, listSearchWords, toSortKey } from "./sort-keys.js";

/** Filters, groups, counts and sums nodes. */
export interface TotalsQuery<SumName extends string = string> {
  /** A node must meet all. */
  readonly where?: readonly FieldCondition[];
  /** As in `ChildQuery`. */
  readonly search?: string;
  /** The default is `NODE_NAME`. */
  readonly searchFields?: readonly string[];
  /** `prefixLength` keeps so many code points of a text, such as 7 for the month of an ISO date. */
  readonly groupBy?: readonly (string | { field: string; prefixLength?: number })[];
  /** For each name, a field, or several fields that are multiplied in each node. */
  readonly sum?: Readonly<Record<SumName, string | readonly string[]>>;
}

/** One group of a `TotalsQuery`. Its decimals have no trailing fraction zeros. */
export interface TotalsGroup<SumName extends string = string> {
  /** One value for each entry of `groupBy`. A reference is a live one. */
  readonly key: Value[];
  readonly count: number;
  /** A node adds nothing to a sum for which it lacks a number. */
  readonly sums: Record<SumName, Decimal>;
  /** The nodes in which a summed field has a value that is not a number. */
  readonly invalidCount: number;
}

interface Total {
  readonly sums: Decimal[];
  count: number;
  invalidCount: number;
}

/** The part of one block in one group. */
interface Subtotal extends Total {
  readonly group: Group;
}

interface Group {
  readonly key: readonly Value[];
  readonly identity: string;
  readonly orderKey: string;
  readonly total: Total;
}

/** A decimal is in a list. */
type ValueJson = string | boolean | null | Reference | [string];
type SubtotalJson = [key: ValueJson[], count: number, invalidCount: number, ...sums: string[]];

export function parseTotalsQuery(query: TotalsQuery) {
  checkOptions("the query", query, ["where", "search", "searchFields", "groupBy", "sum"]);
  const groupFields = toList("groupBy", query.groupBy).map((entry) => {
    const options = typeof entry === "string" ? { field: entry } : entry;
    checkOptions("an entry of groupBy", options, ["field", "prefixLength"]);
    const { field, prefixLength = Number.MAX_SAFE_INTEGER } = options;
    checkFormat(
      Number.isInteger(prefixLength) && prefixLength > 0,
      `prefixLength ${prefixLength} is not an integer from 1`,
    );
    return { field, prefixLength };
  });
  const { sum = {}, search = "" } = query;
  checkFormat(
    Object.prototype.toString.call(sum) === "[object Object]",
    'sum is not an object, such as {revenue: ["quantity", "price"]}',
  );
  const sums = Object.entries(sum).map(([name, fields]) => ({ name, factors: [fields].flat() }));
  sums.forEach(({ name, factors }) =>
    checkFormat(factors.length > 0, `sum "${name}" has no field`),
  );
  const words = listSearchWords(checkString("search", search));
  const searchFields = toList("searchFields", query.searchFields);
  const fields = [
    ...groupFields.map(({ field }) => field),
    ...sums.flatMap(({ factors }) => factors),
  ];
  const searchIndex = fields.length;
  fields.push(...(searchFields.length > 0 ? searchFields : [NODE_NAME]));
  return {
    conditions: parseConditions(query.where),
    fields,
    groupFields,
    sums,
    words,
    searchIndex,
  };
}

/** The groups of a `TotalsQuery`. Decimals are exact, so a removal subtracts. */
export class Totals implements Accumulator<Subtotal[]> {
  readonly #groups = new Map<string, Group>();
  #sortedGroups: Group[] = [];

  readonly codec: AccumulatorCodec<Subtotal[]> = {
    encodeBlock: (block) => block.map(encodeSubtotal),
    decodeBlock: (json) => (json as SubtotalJson[]).map((each) => this.#decodeSubtotal(each)),
    encodeResult: () =>
      this.#sortedGroups.map((group) => encodeSubtotal({ ...group.total, group })),
    restoreResult: (json) => this.codec.decodeBlock(json).forEach((each) => addSubtotal(each, 1)),
  };

  constructor(private readonly query: ReturnType<typeof parseTotalsQuery>) {
    if (query.groupFields.length === 0) {
      this.#getGroup([]);
    }
  }

  listGroups(): TotalsGroup[] {
    return this.#sortedGroups.map(({ key, total: { count, sums, invalidCount } }) => ({
      key: key.map(copyValue),
      count,
      // The scale would otherwise depend on the values that have been added and removed.
      sums: Object.fromEntries(
        this.query.sums.map(({ name }, index) => [
          name,
          (sums[index] ?? Decimal.ZERO).stripTrailingZeros(),
        ]),
      ),
      invalidCount,
    }));
  }

  addMatches(matches: readonly Match[]): Subtotal[] {
    const subtotals = new Map<Group, Subtotal>();
    let last: { row: Row; group: Group } | undefined;
    for (const { row } of matches) {
      if (this.#containsWords(row)) {
        // Most keys are inherited from one ancestor.
        if (!last || this.query.groupFields.some((_, index) => row[index] !== last?.row[index])) {
          last = { row, group: this.#getGroup(row) };
        }
        const { group } = last;
        const subtotal = subtotals.get(group) ?? {
          group,
          sums: this.#createSums(),
          count: 0,
          invalidCount: 0,
        };
        subtotals.set(group, subtotal);
        this.#addRow(subtotal, row);
      }
    }
    const block = [...subtotals.values()];
    block.forEach((subtotal) => addSubtotal(subtotal, 1));
    return block;
  }

  removeBlock(block: Subtotal[]): void {
    for (const subtotal of block) {
      addSubtotal(subtotal, -1);
    }
  }

  finishUpdate(): void {
    const isKept = ({ key, total }: Group) => total.count > 0 || key.length === 0;
    for (const group of this.#sortedGroups) {
      if (!isKept(group)) {
        this.#groups.delete(group.identity);
      }
    }
    // All but the new groups are in order, so this takes linear time.
    this.#sortedGroups = this.#sortedGroups
      .filter(isKept)
      .sort((left, right) => (left.orderKey < right.orderKey ? -1 : 1));
  }

  #containsWords(row: Row): boolean {
    const { words, searchIndex, fields } = this.query;
    const text = words.length > 0 ? joinSearchTexts(row.slice(searchIndex, fields.length)) : "";
    return words.every((word) => text.includes(word));
  }

  #getGroup(row: Row): Group {
    const key = this.query.groupFields.map(({ prefixLength }, index) =>
      toGroupValue(row[index] ?? null, prefixLength),
    );
    const identity = key
      .map((value) => (typeof value === "string" ? `"${escapeText(value)}` : toSortKey(value)))
      .join("\0\0");
    let group = this.#groups.get(identity);
    if (!group) {
      const total = { sums: this.#createSums(), count: 0, invalidCount: 0 };
      group = { key, identity, orderKey: toOrderKey(key), total };
      this.#groups.set(identity, group);
      this.#sortedGroups.push(group);
    }
    return group;
  }

  #decodeSubtotal([key, count, invalidCount, ...sums]: SubtotalJson): Subtotal {
    const row = key.map((json) => (Array.isArray(json) ? Decimal.from(json[0]) : json));
    const group = this.#getGroup(row);
    return { group, count, invalidCount, sums: sums.map((sum) => Decimal.from(sum)) };
  }

  #createSums(): Decimal[] {
    return this.query.sums.map(() => Decimal.ZERO);
  }

  #addRow(subtotal: Subtotal, row: Row): void {
    let column = this.query.groupFields.length;
    let invalidCount = 0;
    this.query.sums.forEach(({ factors }, index) => {
      let product: Decimal | undefined;
      for (const end = column + factors.length; column < end; column++) {
        const value = row[column] ?? null;
        const factor = value instanceof Decimal ? value : Decimal.ZERO;
        invalidCount |= Number(value !== null && value !== factor);
        product = product?.multiply(factor) ?? factor;
      }
      subtotal.sums[index] = (product ?? Decimal.ZERO).add(subtotal.sums[index] ?? 0);
    });
    subtotal.count++;
    subtotal.invalidCount += invalidCount;
  }
}

function encodeSubtotal({ group, count, invalidCount, sums }: Subtotal): SubtotalJson {
  const key = group.key.map((value): ValueJson =>
    value instanceof Decimal ? [value.toString()] : value,
  );
  return [key, count, invalidCount, ...sums.map(String)];
}

function addSubtotal({ group, sums, count, invalidCount }: Subtotal, sign: 1 | -1): void {
  const { total } = group;
  total.count += sign * count;
  total.invalidCount += sign * invalidCount;
  sums.forEach(
    (sum, index) => (total.sums[index] = sum.multiply(sign).add(total.sums[index] ?? 0)),
  );
}

/** Returns one spelling for all values of a group. */
function toGroupValue(value: Value, prefixLength: number): Value {
  if (typeof value !== "string") {
    return value instanceof Decimal ? value.stripTrailingZeros() : copyValue(value);
  }
  let end = 0;
  for (let count = 0; count < prefixLength && end < value.length; count++) {
    end += (value.codePointAt(end) ?? 0) > 0xffff ? 2 : 1;
  }
  return value.slice(0, end);
}

function copyValue(value: Value): Value {
  return isReference(value) ? createLiveReference(value.ref) : value;
}

/** Texts with equal sort keys follow their own characters. */
function toOrderKey(key: readonly Value[]): string {
  return key
    .map(
      (value) => `${toSortKey(value)}\0${typeof value === "string" ? escapeText(value) : ""}\0\0`,
    )
    .join("");
}

function escapeText(text: string): string {
  return text.replaceAll("\0", "\0\x01");
}
