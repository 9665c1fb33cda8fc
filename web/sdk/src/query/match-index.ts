import { NomadtreeError } from "../model/errors.js";
import type { NodeId } from "../model/ids.js";
import { ChildIndex, createEntry, type IndexEntry } from "./child-index.js";
import { selectPage, type ChildQuery } from "./child-query.js";
import type { Accumulator, Match } from "./match-entries.js";

const MAX_MATCH_COUNT = 1_000_000;
/** Each update sorts the changes, and each merge copies the packed index. */
const MAX_CHANGE_COUNT = 2048;

/** The sorted matches of a query: a packed index, and a small one of the changes since. */
export class MatchIndex implements Accumulator<NodeId[]> {
  readonly #hiddenIds = new Set<NodeId>();
  readonly #changedEntries = new Map<NodeId, IndexEntry>();
  #packed = ChildIndex.build([]);
  #changed = this.#packed;
  #matchCount = 0;
  // Those of the running update.
  readonly #addedEntries = new Map<NodeId, IndexEntry>();
  readonly #removedBlocks: NodeId[][] = [];

  constructor(private readonly fieldCount: number) {}

  selectPage(query: ChildQuery): { ids: NodeId[]; next: string | undefined } {
    return selectPage(query, this.#packed, this.#changed, (id) => this.#hiddenIds.has(id));
  }

  addMatches(matches: readonly Match[]): NodeId[] {
    for (const { id, row } of matches) {
      this.#addedEntries.set(id, createEntry(id, row.slice(0, this.fieldCount)));
    }
    checkMatchCount(this.#addedEntries.size);
    return matches.map(({ id }) => id);
  }

  removeBlock(ids: NodeId[]): void {
    this.#removedBlocks.push(ids);
  }

  finishUpdate(): void {
    const removedIds = this.#removedBlocks.splice(0).flat();
    if (this.#addedEntries.size === 0 && removedIds.length === 0) {
      return;
    }
    checkMatchCount((this.#matchCount += this.#addedEntries.size - removedIds.length));
    for (const id of removedIds) {
      this.#hiddenIds.add(id);
      this.#changedEntries.delete(id);
    }
    for (const [id, entry] of this.#addedEntries) {
      // Most nodes of a block that was scanned again have not changed.
      if (this.#hiddenIds.has(id) && this.#packed.hasEntry(entry)) {
        this.#hiddenIds.delete(id);
      } else {
        this.#changedEntries.set(id, entry);
      }
    }
    this.#addedEntries.clear();
    if (this.#hiddenIds.size + this.#changedEntries.size > MAX_CHANGE_COUNT) {
      this.#packed = this.#packed.replace(this.#hiddenIds, [...this.#changedEntries.values()]);
      this.#hiddenIds.clear();
      this.#changedEntries.clear();
    }
    this.#changed = ChildIndex.build([...this.#changedEntries.values()]);
  }
}

function checkMatchCount(count: number): void {
  if (count > MAX_MATCH_COUNT) {
    throw new NomadtreeError(
      "LIMIT_EXCEEDED",
      `the query matches more than ${MAX_MATCH_COUNT} nodes; narrow its pattern or where`,
    );
  }
}
