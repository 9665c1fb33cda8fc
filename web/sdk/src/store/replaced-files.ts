/** The records of the LevelDB logs and tables that were replaced because of bad sectors. */
import { readdir, rm } from "node:fs/promises";
import { basename, join } from "node:path";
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

/** A table with the outbox records that an erasure has copied from a replaced file. */
export const EXTRACT_SUFFIX = ".extracted";

/** Returns each version of a record that is readable now. */
export async function readReplacedRecords(directory: string): Promise<StoredRecord[]> {
  const reads = [...(await listExtracts(directory)), ...(await listReplacedFiles(directory))].map(
    async (path) => decodeRecords(path, (await readPages(path)).content),
  );
  return (await Promise.all(reads)).flat();
}

/** Deletes the extracts, unless they have an outbox record of a store with another `keyPrefix`. */
export async function tryDeleteExtracts(directory: string, keyPrefix: string): Promise<boolean> {
  const isOwn = ({ key }: StoredRecord) =>
    ["entry/", "verdict/"].some((kind) => key.startsWith(keyPrefix + kind));
  if (!(await readReplacedRecords(directory)).every(isOwn)) {
    return false;
  }
  for (const path of await listExtracts(directory)) {
    await rm(path);
  }
  return true;
}

async function listExtracts(directory: string): Promise<string[]> {
  return (await readdir(directory))
    .filter((name) => name.endsWith(EXTRACT_SUFFIX))
    .map((name) => join(directory, name));
}

export function isReplacedLog(path: string): boolean {
  return basename(path).includes(".log.");
}

/** Returns the intact records in the `content` of the file at `path`. */
export function decodeRecords(path: string, content: Buffer): StoredRecord[] {
  if (isReplacedLog(path)) {
    const writes = decodeLog(content).flatMap((batch) => [...batch]);
    return writes.flatMap(([key, value]) => (value ? { key, value } : []));
  }
  return (readIndex(content) ?? scanDataBlocks(content).handles)
    .filter((handle) => isBlockIntact(content, handle))
    .flatMap((handle) => readEntries(content, handle))
    .filter(({ value }) => value.length > 0)
    .map(({ key, value }) => ({ key: key.subarray(0, -KEY_SUFFIX_BYTES).toString(), value }));
}
