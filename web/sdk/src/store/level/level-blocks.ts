/** The blocks of LevelDB's tables, as in its doc/table_format.md and table/block_builder.cc. */
import { BinaryReader } from "@bufbuild/protobuf/wire";
import { uncompress } from "snappyjs";
import { computeLevelChecksum, findChecksumOffset } from "./level-checksum.js";

export const UNCOMPRESSED = 0;
/** A key ends with its type, which is 0 or 1, and a sequence number. */
export const KEY_SUFFIX_BYTES = 8;
const FOOTER_BYTES = 48;
const MAGIC = Buffer.from("57fb808b247547db", "hex");
/** The compression type and the checksum. */
const TRAILER_BYTES = 5;

export interface BlockHandle {
  readonly start: number;
  /** The offset of the compression type, which the checksum follows. */
  readonly end: number;
}

interface IndexedBlock extends BlockHandle {
  /** No key of the block is above it. */
  readonly maxKey: Buffer;
}

interface BlockEntry {
  readonly key: Buffer;
  readonly value: Uint8Array;
}

function hasFooter(table: Buffer): boolean {
  return table.subarray(-MAGIC.length).equals(MAGIC);
}

/** Returns undefined if the footer or the index is damaged. */
export function readIndex(table: Buffer): IndexedBlock[] | undefined {
  try {
    const footer = new BinaryReader(table.subarray(-FOOTER_BYTES));
    const [metaIndex, index] = [readHandle(footer), readHandle(footer)];
    if (!hasFooter(table) || !isBlockIntact(table, metaIndex) || !isBlockIntact(table, index)) {
      return undefined;
    }
    return readEntries(table, index).map(({ key, value }) => ({
      ...readHandle(new BinaryReader(value)),
      maxKey: key,
    }));
  } catch {
    return undefined;
  }
}

export function isBlockIntact(table: Buffer, { start, end }: BlockHandle): boolean {
  return table.readUInt32LE(end + 1) === computeLevelChecksum(table.subarray(start, end + 1));
}

/** Finds the intact data blocks by their checksums, and returns whether the table has no others. */
export function scanDataBlocks(table: Buffer): { handles: BlockHandle[]; isComplete: boolean } {
  const handles = [];
  let hasGap = false;
  for (let start = 0; start < table.length;) {
    const checksumOffset = findChecksumOffset(table, start);
    const handle = checksumOffset === undefined ? undefined : { start, end: checksumOffset - 1 };
    if (handle && !isDataBlock(table, handle)) {
      // The filter and the indexes follow all data.
      return { handles, isComplete: !hasGap };
    }
    handles.push(...(handle ? [handle] : []));
    hasGap ||= !handle;
    start = (handle?.end ?? findDamageEnd(table, start)) + TRAILER_BYTES;
  }
  return { handles, isComplete: false };
}

/** Overwrites the blocks up to `last` with one damaged span, whose end `scanDataBlocks` finds. */
export function clearLeadingBlocks(table: Buffer, last: BlockHandle): BlockHandle {
  const end = last.end + TRAILER_BYTES;
  table.fill(0, 0, end).writeUInt32LE(1, last.end - 4);
  return { start: 0, end };
}

/** Throws unless each entry and each restart point is within the block. */
export function readEntries(table: Buffer, { start, end }: BlockHandle): BlockEntry[] {
  const stored = table.subarray(start, end);
  // Formats 1 and 2 compressed their tables.
  const block = table[end] === UNCOMPRESSED ? stored : uncompress(stored);
  const entriesEnd = block.length - 4 * (1 + block.readUInt32LE(block.length - 4));
  if (entriesEnd < 0) {
    throw new RangeError(`the restart count of the block at offset ${start} is malformed`);
  }
  const reader = new BinaryReader(block.subarray(0, entriesEnd));
  const entries = [];
  const wholeKeyOffsets = new Set([0]);
  for (let key = Buffer.alloc(0); reader.pos < entriesEnd && entriesEnd < block.length - 4;) {
    const offset = reader.pos;
    const [sharedLength, ownLength, valueLength] = [
      reader.uint32(),
      reader.uint32(),
      reader.uint32(),
    ];
    const valueStart = reader.pos + ownLength;
    if (sharedLength > key.length || valueStart + valueLength > entriesEnd) {
      throw new RangeError(`the entry at offset ${start + offset} is malformed`);
    }
    if (sharedLength === 0) {
      wholeKeyOffsets.add(offset);
    }
    key = Buffer.concat([key.subarray(0, sharedLength), block.subarray(reader.pos, valueStart)]);
    reader.pos = valueStart + valueLength;
    entries.push({ key, value: block.subarray(valueStart, reader.pos) });
  }
  for (let offset = entriesEnd; offset < block.length - 4; offset += 4) {
    if (!wholeKeyOffsets.has(block.readUInt32LE(offset))) {
      throw new RangeError(`the restart point at offset ${start + offset} is malformed`);
    }
  }
  return entries;
}

export function hasValidKeys(entries: readonly BlockEntry[]): boolean {
  const names = entries.map(({ key }) => key.subarray(0, -KEY_SUFFIX_BYTES).toString("latin1"));
  return (
    entries.every(({ key }) => (key.at(-KEY_SUFFIX_BYTES) ?? Infinity) <= 1) &&
    names.every((name, index) => name >= (names[index - 1] ?? ""))
  );
}

function isDataBlock(table: Buffer, handle: BlockHandle): boolean {
  try {
    const entries = readEntries(table, handle);
    // An index begins with the handle of offset 0. The only records that begin so have 8 bytes.
    const firstValue = entries[0]?.value;
    return hasValidKeys(entries) && !(firstValue?.[0] === 0 && firstValue.length < 8);
  } catch {
    return false;
  }
}

/**
 * An uncompressed block ends with its restart points, of which the first is 0, and their count.
 * Other bytes can look like those, so an intact block must follow.
 */
function findDamageEnd(table: Buffer, start: number): number {
  for (let end = start + 8; end < table.length; end++) {
    const count = table[end] === UNCOMPRESSED ? table.readUInt32LE(end - 4) : 0;
    const restartsStart = end - 4 * (1 + count);
    if (
      count > 0 &&
      restartsStart >= start &&
      table.readUInt32LE(restartsStart) === 0 &&
      findChecksumOffset(table, end + TRAILER_BYTES) !== undefined
    ) {
      return end;
    }
  }
  return table.length;
}

function readHandle(reader: BinaryReader): BlockHandle {
  const start = reader.uint32();
  return { start, end: start + reader.uint32() };
}
