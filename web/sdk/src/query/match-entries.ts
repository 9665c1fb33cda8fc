import { Decimal } from "../model/decimal.js";
import { ROOT_ID, type NodeId } from "../model/ids.js";
import { isReference } from "../model/values.js";
import { decodeUtf8 } from "../wire/text-encoding.js";
import type { Row } from "./selection.js";

export interface Match {
  readonly id: NodeId;
  readonly row: Row;
}

/** A query's result, which a `MatchTree` changes by one block of matches at a time. */
export interface Accumulator<Block = unknown> {
  /** A node can be added to its new block before its former block is removed. */
  addMatches(matches: readonly Match[]): Block;
  /** Takes a result of `addMatches` from an earlier update. */
  removeBlock(block: Block): void;
  finishUpdate(): void;
  /** With it, the entries are packed, and can be stored. */
  readonly codec?: AccumulatorCodec<Block>;
}

/** Converts to and from JSON values. */
export interface AccumulatorCodec<Block> {
  encodeBlock(block: Block): unknown;
  /** The accumulator already contains the block. */
  decodeBlock(json: unknown): Block;
  encodeResult(): unknown;
  /** The accumulator is empty. */
  restoreResult(json: unknown): void;
}

/** A block, or a node whose children are entries. A block without matches has no entry. */
export interface Entry {
  readonly id: NodeId;
  readonly level: number;
  readonly incarnation: number;
  /** From `formatRow`. */
  rowText: string;
  /** Undefined for a block. */
  readonly children: Set<Entry> | undefined;
  parent: Entry | undefined;
  block: unknown;
  /** The children that are blocks, while they are not in `children`. */
  packedBlocks: Uint8Array | undefined;
}

type EntryJson = [id: NodeId, level: number, incarnation: number, rowText: string, block: unknown];
type Header = [result: unknown, changedIds: NodeId[], [EntryJson, packedByteCount: number][]];

const ENCODER = new TextEncoder();
/** It ends the header, because JSON escapes it. */
const LINE_FEED = 10;

/** Rows with equal texts give equal results. */
export function formatRow(row: Row): string {
  return row
    .map((value) => {
      if (typeof value === "string") {
        return `${value.length}:${value}`;
      }
      return isReference(value)
        ? `@${value.ref}`
        : value instanceof Decimal
          ? `=${value.toString()}`
          : value;
    })
    .join();
}

/**
 * The entries of a `MatchTree`, by node ID. Most are blocks that no change ever reaches, so those of
 * one parent stay serialized until `unpackBlocks`. That also lets a stored tree load without them.
 */
export class MatchEntries {
  readonly #entries = new Map<NodeId, Entry>();

  constructor(private readonly accumulator: Accumulator) {}

  /** It does not find a packed block. */
  find(id: NodeId): Entry | undefined {
    return this.#entries.get(id);
  }

  attach(entry: Entry, parent: Entry | undefined): void {
    this.#entries.set(entry.id, entry);
    entry.parent = parent;
    parent?.children?.add(entry);
  }

  /** Takes a detached entry, and removes the matches below it from the accumulator. */
  removeSubtree(entry: Entry): void {
    // A scan can have made a new entry for the same node.
    if (this.#entries.get(entry.id) === entry) {
      this.#entries.delete(entry.id);
    }
    if (entry.block !== undefined) {
      this.accumulator.removeBlock(entry.block);
    }
    for (const child of [...(entry.children ?? []), ...this.#decodeBlocks(entry)]) {
      this.removeSubtree(child);
    }
  }

  packBlocks(parent: Entry): void {
    if (this.accumulator.codec) {
      parent.packedBlocks = this.#encodeBlocks(parent);
      for (const block of listBlocks(parent)) {
        this.#entries.delete(block.id);
        parent.children?.delete(block);
      }
    }
  }

  unpackBlocks(parent: Entry): void {
    this.#decodeBlocks(parent).forEach((block) => this.attach(block, parent));
    parent.packedBlocks = undefined;
  }

  /**
   * Returns a line of JSON with the entries that have children, and then the packed blocks of each.
   * Returns undefined if there is no such entry, or no codec.
   */
  serialize(changedIds: NodeId[]): Uint8Array | undefined {
    const { codec } = this.accumulator;
    const root = this.find(ROOT_ID);
    if (!codec || !root?.children) {
      return undefined;
    }
    const header: Header = [codec.encodeResult(), changedIds, []];
    const packs: Uint8Array[] = [];
    const stack = [root];
    for (let entry = stack.pop(); entry; entry = stack.pop()) {
      const pack = entry.packedBlocks ?? this.#encodeBlocks(entry);
      header[2].push([this.#encodeEntry(entry), pack.length]);
      packs.push(pack);
      entry.children?.forEach((child) => child.children && stack.push(child));
    }
    return joinBytes([ENCODER.encode(`${JSON.stringify(header)}\n`), ...packs]);
  }

  /** Takes a result of `serialize`, and returns its `changedIds`. */
  restore(content: Uint8Array): NodeId[] {
    let offset = content.indexOf(LINE_FEED) + 1;
    const [result, changedIds, entries] = JSON.parse(
      decodeUtf8(content.subarray(0, offset)),
    ) as Header;
    this.accumulator.codec?.restoreResult(result);
    const lastByLevel: Entry[] = [];
    for (const [json, byteCount] of entries) {
      const entry = this.#decodeEntry(json, new Set());
      entry.packedBlocks = content.subarray(offset, (offset += byteCount));
      this.attach(entry, lastByLevel[entry.level - 1]);
      lastByLevel[entry.level] = entry;
    }
    return changedIds;
  }

  #encodeBlocks(parent: Entry): Uint8Array {
    return ENCODER.encode(
      JSON.stringify(listBlocks(parent).map((block) => this.#encodeEntry(block))),
    );
  }

  #decodeBlocks({ packedBlocks }: Entry): Entry[] {
    const blocks = packedBlocks ? (JSON.parse(decodeUtf8(packedBlocks)) as EntryJson[]) : [];
    return blocks.map((json) => this.#decodeEntry(json, undefined));
  }

  #encodeEntry({ id, level, incarnation, rowText, block }: Entry): EntryJson {
    const json = block === undefined ? null : this.accumulator.codec?.encodeBlock(block);
    return [id, level, incarnation, rowText, json];
  }

  #decodeEntry(
    [id, level, incarnation, rowText, json]: EntryJson,
    children: Set<Entry> | undefined,
  ): Entry {
    const block = json === null ? undefined : this.accumulator.codec?.decodeBlock(json);
    return {
      id,
      level,
      incarnation,
      rowText,
      children,
      parent: undefined,
      block,
      packedBlocks: undefined,
    };
  }
}

function listBlocks({ children = new Set() }: Entry): Entry[] {
  return [...children].filter((child) => !child.children);
}

/** `concatBytes` takes its parts as arguments, whose number is limited. */
function joinBytes(parts: readonly Uint8Array[]): Uint8Array {
  const result = new Uint8Array(parts.reduce((sum, { length }) => sum + length, 0));
  parts.reduce((offset, part) => (result.set(part, offset), offset + part.length), 0);
  return result;
}
