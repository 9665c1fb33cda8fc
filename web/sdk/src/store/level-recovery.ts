/**
 * If LevelDB cannot open or read a log, as at the descriptor limit, it deletes the log and reports
 * success. classic-level has no option against that. So each log keeps a second name until its
 * writes are in the database.
 */
import { copyFile, link, readdir, rm, truncate } from "node:fs/promises";
import { join } from "node:path";
import { BinaryReader } from "@bufbuild/protobuf/wire";
import type { ClassicLevel } from "classic-level";
import { syncFile } from "./directory-cache.js";
import { readWholeFile } from "./file-reads.js";
import { locateRecords, readRecoverableRecords } from "./level-log.js";
import { readManifest, type Manifest } from "./level-manifest.js";
import type { Batch } from "./storage.js";

export type Database = ClassicLevel<string, Uint8Array>;

const LINK_SUFFIX = ".recovering";
/** The format of a batch is that of LevelDB's db/write_batch.cc. */
export const BATCH_HEADER_BYTES = 12;
export const PUT_TYPE = 1;

/** If it fails, `database` is closed, and the next call finds the same writes. */
export async function openDatabase(database: Database): Promise<void> {
  const directory = database.location;
  await deleteOutdatedLinks(directory);
  await linkLiveLogs(directory);
  await database.open();
  try {
    await deleteOutdatedLinks(directory);
    const links = await listFiles(directory, LINK_SUFFIX);
    await repeatSkippedWrites(database, await readBatches(links));
    await deleteFiles(links);
  } catch (error) {
    await database.close();
    throw error;
  }
}

export function writeBatch(database: Database, batch: Batch): Promise<void> {
  const operations = [...batch].map(([key, value]) =>
    value === undefined ? { type: "del" as const, key } : { type: "put" as const, key, value },
  );
  return database.batch(operations, { sync: true });
}

/** LevelDB's `get` trusts a table's filter, and the order of tables, which a repair loses. */
export async function readValue(database: Database, key: string): Promise<Uint8Array | undefined> {
  return (await database.values({ gte: key, lte: key, limit: 1 }).all())[0];
}

/** Closes `database`. A write whose sync has failed is in the log, and an open would apply it. */
export async function discardFailedWrite(database: Database, batch: Batch): Promise<void> {
  await database.close();
  const lastLog = (await listFiles(database.location, ".log")).at(-1);
  const last = lastLog && locateRecords(await readWholeFile(lastLog)).at(-1);
  if (last && areEqualBatches(decodeBatch(last.record), batch)) {
    await truncate(lastLog, last.offset);
  }
  if (lastLog) {
    // A power loss could undo the cut, also that of an earlier call whose sync has failed.
    await syncFile(lastLog);
  }
}

export function areEqualBatches(left: Batch, right: Batch): boolean {
  return (
    left.size === right.size &&
    [...left].every(([key, value]) => right.has(key) && areEqualValues(right.get(key), value))
  );
}

function areEqualValues(left: Uint8Array | undefined, right: Uint8Array | undefined): boolean {
  return left && right ? Buffer.compare(left, right) === 0 : left === right;
}

/** Returns the intact writes of `log`, from the oldest on. */
export function decodeLog(log: Buffer): Batch[] {
  return listBatchRecords(log).map(decodeBatch);
}

function listBatchRecords(log: Buffer): Buffer[] {
  return readRecoverableRecords(log).filter(({ length }) => length >= BATCH_HEADER_BYTES);
}

function decodeBatch(record: Buffer): Batch {
  const batch = new Map<string, Uint8Array | undefined>();
  const reader = new BinaryReader(record.subarray(BATCH_HEADER_BYTES));
  while (reader.pos < reader.len) {
    const isPut = reader.uint32() === PUT_TYPE;
    batch.set(reader.string(), isPut ? reader.bytes() : undefined);
  }
  return batch;
}

/** Returns undefined for a new database. Without the manifest, no link can be told from an old one. */
async function readIntactManifest(directory: string): Promise<Manifest | undefined> {
  const manifest = await readManifest(directory);
  if (!manifest && (await readdir(directory)).includes("CURRENT")) {
    throw new Error("the manifest is unreadable");
  }
  return manifest;
}

async function linkLiveLogs(directory: string): Promise<void> {
  const firstLiveNumber = (await readIntactManifest(directory))?.logNumber ?? 0;
  for (const name of await readdir(directory)) {
    if (/^\d+\.log$/.test(name) && parseInt(name) >= firstLiveNumber) {
      const path = join(directory, name);
      await rm(path + LINK_SUFFIX, { force: true });
      // Not every file system has links. Another process can have the log open, and delete it.
      await link(path, path + LINK_SUFFIX).catch(() => copyFile(path, path + LINK_SUFFIX));
    }
  }
}

/** An open that lost against another process has left links, which that process has overtaken. */
async function deleteOutdatedLinks(directory: string): Promise<void> {
  const links = await listFiles(directory, LINK_SUFFIX);
  const lastSequence = (await readBatches(links))
    .map((batch) => Number(batch.readBigUInt64LE()) + batch.readUInt32LE(8) - 1)
    .reduce((left, right) => Math.max(left, right), 0);
  if (
    links.length > 0 &&
    ((await readIntactManifest(directory))?.lastSequence ?? 0) > lastSequence
  ) {
    await deleteFiles(links);
  }
}

async function repeatSkippedWrites(database: Database, batches: Buffer[]): Promise<void> {
  const writes = new Map(batches.flatMap((record) => [...decodeBatch(record)]));
  for (const [key, value] of writes) {
    if (areEqualValues(await readValue(database, key), value)) {
      writes.delete(key);
    }
  }
  await writeBatch(database, writes);
}

/** Returns their paths, from the oldest log on. */
async function listFiles(directory: string, suffix: string): Promise<string[]> {
  return (await readdir(directory))
    .filter((name) => /^\d/.test(name) && name.endsWith(suffix))
    .sort((left, right) => parseInt(left) - parseInt(right))
    .map((name) => join(directory, name));
}

async function readBatches(paths: string[]): Promise<Buffer[]> {
  const logs = await Promise.all(paths.map((path) => readWholeFile(path)));
  return logs.flatMap(listBatchRecords);
}

/** It deletes them in order, so that those that a crash leaves have the newest values. */
async function deleteFiles(paths: string[]): Promise<void> {
  for (const path of paths) {
    await rm(path, { force: true });
  }
}
