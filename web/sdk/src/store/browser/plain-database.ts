/**
 * The database in which formats 1 to 3 kept their records, without encryption. Those SDKs open only
 * its version 1, so a higher version makes them refuse the store.
 */
import { deleteDB, openDB, type IDBPDatabase } from "idb";
import { ignoreUnreadable } from "../storage-errors.js";
import type { Batch } from "../storage.js";

export const RECORDS = "records";

/** Raises the version, which closes the connections of all other tabs, and returns the records. */
export async function takeOverPlainRecords(name: string): Promise<Batch> {
  const current = await openDB(name);
  current.close();
  const database = await openDB(name, current.version + 1);
  try {
    const hasRecords = database.objectStoreNames.contains(RECORDS);
    const records: Batch = new Map();
    for (const key of hasRecords ? await database.getAllKeys(RECORDS) : []) {
      records.set(key as string, await readValue(database, key));
    }
    return records;
  } finally {
    database.close();
  }
}

/** Replaces the database with an empty one. */
export async function erasePlainRecords(name: string): Promise<void> {
  const current = await openDB(name);
  current.close();
  // At version 1, an earlier SDK has created it again, and it has not been copied.
  if (current.version > 1) {
    // Chromium compacts after a deletion, but drops a value only if that was in a table before.
    await flushLog(name);
    const [, empty] = await Promise.all([deleteDB(name), openDB(name, 2)]);
    empty.close();
    // The deletion's own iterator has kept the replaced tables. The next flush deletes them.
    await flushLog(name);
  }
}

/** Deleting any database makes Chromium move the log of the origin's LevelDB into a table. */
async function flushLog(name: string): Promise<void> {
  const scratchName = `nomadtree-flush/${name}`;
  (await openDB(scratchName)).close();
  await deleteDB(scratchName);
}

/** Returns undefined for a value whose file is lost. */
function readValue(database: IDBPDatabase, key: IDBValidKey): Promise<Uint8Array | undefined> {
  return (database.get(RECORDS, key) as Promise<Uint8Array>).catch(ignoreUnreadable);
}
