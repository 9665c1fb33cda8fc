/**
 * classic-level has no option to verify the checksums of tables, and LevelDB aborts the process at a
 * malformed key.
 */
import { open, readdir, rm } from "node:fs/promises";
import { join } from "node:path";
import { readWholeFile } from "./file-reads.js";
import { decodeIntact } from "./checksums.js";
import {
  encodeIndex,
  hasFooter,
  hasValidKeys,
  isBlockIntact,
  KEY_SUFFIX_BYTES,
  readEntries,
  readIndex,
  scanDataBlocks,
  UNCOMPRESSED,
  type BlockHandle,
} from "./level-blocks.js";
import { computeLevelChecksum, tryCorrectBit } from "./level-checksum.js";

export interface RepairedTable {
  readonly size: number;
  readonly hasLostBlock: boolean;
}

/**
 * Corrects single bits, empties each other block whose keys can be damaged, and replaces a damaged
 * index. A block with a damaged value stays, because each value has its own checksum.
 */
export async function repairTable(path: string): Promise<RepairedTable> {
  const table = await readWholeFile(path);
  const indexed = readIndex(table);
  if (!indexed) {
    const { handles, isComplete } = scanDataBlocks(table);
    const index = encodeIndex(table, handles);
    await writeBytes(path, index, table.length);
    return { size: table.length + index.length, hasLostBlock: !isComplete };
  }
  let hasLostBlock = false;
  for (const handle of indexed.filter((each) => !isBlockIntact(table, each))) {
    const { start, end } = handle;
    if (!tryCorrectBit(table.subarray(start, end + 1), table.readUInt32LE(end + 1))) {
      if (hasOnlyDamagedValues(table, handle)) {
        continue;
      }
      // A block without restart points is empty.
      table.fill(0, end - 4, end + 1);
      hasLostBlock = true;
    }
    const checksum = computeLevelChecksum(table.subarray(start, end + 1));
    await writeBytes(path, table.subarray(start, table.writeUInt32LE(checksum, end + 1)), start);
  }
  return { size: table.length, hasLostBlock };
}

/** Returns the highest of LevelDB's sequence numbers in a repaired table. */
export async function readLastSequence(path: string): Promise<bigint> {
  const table = await readWholeFile(path);
  return (readIndex(table) ?? [])
    .flatMap((handle) => readEntries(table, handle))
    .map(({ key }) => key.readBigUInt64LE(key.length - KEY_SUFFIX_BYTES) >> 8n)
    .reduce((left, right) => (left > right ? left : right), 0n);
}

/**
 * Deletes the output of a compaction that has filled the disk. LevelDB would do so only after an
 * open, which needs that space. No process may have the database open.
 */
export async function deleteUnfinishedTables(directory: string): Promise<void> {
  for (const name of (await readdir(directory)).filter((each) => /^\d+\.ldb$/.test(each))) {
    if (!hasFooter(await readWholeFile(join(directory, name)))) {
      await rm(join(directory, name));
    }
  }
}

function hasOnlyDamagedValues(table: Buffer, handle: BlockHandle): boolean {
  try {
    const entries = table[handle.end] === UNCOMPRESSED ? readEntries(table, handle) : [];
    return entries.some(({ value }) => !decodeIntact(value, () => true)) && hasValidKeys(entries);
  } catch {
    return false;
  }
}

async function writeBytes(path: string, bytes: Uint8Array, offset: number): Promise<void> {
  const file = await open(path, "r+");
  try {
    await file.write(bytes, 0, bytes.length, offset);
    await file.sync();
  } finally {
    await file.close();
  }
}
