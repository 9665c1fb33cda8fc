/**
 * classic-level has no option to verify the checksums of tables, and LevelDB aborts the process at a
 * malformed key. The format is that of LevelDB's doc/table_format.md and table/block_builder.cc.
 */
import { open, readdir, readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { BinaryReader } from "@bufbuild/protobuf/wire";
import { decodeIntact } from "./checksums.js";
import { computeLevelChecksum, tryCorrectBit } from "./level-checksum.js";

const FOOTER_BYTES = 48;
const MAGIC = Buffer.from("57fb808b247547db", "hex");
const UNCOMPRESSED = 0;
/** A key ends with its type, which is 0 or 1, and a sequence number. */
const KEY_SUFFIX_BYTES = 8;

interface BlockHandle {
  readonly start: number;
  /** The offset of the compression type, which the checksum follows. */
  readonly end: number;
}

/**
 * Corrects single bits, empties each other block whose keys can be damaged, and returns whether it
 * emptied one. A block with a damaged value stays, because each value has its own checksum.
 */
export async function repairTables(directory: string): Promise<boolean> {
  let hasLostBlock = false;
  for await (const { path, table } of readTables(directory)) {
    for (const handle of isFinished(table) ? await listDataBlocks(path, table) : []) {
      if (!(await verifyBlock(path, table, handle)) && !hasOnlyDamagedValues(table, handle)) {
        await emptyBlock(path, table, handle);
        hasLostBlock = true;
      }
    }
  }
  return hasLostBlock;
}

/**
 * Deletes the output of a compaction that has filled the disk. LevelDB would do so only after an
 * open, which needs that space. No process may have the database open.
 */
export async function deleteUnfinishedTables(directory: string): Promise<void> {
  for await (const { path, table } of readTables(directory)) {
    if (!isFinished(table)) {
      await rm(path);
    }
  }
}

async function* readTables(directory: string) {
  for (const name of (await readdir(directory)).filter((each) => /^\d+\.ldb$/.test(each))) {
    const path = join(directory, name);
    yield { path, table: await readFile(path) };
  }
}

function isFinished(table: Buffer): boolean {
  return table.subarray(-MAGIC.length).equals(MAGIC);
}

async function listDataBlocks(path: string, table: Buffer): Promise<BlockHandle[]> {
  const footer = new BinaryReader(table.subarray(-FOOTER_BYTES));
  readHandle(footer);
  const index = readHandle(footer);
  if (!(await verifyBlock(path, table, index))) {
    throw new Error(`the index of ${path} is damaged`);
  }
  // Formats 1 and 2 compressed their tables.
  return table[index.end] === UNCOMPRESSED
    ? readEntries(table, index).map(({ value }) => readHandle(new BinaryReader(value)))
    : [];
}

function readHandle(reader: BinaryReader): BlockHandle {
  const start = reader.uint32();
  return { start, end: start + reader.uint32() };
}

/** Throws unless each entry and each restart point is within the block. */
function readEntries(table: Buffer, { start, end }: BlockHandle) {
  const block = table.subarray(start, end);
  const entriesEnd = block.length - 4 * (1 + block.readUInt32LE(block.length - 4));
  const reader = new BinaryReader(block.subarray(0, entriesEnd));
  const entries = [];
  const wholeKeyOffsets = new Set<number>();
  for (let key = Buffer.alloc(0); reader.pos < entriesEnd;) {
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

function hasOnlyDamagedValues(table: Buffer, handle: BlockHandle): boolean {
  try {
    const entries = readEntries(table, handle);
    const keys = entries.map(({ key }) => key);
    const names = keys.map((key) => key.subarray(0, -KEY_SUFFIX_BYTES).toString("latin1"));
    return (
      table[handle.end] === UNCOMPRESSED &&
      entries.some(({ value }) => !decodeIntact(value, () => true)) &&
      keys.every((key) => key.readUInt8(key.length - KEY_SUFFIX_BYTES) <= 1) &&
      names.every((name, index) => name >= (names[index - 1] ?? ""))
    );
  } catch {
    return false;
  }
}

/** Returns whether the block matches its checksum, if necessary after correcting one bit. */
async function verifyBlock(path: string, table: Buffer, handle: BlockHandle): Promise<boolean> {
  const block = table.subarray(handle.start, handle.end + 1);
  const checksum = table.readUInt32LE(handle.end + 1);
  if (checksum === computeLevelChecksum(block)) {
    return true;
  }
  const isCorrected = tryCorrectBit(block, checksum);
  if (isCorrected) {
    await writeBlock(path, table, handle);
  }
  return isCorrected;
}

/** A block without restart points is empty. */
function emptyBlock(path: string, table: Buffer, handle: BlockHandle): Promise<void> {
  table.fill(0, handle.end - 4, handle.end + 1);
  return writeBlock(path, table, handle);
}

async function writeBlock(path: string, table: Buffer, { start, end }: BlockHandle): Promise<void> {
  const trailerEnd = table.writeUInt32LE(
    computeLevelChecksum(table.subarray(start, end + 1)),
    end + 1,
  );
  const file = await open(path, "r+");
  await file.write(table, start, trailerEnd - start, start).finally(() => file.close());
}
