/** The entry point `@nomadtree/sdk/browser`: a storage in IndexedDB. */
import type { Sqlite3Static } from "@sqlite.org/sqlite-wasm";
import { NomadtreeError } from "./model/errors.js";
import { isContentKey } from "./store/attachment-records.js";
import { isChromium } from "./store/browser/engine.js";
import { IndexedDbCache } from "./store/browser/indexed-db-cache.js";
import { readBlob } from "./store/browser/page-segment.js";
import { PagedReplicaFiles } from "./store/browser/paged-replica-files.js";
import { RecordDatabase } from "./store/browser/record-database.js";
import { RecordErasure } from "./store/browser/record-erasure.js";
import { isOutOfSpace, RESERVE_NAME, SpaceReserve } from "./store/space-reserve.js";
import type { ReplicaFiles } from "./store/sqlite/replica-files.js";
import { callStorage, isUnreadable } from "./store/storage-errors.js";
import {
  STATE_LOCK,
  type Batch,
  type Cache,
  type Precondition,
  type Storage,
  type StoredRecord,
  type WriteOptions,
} from "./store/storage.js";
import { runWithTabLock } from "./sync/tab-lock.js";

/** A smaller aborted write leaves far less in Chromium's log than one block of the reserve. */
const MIN_COMPACTED_RECORD_COUNT = 16;
const COMPACTION_TIMEOUT_MILLIS = 2000;
const COMPACTION_POLL_MILLIS = 100;

export interface IndexedDbOptions {
  /**
   * The result of `sqlite3InitModule()` from `@sqlite.org/sqlite-wasm`. With it, the replica is read
   * from disk. Without it, each tab loads the whole replica into memory.
   */
  readonly sqlite?: { readonly capi: object; readonly oo1: object; readonly wasm: object };
}

/**
 * An IndexedDB database that all tabs and workers of an origin can share. Web Locks order their
 * writes, and the browser releases the locks of a tab that closes. Each write is one transaction
 * with strict durability.
 */
export class IndexedDbStorage implements Storage {
  readonly keepsDeletedValues = true;
  readonly #name: string;
  readonly #channel: BroadcastChannel;
  readonly #reserve: SpaceReserve;
  readonly #records: RecordDatabase;
  readonly #erasure: RecordErasure;

  private constructor(
    name: string,
    private readonly sqlite: Sqlite3Static | undefined,
  ) {
    this.#name = `nomadtree/${name}`;
    this.#channel = new BroadcastChannel(this.#name);
    this.#records = new RecordDatabase(this.#name);
    this.#reserve = new SpaceReserve(this.#createCache(RESERVE_NAME), 1);
    this.#erasure = new RecordErasure(this.#records, (write) => this.#reserve.runWrite(write));
  }

  /** Opens or creates the storage called `name`. */
  static async open(name: string, options: IndexedDbOptions = {}): Promise<IndexedDbStorage> {
    if (!("locks" in navigator)) {
      throw new NomadtreeError(
        "STORE_FAILED",
        `store "${name}" needs the Web Locks API, which only pages on https or localhost have`,
      );
    }
    if (options.sqlite) {
      checkBlobReads(name);
    }
    const storage = new IndexedDbStorage(name, options.sqlite as Sqlite3Static | undefined);
    let hasPendingErasure;
    try {
      hasPendingErasure = await callStorage("open", async () => {
        await storage.#reserve.runWrite(() => storage.#records.connect());
        return storage.hasPendingErasure();
      });
    } catch (error) {
      await storage.close();
      throw error;
    }
    if (hasPendingErasure) {
      // The next open repeats it after a failure.
      await storage.runLocked(STATE_LOCK, () => storage.eraseDeleted()).catch(() => undefined);
    }
    await storage.#reserve.tryRefill();
    return storage;
  }

  get hasLostLastWrite(): boolean {
    return this.#records.hasLostRecords;
  }

  set hasLostLastWrite(value: boolean) {
    this.#records.hasLostRecords = value;
  }

  /** Chromium can keep the plain records of an earlier SDK, and Firefox its plain downloads. */
  get hasUnerasableCopy(): boolean {
    return this.#records.hasBeenPlain;
  }

  async read(key: string): Promise<Uint8Array | undefined> {
    return (await this.readRange(key, `${key}\0`))[0];
  }

  /**
   * An unreadable record counts as absent from then on, and `readReplacedRecords` reads it again.
   * The content of an attachment stays in place, because no write replaces that.
   */
  async readRange(firstKey: string, endKey: string, maxCount?: number): Promise<Uint8Array[]> {
    try {
      return await this.#records.readRange(firstKey, endKey, maxCount);
    } catch (error) {
      if (!isUnreadable(error) || isContentKey(firstKey)) {
        throw error;
      }
      await this.#reserve.runWrite(() => this.#records.retainUnreadable(firstKey, endKey));
      return this.#records.readRange(firstKey, endKey, maxCount);
    }
  }

  write(batch: Batch, precondition: Precondition, options?: WriteOptions): Promise<void> {
    const writeRecords = () => this.#writeRecords(batch, precondition);
    return this.#reserve.runWrite(
      batch.size < MIN_COMPACTED_RECORD_COUNT
        ? writeRecords
        : () => this.#runCompacting(writeRecords),
      options,
    );
  }

  getCache(name: string): Cache {
    const cache = this.#createDownloadCache(name);
    return {
      ...this.#reserve.limitWrites(cache),
      write: (values) => this.#runDownload(() => cache.write(values)),
    };
  }

  getReplicaFiles(name: string): ReplicaFiles | undefined {
    const cache = this.#createDownloadCache(name);
    return (
      this.sqlite &&
      new PagedReplicaFiles(this.sqlite, {
        ...this.getCache(name),
        listKeys: () => cache.listKeys(),
        readBlobs: (firstKey, endKey) => cache.readBlobs(firstKey, endKey),
        writeBlobs: (values) => this.#runDownload(() => cache.writeBlobs(values)),
      })
    );
  }

  readReplacedRecords(): Promise<StoredRecord[]> {
    return this.#erasure.readRetained();
  }

  readReplacedChunks(keys: readonly string[]): Promise<Uint8Array[] | undefined> {
    return this.#erasure.readRetainedChunks(keys);
  }

  deleteReplacedChunks(keys: readonly string[]): Promise<void> {
    return this.#erasure.deleteRetainedChunks(keys);
  }

  /** The records had the key of the replica's pages. */
  async eraseDeleted(isForced = false): Promise<void> {
    await this.#erasure.tryReplaceKey(isForced);
  }

  async tryPurgeFiles(keyPrefix = ""): Promise<boolean> {
    const hasDeletedAll = await this.#erasure.tryDeleteRetained(keyPrefix);
    return (await this.#erasure.tryReplaceKey()) && hasDeletedAll;
  }

  async hasPendingErasure(): Promise<boolean> {
    return (await this.#records.findHeader())?.isErasurePending ?? false;
  }

  #runDownload(write: () => Promise<void>): Promise<void> {
    return this.#runCompacting(() => this.#reserve.runDownload(write));
  }

  #createDownloadCache(name: string): IndexedDbCache {
    // Safari's private windows cannot store blobs.
    return this.#createCache(name, isChromium());
  }

  #createCache(name: string, storesBlobs = false): IndexedDbCache {
    return new IndexedDbCache(`nomadtree-${name}/${this.#name}`, storesBlobs);
  }

  async #writeRecords(batch: Batch, precondition: Precondition): Promise<void> {
    await this.#records.write(batch, precondition);
    this.#channel.postMessage(null);
  }

  /** Repeats `write` once if it exceeds the quota. A compaction also frees the log of earlier writes. */
  async #runCompacting(write: () => Promise<void>, isRepeated = false): Promise<void> {
    try {
      await write();
    } catch (error) {
      if (isOutOfSpace(error)) {
        await this.#compactFiles().catch(() => undefined);
        if (!isRepeated) {
          return this.#runCompacting(write, true);
        }
      }
      throw error;
    }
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
    await this.#records.close();
  }
}

/** Otherwise each replica would count as unreadable, and be downloaded again at every sync. */
function checkBlobReads(name: string): void {
  try {
    readBlob(new Blob(["probe"]));
  } catch (cause) {
    throw new NomadtreeError(
      "STORE_FAILED",
      `the option sqlite of store "${name}" needs XMLHttpRequest, which a service worker lacks, ` +
        "and blob: in the connect-src of a Content-Security-Policy",
      { cause },
    );
  }
}
