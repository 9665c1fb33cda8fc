/**
 * The database in which formats 1 to 3 kept their records, without encryption. Those SDKs open only
 * its version 1, so a higher version makes them refuse the store.
 */
import { deleteDB, openDB, type IDBPDatabase } from "idb";
import { ignoreUnreadable } from "../storage-errors.js";
import type { Batch } from "../storage.js";
import { isChromium } from "./engine.js";

export const RECORDS = "records";
/**
 * One compaction drops the values, and the next deletes the replaced table. LevelDB skips the flush
 * of one that meets a concurrent write, and any later one makes up for that.
 */
const COMPACTION_COUNT = 8;

/** Raises the version, which closes the connections of all other tabs, and returns the records. */
export async function takeOverPlainRecords(name: string): Promise<Batch> {
  const current = await openDB(name);
  current.close();
  return readValues(await openDB(name, current.version + 1));
}

/** Returns the records with `keys`. */
export async function readPlainRecords(name: string, keys: readonly string[]): Promise<Batch> {
  return keys.length > 0 ? readValues(await openDB(name), keys) : new Map();
}

/**
 * Replaces the database with an empty one. Chromium can keep its values all the same, and does not
 * tell the page: see `Storage.hasUnerasableCopy`.
 */
export async function erasePlainRecords(name: string): Promise<void> {
  const current = await openDB(name);
  current.close();
  // At version 1, an earlier SDK has created it again, and it has not been copied.
  if (current.version === 1) {
    return;
  }
  // Deleting a database compacts only the levels of the origin's LevelDB that have its keys. These
  // exist first, so that their keys sink to the level of the plain records.
  const scratchNames = Array.from(
    { length: isChromium() ? COMPACTION_COUNT : 0 },
    (_, index) => `nomadtree-scratch-${index}/${name}`,
  );
  await Promise.all(scratchNames.map(async (scratchName) => (await openDB(scratchName)).close()));
  const [, empty] = await Promise.all([deleteDB(name), openDB(name, 2)]);
  empty.close();
  for (const scratchName of scratchNames) {
    await deleteDB(scratchName);
  }
}

/** Closes `database`. A value whose file is unreadable is undefined. */
async function readValues(database: IDBPDatabase, keys?: readonly string[]): Promise<Batch> {
  try {
    const records: Batch = new Map();
    if (database.objectStoreNames.contains(RECORDS)) {
      for (const key of keys ?? ((await database.getAllKeys(RECORDS)) as string[])) {
        const reading = database.get(RECORDS, key) as Promise<Uint8Array>;
        records.set(key, await reading.catch(ignoreUnreadable));
      }
    }
    return records;
  } finally {
    database.close();
  }
}
