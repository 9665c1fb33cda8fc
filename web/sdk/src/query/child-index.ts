import type { NodeId } from "../model/ids.js";
import type { Value } from "../model/values.js";
import { toSearchText, toSortKey } from "./sort-keys.js";

const ID_LENGTH = 40;

/**
 * One child: its sort key, U+0000, its ID and its folded search fields. The part up to the ID is
 * its position, and a page's cursor. As plain strings, entries sort without a comparator function.
 */
export type IndexEntry = string;

/** @param values those of the sort field, and then of the search fields */
export function createEntry(id: NodeId, values: readonly Value[]): IndexEntry {
  const sortValue = values[0] ?? null;
  const key = toSortKey(sortValue);
  const parts = [key, "\0", id];
  for (let index = 1; index < values.length; index++) {
    const value = values[index] ?? null;
    // The sort field is usually searched too, and folding it twice would be slow.
    const isFolded = value === sortValue && typeof value === "string";
    parts.push(isFolded ? key.slice(1) : toSearchText(value), " ");
  }
  return parts.join("");
}

export function getPosition(entry: IndexEntry): string {
  return entry.slice(0, getTextOffset(entry));
}

export function getEntryId(entry: IndexEntry): NodeId {
  return getPosition(entry).slice(-ID_LENGTH) as NodeId;
}

function getTextOffset(entry: IndexEntry): number {
  return entry.indexOf("\0") + 1 + ID_LENGTH;
}

/** The children of one node, sorted by a field. Immutable. */
export class ChildIndex {
  /** The search fields of all entries. One string is searched ten times faster than many. */
  readonly #text: string;
  /** Where each entry begins in `#text`, and then its length. */
  readonly #textOffsets: Uint32Array;

  /** Takes ownership of `entries`. The sort takes linear time for a part that is in order. */
  constructor(readonly entries: IndexEntry[]) {
    const texts = entries.sort().map((entry) => entry.slice(getTextOffset(entry)));
    this.#text = texts.join("");
    this.#textOffsets = new Uint32Array(texts.length + 1);
    let offset = 0;
    texts.forEach(({ length }, index) => (this.#textOffsets[index + 1] = offset += length));
  }

  hasEntry(entry: IndexEntry): boolean {
    return this.entries[this.#countBelow(entry)] === entry;
  }

  /**
   * Yields the entries from `lower` up to but without `upper` that contain all `words`.
   *
   * @param words without spaces, so that none spans two fields or two entries
   */
  *findMatches(lower: string, upper: string, words: readonly string[], isDescending: boolean) {
    const [start, end] = [this.#countBelow(lower), this.#countBelow(upper)];
    let index = isDescending ? end - 1 : start;
    // The words take turns to skip the entries that lack them, until all agree on one.
    for (let turn = 0, agreeingCount = 0; index >= start && index < end; turn++) {
      const word = words[turn % words.length];
      const next = word === undefined ? index : this.#findNext(word, index, isDescending);
      agreeingCount = next === index ? agreeingCount + 1 : 1;
      if (agreeingCount >= words.length && next === index) {
        yield this.entries[index] ?? "";
        index += isDescending ? -1 : 1;
        agreeingCount = 0;
      } else {
        index = next;
      }
    }
  }

  #countBelow(bound: string): number {
    return countWhile(this.entries.length, (index) => (this.entries[index] ?? "") < bound);
  }

  /** Returns the nearest entry from `index` on that contains `word`, or -1. */
  #findNext(word: string, index: number, isDescending: boolean): number {
    const offsets = this.#textOffsets;
    const offset = isDescending
      ? this.#text.lastIndexOf(word, (offsets[index + 1] ?? 0) - 1)
      : this.#text.indexOf(word, offsets[index]);
    return countWhile(this.entries.length, (other) => (offsets[other] ?? 0) <= offset) - 1;
  }
}

/** Returns the length of the prefix of the indexes below `count` in which `isInPrefix` holds. */
function countWhile(count: number, isInPrefix: (index: number) => boolean): number {
  let low = 0;
  for (let high = count; low < high;) {
    const middle = (low + high) >>> 1;
    if (isInPrefix(middle)) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}
