/** The records of the LevelDB logs and tables that were replaced because of bad sectors. */
import { rm } from "node:fs/promises";
import { basename } from "node:path";
import { listReplacedFiles } from "./bad-sectors.js";
import { readPages } from "./file-reads.js";
import {
  isBlockIntact,
  KEY_SUFFIX_BYTES,
  readEntries,
  readIndex,
  scanDataBlocks,
} from "./level-blocks.js";
import { decodeLog } from "./level-recovery.js";
import type { StoredRecord } from "./storage.js";

/** Format 1 stored downloaded data under these keys. */
const CHUNK_KEY_PATTERN = /(^|\/)chunk\//;

/** Returns each version of a record that is readable now. */
export async function readReplacedRecords(directory: string): Promise<StoredRecord[]> {
  return (await Promise.all((await listReplacedFiles(directory)).map(readRecords))).flat();
}

/** Deletes the files that hold downloaded data. The others can hold the only copy of an order. */
export async function eraseReplacedChunks(directory: string): Promise<void> {
  for (const path of await listReplacedFiles(directory)) {
    if ((await readRecords(path)).some(({ key }) => CHUNK_KEY_PATTERN.test(key))) {
      await rm(path);
    }
  }
}

async function readRecords(path: string): Promise<StoredRecord[]> {
  const { content } = await readPages(path);
  if (basename(path).includes(".log.")) {
    const writes = decodeLog(content).flatMap((batch) => [...batch]);
    return writes.flatMap(([key, value]) => (value ? { key, value } : []));
  }
  return (readIndex(content) ?? scanDataBlocks(content).handles)
    .filter((handle) => isBlockIntact(content, handle))
    .flatMap((handle) => readEntries(content, handle))
    .filter(({ value }) => value.length > 0)
    .map(({ key, value }) => ({ key: key.subarray(0, -KEY_SUFFIX_BYTES).toString(), value }));
}
