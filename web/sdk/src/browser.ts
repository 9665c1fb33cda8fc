/** The entry point `@nomadtree/sdk/browser`: a storage in IndexedDB. */
import { dequal } from "dequal";
import { openDB, type DBSchema, type IDBPDatabase, type IDBPObjectStore } from "idb";
import { NomadtreeError } from "./model/errors.js";
import { IndexedDbCache } from "./store/indexed-db-cache.js";
import { isOutOfSpace, RESERVE_NAME, SpaceReserve } from "./store/space-reserve.js";
import type { Batch, Cache, Precondition, Storage, WriteOptions } from "./store/storage.js";
import { runWithTabLock } from "./sync/tab-lock.js";

const RECORDS = "records";
/** A smaller aborted write leaves far less in Chromium's log than one block of the reserve. */
const MIN_COMPACTED_RECORD_COUNT = 16;
const COMPACTION_TIMEOUT_MILLIS = 2000;
const COMPACTION_POLL_MILLIS = 100;

interface Schema extends DBSchema {
  [RECORDS]: { key: string; value: Uint8Array };
}
type Database = IDBPDatabase<Schema>;
type ReadStore = IDBPObjectStore<Schema, [typeof RECORDS], typeof RECORDS>;

/**
 * An IndexedDB database that all tabs and workers of an origin can share. Web Locks order their
 * writes, and the browser releases the locks of a tab that closes. Each write is one transaction
 * with strict durability, because the default lets a power loss undo a completed transaction.
 */
export class IndexedDbStorage implements Storage {
  readonly #name: string;
  readonly #channel: BroadcastChannel;
  readonly #reserve: SpaceReserve;
  #database: Promise<Database> | undefined;

  private constructor(name: string) {
    this.#name = `nomadtree/${name}`;
    this.#channel = new BroadcastChannel(this.#name);
    this.#reserve = new SpaceReserve(this.#createCache(RESERVE_NAME));
  }

  /** Opens or creates the storage called `name`. */
  static async open(name: string): Promise<IndexedDbStorage> {
    if (!("locks" in navigator)) {
      throw new NomadtreeError(
        "STORE_FAILED",
        `store "${name}" needs the Web Locks API, which only pages on https or localhost have`,
      );
    }
    const storage = new IndexedDbStorage(name);
    await storage.#getDatabase();
    await storage.#reserve.tryRefill();
    return storage;
  }

  read(key: string): Promise<Uint8Array | undefined> {
    return this.#readRecords((store) => store.get(key));
  }

  readRange(firstKey: string, endKey: string, maxCount?: number): Promise<Uint8Array[]> {
    const range = IDBKeyRange.bound(firstKey, endKey, false, true);
    return this.#readRecords((store) => store.getAll(range, maxCount));
  }

  write(batch: Batch, precondition: Precondition, options?: WriteOptions): Promise<void> {
    const writeRecords = (isRepeated = false): Promise<void> =>
      this.#writeRecords(batch, precondition).catch(async (error: unknown) => {
        if (isOutOfSpace(error) && batch.size >= MIN_COMPACTED_RECORD_COUNT) {
          await this.#compactFiles().catch(() => undefined);
          // The compaction has also freed the log of earlier writes, which can be enough.
          if (!isRepeated) {
            return writeRecords(true);
          }
        }
        throw error;
      });
    return this.#reserve.runWrite(writeRecords, options);
  }

  getCache(name: string): Cache {
    // Only Chromium has this property. Safari's private windows cannot store blobs.
    return this.#reserve.limitWrites(this.#createCache(name, "userAgentData" in navigator));
  }

  #createCache(name: string, storesBlobs = false): IndexedDbCache {
    return new IndexedDbCache(`nomadtree-${name}/${this.#name}`, storesBlobs);
  }

  async #writeRecords(batch: Batch, precondition: Precondition): Promise<void> {
    const database = await this.#getDatabase();
    const transaction = database.transaction(RECORDS, "readwrite", { durability: "strict" });
    // A transaction commits by itself once it has no request, so this awaits only its requests.
    const applyBatch = async () => {
      if (!dequal(await transaction.store.get(precondition.key), precondition.value)) {
        throw new Error(`record "${precondition.key}" was changed without the lock, or cleared`);
      }
      const requests = [];
      try {
        for (const [key, value] of batch) {
          // Structured cloning copies the whole buffer behind a view, and slice() trims it.
          requests.push(
            value ? transaction.store.put(value.slice(), key) : transaction.store.delete(key),
          );
        }
        transaction.commit();
      } catch (error) {
        // An exception from put() does not abort, and the earlier requests would commit.
        transaction.abort();
        throw error;
      } finally {
        // After an exceeded quota, Chromium can leave a request without a result for ever.
        void Promise.allSettled(requests);
      }
    };
    // Only completion shows success: an exceeded quota can abort after all requests succeeded.
    await Promise.all([applyBatch(), transaction.done]);
    this.#channel.postMessage(null);
  }

  /**
   * Chromium logs a transaction before it checks the quota, and counts about 700 bytes for each
   * aborted record until its next compaction. Repeated writes would thus take more space than the
   * reserve releases. Deleting any database of the origin starts a background compaction.
   */
  async #compactFiles(): Promise<void> {
    const measureUsage = async () => {
      // The estimate is cached until a read-write transaction commits.
      await this.#createCache(RESERVE_NAME).listKeys();
      return (await navigator.storage.estimate()).usage ?? 0;
    };
    const scratchDatabase = this.#createCache("compaction");
    // The first access creates it.
    await scratchDatabase.listKeys();
    const formerUsage = await measureUsage();
    await scratchDatabase.erase();
    const deadline = performance.now() + COMPACTION_TIMEOUT_MILLIS;
    for (let lastUsage = formerUsage; performance.now() < deadline;) {
      await new Promise((resolve) => setTimeout(resolve, COMPACTION_POLL_MILLIS));
      const usage = await measureUsage();
      if (usage < formerUsage && usage === lastUsage) {
        return;
      }
      lastUsage = usage;
    }
  }

  runLocked<T>(name: string, action: () => Promise<T>, signal?: AbortSignal): Promise<T> {
    return navigator.locks.request(`${this.#name}/${name}`, { signal }, action);
  }

  runPreemptible<T>(
    name: string,
    action: (lostSignal: AbortSignal) => Promise<T>,
    signal: AbortSignal,
  ): Promise<T> {
    return runWithTabLock(`${this.#name}/${name}`, action, signal);
  }

  setWriteListener(listener: () => void): void {
    this.#channel.onmessage = listener;
  }

  async close(): Promise<void> {
    this.#channel.close();
    (await this.#database)?.close();
  }

  /** Commits at once. The open transaction of a suspended tab blocks all writes for 60 s. */
  async #readRecords<T>(sendRequest: (store: ReadStore) => Promise<T>): Promise<T> {
    const transaction = (await this.#getDatabase()).transaction(RECORDS);
    const request = sendRequest(transaction.store);
    transaction.commit();
    return (await Promise.all([request, transaction.done]))[0];
  }

  /** Reconnects after the browser closed the connection, as it does when it clears site data. */
  #getDatabase(): Promise<Database> {
    const forgetConnection = () => {
      this.#database = undefined;
    };
    this.#database ??= openDB(this.#name, 1, {
      upgrade: (database) => database.createObjectStore(RECORDS),
      blocking: (_currentVersion, _blockedVersion, event) => {
        (event.target as IDBDatabase).close();
        forgetConnection();
      },
      terminated: forgetConnection,
    }).catch((error: unknown) => {
      forgetConnection();
      throw error;
    }) as Promise<Database>;
    return this.#database;
  }
}
