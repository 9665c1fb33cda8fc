import { deleteDB, openDB, type IDBPObjectStore } from "idb";
import { isOutOfSpace, type ListableCache } from "../space-reserve.js";

const VALUES = "values";

type Values = IDBPObjectStore<unknown, [typeof VALUES], typeof VALUES, "readwrite">;

/**
 * An IndexedDB database of its own, because a browser erases a deleted database but keeps a deleted
 * record in its files. No connection stays open, so a suspended tab cannot block the deletion.
 */
export class IndexedDbCache implements ListableCache {
  /**
   * @param storesBlobs whether each value gets a file of its own, which its deletion removes.
   *   Chromium keeps other values below 64 KiB in LevelDB, whose compaction can leave them
   */
  constructor(
    private readonly name: string,
    private readonly storesBlobs = false,
  ) {}

  async listKeys(): Promise<string[]> {
    return (await this.#runTransaction((store) => [store.getAllKeys()]))[0] as string[];
  }

  async readRange(firstKey: string, endKey: string): Promise<Uint8Array[]> {
    const range = IDBKeyRange.bound(firstKey, endKey, false, true);
    const [values] = await this.#runTransaction((store) => [store.getAll(range)]);
    return (await Promise.all((values as (Blob | Uint8Array)[]).map(readValue))).flat();
  }

  /** As `BlobStore.readBlobs`. */
  async readBlobs(firstKey: string, endKey: string): Promise<Map<string, Blob>> {
    const range = IDBKeyRange.bound(firstKey, endKey, false, true);
    const [keys, values] = (await this.#runTransaction((store) => [
      store.getAllKeys(range),
      store.getAll(range),
    ])) as [string[], (Blob | Uint8Array<ArrayBuffer>)[]];
    const blobs = values.map((value) => (value instanceof Blob ? value : new Blob([value])));
    return new Map(blobs.map((blob, index) => [keys[index] ?? "", blob]));
  }

  write(values: ReadonlyMap<string, Uint8Array>): Promise<void> {
    return this.#putValues(values, this.storesBlobs);
  }

  /** WebKit's private windows cannot store blobs, and have all values in memory anyway. */
  writeBlobs(values: ReadonlyMap<string, Uint8Array>): Promise<void> {
    return this.#putValues(values, true).catch((error: unknown) => {
      if (this.storesBlobs || isOutOfSpace(error)) {
        throw error;
      }
      return this.#putValues(values, false);
    });
  }

  async deleteRange(firstKey: string, endKey: string): Promise<void> {
    const range = IDBKeyRange.bound(firstKey, endKey, false, true);
    await this.#runTransaction((store) => [store.delete(range)]);
  }

  erase(): Promise<void> {
    return deleteDB(this.name);
  }

  async #putValues(values: ReadonlyMap<string, Uint8Array>, asBlobs: boolean): Promise<void> {
    // Structured cloning copies the whole buffer behind a view, and slice() trims it.
    await this.#runTransaction((store) =>
      [...values].map(([key, value]) =>
        store.put(asBlobs ? new Blob([value.slice()]) : value.slice(), key),
      ),
    );
  }

  async #runTransaction(sendRequests: (store: Values) => Promise<unknown>[]): Promise<unknown[]> {
    const database = await openDB(this.name, 1, {
      upgrade: (created) => created.createObjectStore(VALUES),
    });
    try {
      const transaction = database.transaction(VALUES, "readwrite", { durability: "strict" });
      const requests = sendRequests(transaction.store);
      transaction.commit();
      // Only the transaction reports an exceeded quota. Its requests succeed, fail or never end.
      const results = Promise.all(requests);
      let requestError: unknown;
      results.catch((error: unknown) => (requestError = error));
      // A failed read can reach the transaction before its commit, as an abort without the cause.
      await transaction.done.catch((error: unknown) => {
        throw (error as Error).name === "AbortError" ? (requestError ?? error) : error;
      });
      return await results;
    } finally {
      database.close();
    }
  }
}

/** Returns nothing for a blob whose file is lost, so that its chunk counts as missing. */
async function readValue(value: Blob | Uint8Array): Promise<Uint8Array[]> {
  try {
    return [value instanceof Blob ? new Uint8Array(await value.arrayBuffer()) : value];
  } catch (error) {
    if (error instanceof Error && error.name === "NotFoundError") {
      return [];
    }
    throw error;
  }
}
