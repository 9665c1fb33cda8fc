/** What the browser tests call inside a page. */
import initSqlite from "@sqlite.org/sqlite-wasm";
import { deleteDB, openDB } from "idb";
import { IndexedDbStorage } from "../src/browser.js";
import { Device, type ClientOptions, type NodeId } from "../src/index.js";
import { IndexedDbCache } from "../src/store/browser/indexed-db-cache.js";

export { Device, IndexedDbCache, IndexedDbStorage };

let sqlite: ReturnType<typeof initSqlite> | undefined;

export async function openStorage(storeName: string): Promise<IndexedDbStorage> {
  return IndexedDbStorage.open(storeName, { sqlite: await (sqlite ??= initSqlite()) });
}

export async function openTab(
  storeName: string,
  options: ClientOptions,
  account: NodeId,
  usesSqlite = true,
) {
  const storage = await (usesSqlite ? openStorage(storeName) : IndexedDbStorage.open(storeName));
  const device = await Device.open(storage, options);
  const tab = {
    device,
    storage,
    /** The result of a live query. */
    total: undefined as string | undefined,
    verdictCount: 0,
    addOne: async (text = "") => {
      const saved = await device.transact((tx) => {
        tx.insert(account, "", { text });
        tx.add(account, "total", 1);
      });
      return saved.id;
    },
  };
  device.watch(
    (reader) => reader.findNode(account)?.getDecimal("total")?.toString(),
    (total) => (tab.total = total),
  );
  device.addVerdictListener(() => tab.verdictCount++);
  return tab;
}

/** Writes a store as the SDKs of formats 1 to 3 did. Their values are in base64. */
export async function writePlainRecords(storeName: string, records: Record<string, string>) {
  const database = await openDB(`nomadtree/${storeName}`, 1, {
    upgrade: (created) => created.createObjectStore("records"),
  });
  try {
    for (const [key, text] of Object.entries(records)) {
      const value = Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
      await database.put("records", value, key);
    }
  } finally {
    database.close();
  }
}

/** Gives a store the header that SDK 0.4.0 wrote, which has only the ID of the key. */
export async function writeEarlierHeader(storeName: string): Promise<void> {
  const database = await openDB(`nomadtree-records/nomadtree/${storeName}`);
  const { keyId } = (await database.get("records", 0)) as { keyId: string };
  await database.put("records", { keyId }, 0);
  database.close();
}

/** Keeps a cursor open in another database of the origin, until the browser closes that. */
export async function holdCursor(): Promise<void> {
  const database = await openDB("app", 1, {
    upgrade: (created) => void created.createObjectStore("values").put(1, 1),
  });
  const transaction = database.transaction("values");
  await transaction.store.openCursor();
  const keepActive = async () => {
    for (;;) {
      await transaction.store.get(1);
    }
  };
  void Promise.allSettled([keepActive(), transaction.done]);
}

/** Returns the first bytes of the seed of each key of a store. */
export async function listKeySeeds(storeName: string): Promise<number[][]> {
  const seeds = [];
  for (const { name = "" } of await indexedDB.databases()) {
    if (name.startsWith("nomadtree-key-") && name.endsWith(`/${storeName}`)) {
      const database = await openDB(name);
      seeds.push([...((await database.get("values", "0")) as Uint8Array).subarray(0, 32)]);
      database.close();
    }
  }
  return seeds;
}

/** Deletes the copies with `copyNames` of each key of the origin. */
export async function deleteKeyCopies(copyNames: string[]): Promise<void> {
  for (const { name = "" } of await indexedDB.databases()) {
    if (name.startsWith("nomadtree-key-")) {
      const database = await openDB(name);
      await Promise.all(copyNames.map((copyName) => database.delete("values", copyName)));
      database.close();
    }
  }
}

/** Returns the copies of all keys outside IndexedDB. */
export async function readKeyFiles(): Promise<number[][]> {
  const keys = [];
  for await (const directory of (await navigator.storage.getDirectory()).values()) {
    for await (const handle of (directory as FileSystemDirectoryHandle).values()) {
      const file = await (handle as FileSystemFileHandle).getFile();
      keys.push([...new Uint8Array(await file.arrayBuffer())]);
    }
  }
  return keys;
}

/** Deletes the copies of all keys outside IndexedDB. */
export async function deleteKeyFiles(): Promise<void> {
  const root = await navigator.storage.getDirectory();
  for await (const name of root.keys()) {
    await root.removeEntry(name, { recursive: true });
  }
}

/** After `count` more transactions, opens and deletions, all fail, as if the tab had been killed. */
export function failAfterSteps(count: number): void {
  const wrapMethod = <T extends object>(prototype: T, name: keyof T) => {
    const original = prototype[name] as (...values: unknown[]) => unknown;
    prototype[name] = function (this: unknown, ...values: unknown[]) {
      if (count-- <= 0) {
        throw new Error("the tab is killed");
      }
      return original.apply(this, values);
    } as T[keyof T];
  };
  wrapMethod(IDBDatabase.prototype, "transaction");
  wrapMethod(IDBFactory.prototype, "open");
  wrapMethod(IDBFactory.prototype, "deleteDatabase");
}

/** Returns the size of each value in the cache of a store's replica, by its key. */
export async function measureReplicaValues(storeName: string): Promise<[string, number][]> {
  const database = await openDB(`nomadtree-replica/nomadtree/${storeName}`);
  const [keys, values] = await Promise.all([
    database.getAllKeys("values"),
    database.getAll("values"),
  ]);
  database.close();
  return keys.map((key, index) => [key as string, (values[index] as Blob).size]);
}

/** Changes one byte in each page of a store's replica but the first five. */
export async function corruptReplicaPages(storeName: string): Promise<void> {
  const database = await openDB(`nomadtree-replica/nomadtree/${storeName}`);
  for (const key of (await database.getAllKeys("values")) as string[]) {
    if (key.includes("/segment/")) {
      const bytes = new Uint8Array(
        await ((await database.get("values", key)) as Blob).arrayBuffer(),
      );
      const damaged = bytes.map((byte, index) =>
        index > 41_000 && index % 8212 === 100 ? ~byte : byte,
      );
      await database.put("values", new Blob([damaged]), key);
    }
  }
  database.close();
}

const FILLER = "filler";

/** Writes other data of the origin until not even 100 bytes fit. */
export async function fillQuota(): Promise<void> {
  const database = await openDB(FILLER, 1, {
    upgrade: (created) => created.createObjectStore(FILLER, { autoIncrement: true }),
  });
  for (let byteCount = 1 << 16; byteCount >= 64;) {
    await database
      .add(FILLER, crypto.getRandomValues(new Uint8Array(byteCount)))
      .catch(() => (byteCount /= 4));
  }
  database.close();
}

export function deleteFiller(): Promise<void> {
  return deleteDB(FILLER);
}
