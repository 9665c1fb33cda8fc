import type { NodeId } from "../model/ids.js";
import type { Value } from "../model/values.js";
import { PackedStrings } from "./packed-strings.js";
import { joinSearchTexts, toSortKey } from "./sort-keys.js";

const ID_LENGTH = 40;

/**
 * One child: its sort key, U+0000, its ID and its folded search fields. The part up to the ID is
 * its position, and a page's cursor. As plain strings, entries sort without a comparator function.
 */
export type IndexEntry = string;

/** @param values those of the sort field, and then of the search fields */
export function createEntry(id: NodeId, values: readonly Value[]): IndexEntry {
  return [toSortKey(values[0] ?? null), "\0", id, joinSearchTexts(values.slice(1))].join("");
}

/** Takes an entry or a position. */
export function getEntryId(entry: string): NodeId {
  return getPosition(entry).slice(-ID_LENGTH) as NodeId;
}

function getPosition(entry: IndexEntry): string {
  return entry.slice(0, entry.indexOf("\0") + 1 + ID_LENGTH);
}

/** The children of one node, sorted by a field. Immutable. */
export class ChildIndex {
  constructor(
    readonly positions: PackedStrings,
    readonly texts: PackedStrings,
  ) {}

  /** Sorts `entries`, in linear time for a part that is in order. */
  static build(entries: IndexEntry[]): ChildIndex {
    const positions = entries.sort().map(getPosition);
    const texts = entries.map((entry, index) => entry.slice(positions[index]?.length));
    return new ChildIndex(PackedStrings.pack(positions), PackedStrings.pack(texts));
  }

  get entryCount(): number {
    return this.positions.count;
  }

  hasEntry(entry: IndexEntry): boolean {
    const index = this.positions.countBelow(getPosition(entry));
    return index < this.entryCount && this.#getEntry(index) === entry;
  }

  /** Returns the index without the entries of `removedIds`, and then with `added`. */
  replace(removedIds: ReadonlySet<NodeId>, added: readonly IndexEntry[]): ChildIndex {
    const entries = [...added];
    for (let index = 0; index < this.entryCount; index++) {
      if (!removedIds.has(getEntryId(this.positions.get(index)))) {
        entries.push(this.#getEntry(index));
      }
    }
    return ChildIndex.build(entries);
  }

  /**
   * Yields the positions from `lower` up to but without `upper` whose texts contain all `words`.
   *
   * @param words without spaces, so that none spans two fields or two entries
   */
  *findMatches(lower: string, upper: string, words: readonly string[], isDescending: boolean) {
    const [start, end] = [this.positions.countBelow(lower), this.positions.countBelow(upper)];
    for (let index = isDescending ? end - 1 : start; index >= start && index < end;) {
      // The words take turns to skip the entries that lack them, until all agree on one.
      let next = index;
      for (const word of words) {
        next = next < 0 ? next : this.texts.findNext(word, next, isDescending);
      }
      if (next === index) {
        yield this.positions.get(index);
        next += isDescending ? -1 : 1;
      }
      index = next;
    }
  }

  #getEntry(index: number): IndexEntry {
    return this.positions.get(index) + this.texts.get(index);
  }
}
