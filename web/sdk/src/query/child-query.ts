import { checkFormat } from "../model/errors.js";
import type { NodeId } from "../model/ids.js";
import { toValue, type ValueInput } from "../model/values.js";
import type { TreeNode } from "../view/tree-node.js";
import { getEntryId, type ChildIndex } from "./child-index.js";
import { listSearchWords, toSortKey } from "./sort-keys.js";

/** Stands for the node's name where a query takes a field. */
export const NODE_NAME = "";

const DEFAULT_LIMIT = 100;
const CURSOR = /^[0-4][^\0]*\0[0-9a-f]{40}$/;

/** Searches, sorts and pages a list of nodes. */
export interface ChildQuery {
  /** The field to sort by. The default is `NODE_NAME`. Equal values are ordered by node ID. */
  readonly orderBy?: string;
  readonly descending?: boolean;
  /** Inclusive bounds on the `orderBy` field. They leave out values of other types. */
  readonly min?: ValueInput;
  readonly max?: ValueInput;
  /** Each of its words must occur in one of `searchFields`, whatever the case, accents and quotes. */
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

/** Returns the fields of the index that serves `query`: the sort field, then the search fields. */
export function listIndexFields({ orderBy = NODE_NAME, searchFields }: ChildQuery): string[] {
  return [orderBy, ...(searchFields?.length ? searchFields : [orderBy])];
}

/**
 * Returns the IDs on one page of `query`.
 *
 * @param stored the children in the replica
 * @param local the children that local transactions changed
 * @param isChanged whether local transactions changed a node, so that its stored entry is obsolete
 */
export function selectPage(
  query: ChildQuery,
  stored: ChildIndex,
  local: ChildIndex,
  isChanged: (id: NodeId) => boolean,
): { ids: NodeId[]; next: string | undefined } {
  const { limit = DEFAULT_LIMIT, descending = false, search = "" } = query;
  checkFormat(Number.isInteger(limit) && limit > 0, `limit ${limit} is not an integer from 1`);
  const words = listSearchWords(search);
  const { lower, upper } = getBounds(query);
  const collect = (index: ChildIndex) => {
    const matches = [];
    for (const position of index.findMatches(lower, upper, words, descending)) {
      if ((index === local || !isChanged(getEntryId(position))) && matches.push(position) > limit) {
        break;
      }
    }
    return matches;
  };
  const ascending = [...collect(stored), ...collect(local)].sort();
  const matches = descending ? ascending.reverse() : ascending;
  const next = matches.length > limit ? matches[limit - 1] : undefined;
  return { ids: matches.slice(0, limit).map(getEntryId), next };
}

/**
 * The sort keys from `lower` up to but without `upper`. It also bounds the positions that have
 * those keys, because U+0001 follows their separator.
 */
export interface KeyRange {
  readonly lower: string;
  readonly upper: string;
}

/** The bounds are inclusive, and leave out values of other types. */
export function createKeyRange(min: ValueInput | undefined, max: ValueInput | undefined): KeyRange {
  const [minKey, maxKey] = [min, max].map((bound) =>
    bound === undefined ? undefined : toSortKey(toValue(bound)),
  );
  const type = (minKey ?? maxKey)?.charAt(0);
  checkFormat(!maxKey || maxKey.startsWith(type ?? ""), "min and max have different types");
  return {
    lower: minKey ?? type ?? "",
    upper: maxKey ? `${maxKey}\x01` : String(Number(type ?? 8) + 1),
  };
}

/** Returns the bounds on the positions of the page. */
function getBounds({ min, max, after, descending }: ChildQuery): KeyRange {
  let { lower, upper } = createKeyRange(min, max);
  if (after !== undefined) {
    checkFormat(CURSOR.test(after), `after "${after}" is not the next of a page`);
    upper = descending && after < upper ? after : upper;
    lower = !descending && after >= lower ? `${after}\0` : lower;
  }
  return { lower, upper };
}
