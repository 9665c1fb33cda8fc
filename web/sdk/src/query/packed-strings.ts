import type { StoredStrings } from "../generated/nomadtree/web/store_pb.js";

/** A list of strings as their concatenation, which loads and is searched many times faster. */
export class PackedStrings {
  /** @param offsets where each string begins in `content`, and then its length */
  private constructor(
    private readonly content: string,
    private readonly offsets: Uint32Array,
  ) {}

  static pack(strings: readonly string[]): PackedStrings {
    const offsets = new Uint32Array(strings.length + 1);
    let offset = 0;
    strings.forEach(({ length }, index) => (offsets[index + 1] = offset += length));
    return new PackedStrings(strings.join(""), offsets);
  }

  static fromMessage(message: StoredStrings | undefined): PackedStrings {
    // The copy is aligned.
    const offsets = new Uint32Array(new Uint8Array(message?.offsets ?? []).buffer);
    return new PackedStrings(message?.content ?? "", offsets);
  }

  toMessage() {
    return { content: this.content, offsets: new Uint8Array(this.offsets.buffer) };
  }

  get count(): number {
    return this.offsets.length - 1;
  }

  get(index: number): string {
    return this.content.slice(this.offsets[index], this.offsets[index + 1]);
  }

  /** Returns how many strings of a sorted list are below `bound`. */
  countBelow(bound: string): number {
    return this.#countWhile((index) => this.get(index) < bound);
  }

  /**
   * Returns the nearest string from `index` on that contains `word`, or -1. No occurrence of `word`
   * may span two strings.
   */
  findNext(word: string, index: number, isBackward: boolean): number {
    const { content, offsets } = this;
    const offset = isBackward
      ? content.lastIndexOf(word, (offsets[index + 1] ?? 0) - 1)
      : content.indexOf(word, offsets[index]);
    return this.#countWhile((other) => (offsets[other] ?? 0) <= offset) - 1;
  }

  #countWhile(isInPrefix: (index: number) => boolean): number {
    let low = 0;
    for (let high = this.count; low < high;) {
      const middle = (low + high) >>> 1;
      if (isInPrefix(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
