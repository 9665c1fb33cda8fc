/** The entry point `@nomadtree/sdk/node`: a storage on disk. */
import { mkdir } from "node:fs/promises";
import { join, resolve } from "node:path";
import { ClassicLevel } from "classic-level";
import { describeError, NomadtreeError } from "./model/errors.js";
import { DirectoryCache } from "./store/directory-cache.js";
import {
  areEqualBatches,
  discardFailedWrite,
  openDatabase,
  readValue,
  writeBatch,
  type Database,
} from "./store/level-recovery.js";
import { repairDatabase } from "./store/level-repair.js";
import { deleteUnfinishedTables } from "./store/level-tables.js";
import { LocalLocks } from "./store/local-locks.js";
import { ProcessLock } from "./store/process-lock.js";
import {
  eraseReplacedChunks,
  isErasurePending,
  resumeErasure,
} from "./store/replaced-file-erasure.js";
import { readReplacedRecords, tryDeleteExtracts } from "./store/replaced-files.js";
import { isOutOfSpace, RESERVE_NAME, SpaceReserve } from "./store/space-reserve.js";
import { NativeReplicaFiles } from "./store/sqlite/native-replica-files.js";
import type { ReplicaFiles } from "./store/sqlite/replica-files.js";
import { WriteInDoubtError } from "./store/storage-errors.js";
import type {
  Batch,
  Cache,
  Precondition,
  Storage,
  StoredRecord,
  WriteOptions,
} from "./store/storage.js";

/** Opening a database copies up to this much of its log, which the reserve must allow. */
const WRITE_BUFFER_BYTES = 64 << 10;
/** A compaction needs free space for one table and four logs. Both sizes are LevelDB's minimum. */
const MAX_TABLE_BYTES = 1 << 20;
const ALREADY_OPEN = "another device has it open";

/**
 * A LevelDB database in a directory, with each cache in a subdirectory. Each write is one batch with
 * one sync of the log. Only one instance, in one process, can have a directory open.
 */
export class DirectoryStorage extends LocalLocks implements Storage {
  readonly #database: Database;
  readonly #reserve: SpaceReserve;
  readonly #copies: DirectoryCache;
  /** LevelDB fails every write after a failed one, until it is opened again. */
  #needsReopening = false;
  /** Concurrent calls share it, because no write may precede the recovery of the log. */
  #reopening: Promise<void> | undefined;
  /** A failed write that can still be in the log. Its removal must precede a reopening. */
  #failedBatch: Batch | undefined;
  #discarding: Promise<void> | undefined;
  #lastBatch: Batch = new Map();

  private constructor(
    private readonly directory: string,
    private readonly lock: ProcessLock,
    public hasLostLastWrite: boolean,
  ) {
    super();
    this.#database = new ClassicLevel(directory, {
      valueEncoding: "view",
      writeBufferSize: WRITE_BUFFER_BYTES,
      maxFileSize: MAX_TABLE_BYTES,
      // Damage to a compressed block would also lose the intact records in it.
      compression: false,
      blockSize: 1 << 10,
    });
    this.#reserve = new SpaceReserve(new DirectoryCache(join(directory, RESERVE_NAME)));
    this.#copies = new DirectoryCache(join(directory, "copies"));
  }

  /** Opens the storage in `directory`, and creates both if necessary, for the owner alone. */
  static async open(directory: string): Promise<DirectoryStorage> {
    const path = resolve(directory);
    let lock: ProcessLock | undefined;
    let storage: DirectoryStorage | undefined;
    try {
      await mkdir(path, { recursive: true, mode: 0o700 });
      lock = ProcessLock.tryAcquire(path);
      if (!lock) {
        throw new Error(ALREADY_OPEN);
      }
      storage = new DirectoryStorage(path, lock, await repairDatabase(path));
      await storage.#openDatabase();
      lock.deleteStaleFiles();
      // The next open repeats it after a failure.
      await resumeErasure(path).catch(() => undefined);
      await storage.#reserve.tryRefill();
      return storage;
    } catch (error) {
      await storage?.close();
      lock?.release();
      const cause = ((error as Error).cause ?? error) as NodeJS.ErrnoException;
      const reason = cause.code === "LEVEL_LOCKED" ? ALREADY_OPEN : describeError(cause);
      throw new NomadtreeError("STORE_FAILED", `cannot open store ${directory}: ${reason}`, {
        cause,
      });
    }
  }

  read(key: string): Promise<Uint8Array | undefined> {
    return this.#callDatabase(() => readValue(this.#database, key));
  }

  readRange(firstKey: string, endKey: string, maxCount?: number): Promise<Uint8Array[]> {
    const range = { gte: firstKey, lt: endKey, limit: maxCount };
    return this.#callDatabase(() => this.#database.values(range).all());
  }

  write(batch: Batch, _precondition?: Precondition, options?: WriteOptions): Promise<void> {
    return this.#callDatabase(() => this.#writeBatch(batch), options).catch((error: unknown) => {
      throw this.#failedBatch === batch ? new WriteInDoubtError(error) : error;
    });
  }

  getCache(name: string): Cache {
    return this.#reserve.limitWrites(new DirectoryCache(join(this.directory, name)));
  }

  getReplicaFiles(name: string): ReplicaFiles {
    return new NativeReplicaFiles(new DirectoryCache(join(this.directory, name)), this.#reserve);
  }

  writeCopy(key: string, value: Uint8Array): Promise<void> {
    return this.#copies.write(new Map([[encodeURIComponent(key), value]]));
  }

  async readCopy(key: string): Promise<Uint8Array | undefined> {
    const name = encodeURIComponent(key);
    return (await this.#copies.readRange(name, `${name}\0`))[0];
  }

  async listCopyKeys(): Promise<string[]> {
    return (await this.#copies.listKeys()).map(decodeURIComponent);
  }

  readReplacedRecords(): Promise<StoredRecord[]> {
    return readReplacedRecords(this.directory);
  }

  async eraseDeleted(isForced = false): Promise<void> {
    await this.#callDatabase(async () => {
      await this.#database.compactRange("", "~");
      // LevelDB rewrites a table of its last level only if a table above overlaps it.
      await this.#writeBatch(new Map(["!", "~"].map((key) => [key, undefined])));
      await this.#database.compactRange("", "~");
    });
    await this.#reserve.runWrite(() => eraseReplacedChunks(this.directory, isForced));
  }

  async tryPurgeFiles(keyPrefix: string): Promise<boolean> {
    await this.eraseDeleted();
    return !(await this.hasPendingErasure()) && tryDeleteExtracts(this.directory, keyPrefix);
  }

  hasPendingErasure(): Promise<boolean> {
    return isErasurePending(this.directory);
  }

  async close(): Promise<void> {
    await this.#reopening?.catch(() => undefined);
    this.#needsReopening = false;
    await this.#discardFailedBatch().catch(() => undefined);
    // A repeated call must not truncate the log of the directory's next owner.
    this.#failedBatch = undefined;
    await this.#database.close();
    this.lock.release();
  }

  async #writeBatch(batch: Batch): Promise<void> {
    try {
      await writeBatch(this.#database, batch);
      this.#lastBatch = batch;
    } catch (error) {
      // The log's last record can be an equal write that has succeeded.
      if (this.#database.status === "open" && !areEqualBatches(batch, this.#lastBatch)) {
        this.#needsReopening = true;
        this.#failedBatch ??= batch;
        await this.#discardFailedBatch().catch(() => undefined);
      }
      throw error;
    }
  }

  async #discardFailedBatch(): Promise<void> {
    if (this.#failedBatch) {
      try {
        await (this.#discarding ??= discardFailedWrite(this.#database, this.#failedBatch));
        this.#failedBatch = undefined;
      } finally {
        this.#discarding = undefined;
      }
    }
  }

  #openDatabase(): Promise<void> {
    return this.#reserve.runOpen(async () => {
      // Otherwise a new instance opens by itself, before its logs are linked.
      await this.#database.close();
      try {
        await openDatabase(this.#database);
      } catch (error) {
        if (!isOutOfSpace(error)) {
          throw error;
        }
        await deleteUnfinishedTables(this.directory);
        await openDatabase(this.#database);
      }
    });
  }

  async #reopenDatabase(): Promise<void> {
    try {
      await this.#discardFailedBatch();
      await this.#openDatabase();
      this.#needsReopening = false;
    } finally {
      this.#reopening = undefined;
    }
  }

  #callDatabase<T>(action: () => Promise<T>, options?: WriteOptions): Promise<T> {
    const runAction = async () => {
      if (this.#needsReopening) {
        await (this.#reopening ??= this.#reopenDatabase());
      }
      return action().catch((error: unknown) => {
        this.#needsReopening ||= this.#database.status === "open";
        throw error;
      });
    };
    return this.#reserve.runWrite(runAction, options);
  }
}
