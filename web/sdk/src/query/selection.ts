import { checkFormat } from "../model/errors.js";
import type { NodeId } from "../model/ids.js";
import { normalizeName } from "../model/node-names.js";
import { parsePath } from "../model/paths.js";
import type { Value } from "../model/values.js";
import type { Overlay } from "../view/overlay.js";
import { selectValues, type ViewNode } from "../view/view-node.js";
import { EncodedNode } from "../wire/encoded-node.js";
import { FieldSelector } from "../wire/field-selector.js";
import { acceptsValue, type ParsedCondition } from "./field-condition.js";
import { checkString } from "./options.js";

/** The values of a selection's fields, and then one for each of its conditions. */
export type Row = readonly Value[];

/** What a selection reads of the nodes at one level. */
interface Level {
  /** The spellings that the pattern accepts for their children. Undefined accepts any. */
  readonly childNames: readonly string[] | undefined;
  readonly columns: readonly { index: number; condition: ParsedCondition | undefined }[];
  readonly fields: readonly string[];
  readonly selector: FieldSelector;
}

/**
 * Which nodes a query matches, and the row of values that it reads for each. A row is filled from
 * the root down, so a condition on an ancestor's field spares the scan of its subtree. The root has
 * level 0.
 */
export class Selection {
  readonly emptyRow: Row;
  /** The count of the names before a last "**". */
  readonly #depth: number;
  readonly #isRecursive: boolean;
  readonly #ancestorLevels: Level[];
  readonly #matchLevel: Level;

  constructor(pattern: string, fields: readonly string[], conditions: readonly ParsedCondition[]) {
    const names = parsePath(checkString("pattern", pattern));
    this.#isRecursive = names.at(-1) === "**";
    this.#depth = names.length -= Number(this.#isRecursive);
    checkFormat(
      names.every((name) => name === "*" || !name.includes("*")),
      `path "${pattern}" can have * only as a whole name, and ** only as the last one`,
    );
    const allColumns = [...fields, ...conditions.map(({ field }) => field)].map((field, index) => ({
      ...this.#parseField(pattern, field),
      index,
      condition: conditions[index - fields.length],
    }));
    const createLevel = (name: string, level: number): Level => {
      const columns = allColumns.filter((column) => column.level === level);
      const levelFields = columns.map(({ field }) => field);
      const childNames = name === "*" ? undefined : [...new Set([name, normalizeName(name)])];
      return { childNames, columns, fields: levelFields, selector: new FieldSelector(levelFields) };
    };
    this.#ancestorLevels = names.map(createLevel);
    this.#matchLevel = createLevel("*", this.#depth);
    this.emptyRow = allColumns.map(() => null);
  }

  /** Returns `parentRow` with the values of `node`. */
  extendRow(parentRow: Row, level: number, node: ViewNode | EncodedNode): Row {
    const { columns, fields, selector } = this.#getLevel(level);
    if (columns.length === 0) {
      return parentRow;
    }
    const values =
      node instanceof EncodedNode ? node.selectValues(selector) : selectValues(node, fields);
    const row = [...parentRow];
    columns.forEach(({ index }, valueIndex) => (row[index] = values[valueIndex] ?? null));
    return row;
  }

  isMatch(level: number, row: Row): boolean {
    return level >= this.#depth && this.#meetsConditions(level, row);
  }

  canHaveMatchBelow(level: number, row: Row): boolean {
    return level < this.#depth ? this.#meetsConditions(level, row) : this.#isRecursive;
  }

  acceptsChildName(level: number, name: string): boolean {
    return this.#getLevel(level).childNames?.includes(name) ?? true;
  }

  /** Returns the children that the pattern accepts below a node at `level`. */
  listChildren(overlay: Overlay, parent: NodeId, level: number): (ViewNode | EncodedNode)[] {
    return (
      this.#getLevel(level).childNames?.flatMap((name) => overlay.listChildren(parent, name)) ??
      overlay.listChildren(parent)
    );
  }

  #getLevel(level: number): Level {
    return this.#ancestorLevels[level] ?? this.#matchLevel;
  }

  #meetsConditions(level: number, row: Row): boolean {
    return this.#getLevel(level).columns.every(
      ({ index, condition }) => !condition || acceptsValue(condition, row[index] ?? null),
    );
  }

  #parseField(pattern: string, reference: string): { level: number; field: string } {
    let field = checkString("a field", reference);
    let level = this.#depth;
    for (; field.startsWith("../"); level--) {
      field = field.slice("../".length);
    }
    checkFormat(level >= 0, `field "${reference}" is above the root for pattern ${pattern}`);
    checkFormat(
      !this.#isRecursive || level === this.#depth,
      `field "${reference}" is an ancestor's, which needs a pattern without **`,
    );
    return { level, field: field.replace(/^\.\//, "") };
  }
}
