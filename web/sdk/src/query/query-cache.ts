import type { ChangedIds } from "../store/replica.js";
import type { Change, Overlay } from "../view/overlay.js";
import { listIndexFields, type ChildQuery } from "./child-query.js";
import { parseConditions, type FieldCondition, type ParsedCondition } from "./field-condition.js";
import { MatchIndex } from "./match-index.js";
import { MatchTree, type Accumulator } from "./match-tree.js";
import { checkOptions, toList } from "./options.js";
import { Selection } from "./selection.js";
import { parseTotalsQuery, Totals, type TotalsGroup, type TotalsQuery } from "./totals.js";

/** Filters, searches, sorts and pages the nodes that match a path pattern. */
export interface NodeQuery extends ChildQuery {
  /** A node must meet all. */
  readonly where?: readonly FieldCondition[];
}

/** All that decides the state of a query. Its JSON is the state's key. */
interface Plan {
  readonly pattern: string;
  readonly fields: readonly string[];
  readonly conditions: readonly ParsedCondition[];
}

/** After more changes than these, a query starts anew. */
const MAX_CHANGED_ID_COUNT = 200_000;
const MAX_UNWATCHED_QUERY_COUNT = 4;
const NODE_QUERY_KEYS = "where search searchFields orderBy descending min max limit after".split(
  " ",
);

/**
 * The state of the queries over path patterns, which outlives a local view. It follows local
 * changes through the overlays' logs, and must be told of changes to the replica.
 */
export class QueryCache {
  /** The least recently used comes first. */
  readonly #trees = new Map<string, MatchTree<Accumulator>>();
  #changeLog: readonly Change[] = [];
  #changeLogOffset = 0;

  /** @param isWatched whether a live query uses the state with that key */
  constructor(private readonly isWatched: (key: string) => boolean) {}

  markChanged(ids: ChangedIds): void {
    if (ids === "all") {
      this.#trees.clear();
    } else if (this.#trees.size > 0) {
      this.#recordChanges(Array.from(ids, (id) => [id, id]));
    }
  }

  /** @param usedKeys receives the key of the query's state */
  queryNodes(overlay: Overlay, pattern: string, query: NodeQuery, usedKeys?: Set<string>) {
    checkOptions("the query", query, NODE_QUERY_KEYS);
    toList("searchFields", query.searchFields);
    const fields = listIndexFields(query);
    const plan = { pattern, fields, conditions: parseConditions(query.where) };
    const createIndex = () => new MatchIndex(fields.length);
    return this.#updateTree(overlay, plan, createIndex, usedKeys).selectPage(query);
  }

  queryTotals(
    overlay: Overlay,
    pattern: string,
    query: TotalsQuery,
    usedKeys?: Set<string>,
  ): TotalsGroup[] {
    const plan = { pattern, ...parseTotalsQuery(query) };
    return this.#updateTree(overlay, plan, () => new Totals(plan), usedKeys).listGroups();
  }

  /** A live query calls it only after its run, because it collects its keys anew in each. */
  evictQueries(): void {
    const keys = [...this.#trees.keys()].filter((key) => !this.isWatched(key));
    keys.slice(0, -MAX_UNWATCHED_QUERY_COUNT).forEach((key) => this.#trees.delete(key));
  }

  #updateTree<A extends Accumulator>(
    overlay: Overlay,
    plan: Plan,
    createAccumulator: () => A,
    usedKeys: Set<string> | undefined,
  ): A {
    this.#followChangeLog(overlay.changeLog);
    const key = JSON.stringify(plan);
    const tree =
      this.#trees.get(key) ??
      new MatchTree(new Selection(plan.pattern, plan.fields, plan.conditions), createAccumulator());
    usedKeys?.add(key);
    // It stays removed if the update throws.
    this.#trees.delete(key);
    tree.update(overlay);
    this.#trees.set(key, tree);
    if (!usedKeys) {
      this.evictQueries();
    }
    return tree.accumulator as A;
  }

  #recordChanges(changes: readonly Change[]): void {
    for (const [key, tree] of this.#trees) {
      changes.forEach((change) => tree.recordChange(change));
      if (tree.changedCount > MAX_CHANGED_ID_COUNT) {
        this.#trees.delete(key);
      }
    }
  }

  #followChangeLog(log: readonly Change[]): void {
    if (log !== this.#changeLog) {
      this.#recordChanges(this.#changeLog);
      this.#changeLog = log;
      this.#changeLogOffset = 0;
    }
    this.#recordChanges(log.slice(this.#changeLogOffset));
    this.#changeLogOffset = log.length;
  }
}
