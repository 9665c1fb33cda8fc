import { checkFormat } from "../model/errors.js";
import type { NodeId } from "../model/ids.js";
import { toValue, type Value, type ValueInput } from "../model/values.js";
import type { TreeNode } from "../view/tree-node.js";
import { foldText, toSearchText, toSortKey } from "./sort-keys.js";

/** Stands for the node's name where a query takes a field. */
export const NODE_NAME = "";

const DEFAULT_LIMIT = 100;
const ID_LENGTH = 40;

/** Selects, sorts and pages the children of one node. */
export interface ChildQuery {
  /** The field to sort by. The default is `NODE_NAME`. Equal values are ordered by node ID. */
  readonly orderBy?: string;
  readonly descending?: boolean;
  /** Inclusive bounds on the `orderBy` field. They leave out values of other types. */
  readonly min?: ValueInput;
  readonly max?: ValueInput;
  /** Each of its words must occur in one of `searchFields`, whatever the case and accents. */
  readonly search?: string;
  /** The default is the `orderBy` field alone. */
  readonly searchFields?: readonly string[];
  /** The most nodes on a page. The default is 100. */
  readonly limit?: number;
  /** The `next` of the previous page. */
  readonly after?: string | undefined;
}

export interface ChildPage {
  readonly nodes: TreeNode[];
  /** Undefined on the last page. It stays valid while the children change. */
  readonly next: string | undefined;
}

/** A position in the order of an index. */
interface Position {
  readonly key: string;
  readonly id: string;
}

export interface IndexEntry extends Position {
  readonly id: NodeId;
  /** The folded search fields. */
  readonly text: string;
}

/** Returns the fields of the index that serves `query`: the sort field, then the search fields. */
export function listIndexFields({ orderBy = NODE_NAME, searchFields }: ChildQuery): string[] {
  return [orderBy, ...(searchFields ?? [orderBy])];
}

/** @param values those of `listIndexFields` */
export function createEntry(id: NodeId, values: readonly Value[]): IndexEntry {
  const sortValue = values[0] ?? null;
  const key = toSortKey(sortValue);
  let text = "";
  for (let index = 1; index < values.length; index++) {
    const value = values[index] ?? null;
    // Folding is most of an index's cost, and the sort field is usually searched too.
    const part =
      value === sortValue && typeof value === "string" ? key.slice(1) : toSearchText(value);
    text = index === 1 ? part : `${text} ${part}`;
  }
  return { key, id, text };
}

export function comparePositions(left: Position, right: Position): number {
  if (left.key !== right.key) {
    return left.key < right.key ? -1 : 1;
  }
  return left.id < right.id ? -1 : Number(left.id > right.id);
}

/**
 * Returns the IDs on one page of `query`.
 *
 * @param stored the sorted entries of the replica
 * @param local the entries of the children that local transactions changed, in any order
 * @param isChanged whether local transactions changed a node, so that its stored entry is obsolete
 */
export function selectPage(
  query: ChildQuery,
  stored: readonly IndexEntry[],
  local: IndexEntry[],
  isChanged: (id: NodeId) => boolean,
): { ids: NodeId[]; next: string | undefined } {
  const { limit = DEFAULT_LIMIT, descending = false } = query;
  checkFormat(Number.isInteger(limit) && limit > 0, `limit ${limit} is not an integer from 1`);
  const words = foldText(query.search ?? "").split(" ");
  const { lower, upper } = getBounds(query);
  const step = descending ? -1 : 1;
  const collect = (entries: readonly IndexEntry[], isHidden?: typeof isChanged) => {
    const matches = [];
    const start = countWhile(entries, (entry) => comparePositions(entry, lower) <= 0);
    const end = countWhile(entries, (entry) => comparePositions(entry, upper) < 0);
    for (let index = descending ? end - 1 : start; index >= start && index < end; index += step) {
      const entry = entries[index];
      if (entry && containsAll(entry.text, words) && !isHidden?.(entry.id)) {
        if (matches.push(entry) > limit) {
          break;
        }
      }
    }
    return matches;
  };
  const matches = [...collect(stored, isChanged), ...collect(local.sort(comparePositions))];
  matches.sort((left, right) => step * comparePositions(left, right));
  const last = matches.length > limit ? matches[limit - 1] : undefined;
  return { ids: matches.slice(0, limit).map(({ id }) => id), next: last && last.id + last.key };
}

/** Returns exclusive bounds. The ID "" precedes all IDs, and "~" follows them. */
function getBounds({ min, max, after, descending }: ChildQuery) {
  const [minKey, maxKey] = [min, max].map((bound) =>
    bound === undefined ? undefined : toSortKey(toValue(bound)),
  );
  const type = (minKey ?? maxKey)?.charAt(0);
  checkFormat(!maxKey || maxKey.startsWith(type ?? ""), "min and max have different types");
  let lower = { key: minKey ?? type ?? "", id: "" };
  let upper = maxKey ? { key: maxKey, id: "~" } : { key: String(Number(type ?? 8) + 1), id: "" };
  if (after !== undefined) {
    checkFormat(/^[0-9a-f]{40}[0-4]/.test(after), `after "${after}" is not the next of a page`);
    const cursor = { key: after.slice(ID_LENGTH), id: after.slice(0, ID_LENGTH) };
    upper = descending && comparePositions(cursor, upper) < 0 ? cursor : upper;
    lower = !descending && comparePositions(cursor, lower) > 0 ? cursor : lower;
  }
  return { lower, upper };
}

function containsAll(text: string, words: readonly string[]): boolean {
  for (const word of words) {
    if (!text.includes(word)) {
      return false;
    }
  }
  return true;
}

/** Returns the length of the prefix of `entries` for which `isInPrefix` holds, by bisection. */
function countWhile(entries: readonly IndexEntry[], isInPrefix: (entry: IndexEntry) => boolean) {
  let [low, high] = [0, entries.length];
  while (low < high) {
    const middle = (low + high) >>> 1;
    const entry = entries[middle];
    [low, high] = entry && isInPrefix(entry) ? [middle + 1, high] : [low, middle];
  }
  return low;
}
