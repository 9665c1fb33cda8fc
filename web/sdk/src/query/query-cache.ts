import type { NodeId } from "../model/ids.js";
import type { ChangedIds } from "../store/replica.js";
import type { Change, Overlay } from "../view/overlay.js";
import { listIndexFields, type ChildQuery } from "./child-query.js";
import { parseConditions, type FieldCondition, type ParsedCondition } from "./field-condition.js";
import { MatchIndex } from "./match-index.js";
import type { Accumulator } from "./match-entries.js";
import { MatchTree } from "./match-tree.js";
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

/** Keeps the states of queries across restarts. */
export interface SnapshotStore {
  /** Returns the content, and the nodes that downloads have changed since, with their parents. */
  findSnapshot(key: string): { content: Uint8Array; changedIds: Iterable<NodeId> } | undefined;
  /** @param serialize returns a state that is current with the replica, or undefined */
  putSnapshot(key: string, serialize: () => Uint8Array | undefined): void;
}

interface QueryState {
  readonly tree: MatchTree<Accumulator>;
  /** About how many nodes the query would read after a restart. */
  unstoredCount: number;
  isStored: boolean;
}

/** A query that would read more nodes after a restart is stored. */
const MAX_UNSTORED_COUNT = 10_000;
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
  readonly #states = new Map<string, QueryState>();
  #changeLog: readonly Change[] = [];
  #changeLogOffset = 0;

  /** @param isWatched whether a live query uses the state with that key */
  constructor(
    private readonly isWatched: (key: string) => boolean,
    private readonly snapshots?: SnapshotStore,
  ) {}

  markChanged(ids: ChangedIds): void {
    if (ids === "all") {
      this.#states.clear();
    } else if (this.#states.size > 0) {
      const changes = toChanges(ids);
      this.#states.forEach((state) => (state.unstoredCount += changes.length));
      this.#recordChanges(changes);
    }
  }

  /** Writes the snapshots again, after an erasure has deleted them. */
  replaceSnapshots(getOverlay: () => Overlay): void {
    for (const [key, state] of [...this.#states].filter(([, { isStored }]) => isStored)) {
      const overlay = getOverlay();
      this.#followChangeLog(overlay.changeLog);
      if (this.#states.has(key)) {
        state.unstoredCount = Infinity;
        this.#updateState(overlay, key, state);
      }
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
    const keys = [...this.#states.keys()].filter((key) => !this.isWatched(key));
    keys.slice(0, -MAX_UNWATCHED_QUERY_COUNT).forEach((key) => this.#states.delete(key));
  }

  #updateTree<A extends Accumulator>(
    overlay: Overlay,
    plan: Plan,
    createAccumulator: () => A,
    usedKeys: Set<string> | undefined,
  ): A {
    this.#followChangeLog(overlay.changeLog);
    const key = JSON.stringify(plan);
    const state = this.#states.get(key) ?? this.#createState(key, plan, createAccumulator());
    usedKeys?.add(key);
    this.#updateState(overlay, key, state);
    if (!usedKeys) {
      this.evictQueries();
    }
    return state.tree.accumulator as A;
  }

  #updateState(overlay: Overlay, key: string, state: QueryState): void {
    // It stays removed if the update throws.
    const isNew = !this.#states.delete(key);
    const readCount = state.tree.update(overlay);
    this.#states.set(key, state);
    // Local changes do not count, so that no save waits for a snapshot.
    state.unstoredCount += isNew ? readCount : 0;
    if (state.unstoredCount > MAX_UNSTORED_COUNT) {
      this.snapshots?.putSnapshot(key, () => state.tree.serialize(overlay));
      state.unstoredCount = 0;
      state.isStored = true;
    }
  }

  #createState(
    key: string,
    { pattern, fields, conditions }: Plan,
    accumulator: Accumulator,
  ): QueryState {
    const tree = new MatchTree(new Selection(pattern, fields, conditions), accumulator);
    const snapshot = this.snapshots?.findSnapshot(key);
    if (snapshot) {
      tree.restore(snapshot.content);
      [...toChanges(snapshot.changedIds), ...this.#changeLog].forEach((change) =>
        tree.recordChange(change),
      );
    }
    return { tree, unstoredCount: 0, isStored: snapshot !== undefined };
  }

  #recordChanges(changes: readonly Change[]): void {
    for (const [key, { tree }] of this.#states) {
      changes.forEach((change) => tree.recordChange(change));
      if (tree.changedCount > MAX_CHANGED_ID_COUNT) {
        this.#states.delete(key);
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

function toChanges(ids: Iterable<NodeId>): Change[] {
  return Array.from(ids, (id) => [id, id]);
}
