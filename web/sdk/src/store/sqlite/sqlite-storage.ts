import { describeError, NomadtreeError } from "../../model/errors.js";
import { isContentKey, selectUsedContentKeys } from "../attachment-records.js";
import { formatCacheName } from "../chunk-cache.js";
import { LocalLocks } from "../local-locks.js";
import { isOutOfSpace, RESERVE_NAME, SpaceReserve } from "../space-reserve.js";
import type {
  Batch,
  Cache,
  Precondition,
  Storage,
  StoredRecord,
  WriteOptions,
} from "../storage.js";
import { COPY_NAME, endOutage } from "./bad-sectors.js";
import type { EarlierFormat } from "./earlier-format.js";
import { NativeReplicaFiles } from "./native-replica-files.js";
import { RECORD_FILE_NAME, RecordFile } from "./record-file.js";
import { ReplacedFiles } from "./replaced-files.js";
import type { ReplicaFiles } from "./replica-files.js";
import { ResultCode, SqliteError, type SqlDatabase } from "./sql-database.js";
import { deleteFile, findFile, type StoreDirectory } from "./store-directory.js";

/** An empty database. LevelDB locks the same file, so the lock also excludes an earlier SDK. */
const LOCK_NAME = "LOCK";
/** An empty directory that tells a lost database from a new one. LevelDB cannot replace it. */
export const MARKER_NAME = "CURRENT";
const FILE_LOCK = "file";
/** A block of the reserve, less the pages of a save and its journal. */
const ALLOCATED_BYTES = 96 << 10;

/**
 * A directory with the records in `device.sqlite`, and each cache and replica in a subdirectory.
 * Only one instance, in one process, can have it open.
 */
export class SqliteStorage extends LocalLocks implements Storage {
  readonly #records: RecordFile;
  readonly #reserve: SpaceReserve;
  readonly #copies: StoreDirectory;
  readonly #replacedFiles: ReplacedFiles;
  #lock: SqlDatabase | undefined;

  protected constructor(
    private readonly directory: StoreDirectory,
    private readonly earlierFormat?: EarlierFormat,
  ) {
    super();
    this.#records = new RecordFile(directory);
    this.#reserve = new SpaceReserve(directory.getSubdirectory(RESERVE_NAME));
    this.#copies = directory.getSubdirectory("copies");
    this.#replacedFiles = new ReplacedFiles(directory, earlierFormat, {
      selectMissingKeys: (keys) =>
        this.#runOnFile(({ table }) =>
          selectUsedContentKeys(keys, (key) => table.findRecord(key)).filter(
            (key) => !table.hasRecord(key),
          ),
        ),
      writeChunk: ({ key, value }) =>
        this.write(new Map([[key, value]]), undefined, { isSave: true, hasAttachments: true }),
    });
  }

  /** @param name of the storage, for an error message */
  protected async start(name: string, createDirectory: () => Promise<unknown>): Promise<this> {
    try {
      await createDirectory();
      this.#lock = this.directory.openDatabase(LOCK_NAME);
      this.#lock.execute("PRAGMA journal_mode = MEMORY; BEGIN EXCLUSIVE");
      await this.#reserve
        .runOpen(() => this.#openRecords())
        .catch(async (error: unknown) => {
          if (!isOutOfSpace(error)) {
            throw error;
          }
          // A migration or a repair copies the outbox, which matters more than downloaded data.
          await this.#eraseReplicas();
          await this.#reserve.runOpen(() => this.#openRecords());
        });
      // The next open repeats it after a failure.
      await this.#cleanUpReplacedFiles().catch(() => undefined);
      await this.#reserve.tryRefill();
      return this;
    } catch (cause) {
      await this.close();
      const isLocked = cause instanceof SqliteError && cause.hasCode(ResultCode.BUSY);
      const reason = isLocked ? "another device has it open" : describeError(cause);
      throw new NomadtreeError("STORE_FAILED", `cannot open store ${name}: ${reason}`, { cause });
    }
  }

  get hasLostLastWrite(): boolean {
    return this.#records.hasLoss;
  }

  set hasLostLastWrite(value: boolean) {
    this.#records.hasLoss = value;
    // After a failure, the next write stores it.
    this.write(new Map()).catch(() => undefined);
  }

  async read(key: string): Promise<Uint8Array | undefined> {
    const value = await this.#runOnFile(({ table }) => table.findRecord(key));
    return value ?? (isContentKey(key) ? this.#replacedFiles.findChunk(key) : undefined);
  }

  readRange(firstKey: string, endKey: string, maxCount?: number): Promise<Uint8Array[]> {
    return this.#runOnFile(({ table }) =>
      table.readRange(firstKey, endKey, maxCount).map(({ value }) => value),
    );
  }

  write(batch: Batch, _precondition?: Precondition, options?: WriteOptions): Promise<void> {
    return this.#runOnFile(async (file) => {
      let attemptCount = 0;
      await this.#reserve.runWrite(() => {
        attemptCount++;
        return Promise.resolve(batch).then((values) => file.write(values));
      }, options);
      if (attemptCount > 1 && options?.isSave) {
        // Another program would take the rest of the block that the reserve has released.
        file.tryAllocate(ALLOCATED_BYTES);
      }
    });
  }

  getCache(name: string): Cache {
    return this.#reserve.limitWrites(this.directory.getSubdirectory(name));
  }

  getReplicaFiles(name: string): ReplicaFiles {
    return new NativeReplicaFiles(this.directory.getSubdirectory(name), this.#reserve);
  }

  writeCopy(key: string, value: Uint8Array): Promise<void> {
    return this.#copies.write(new Map([[encodeURIComponent(key), value]]));
  }

  readCopy(key: string): Promise<Uint8Array | undefined> {
    return findFile(this.#copies, encodeURIComponent(key));
  }

  async listCopyKeys(): Promise<string[]> {
    return (await this.#copies.listKeys()).map(decodeURIComponent);
  }

  readReplacedRecords(): Promise<StoredRecord[]> {
    return this.#replacedFiles.readRecords();
  }

  async eraseDeleted(isForced = false): Promise<void> {
    await this.#runOnFile((file) =>
      file.rewrite().catch((error: unknown) => {
        if (!isOutOfSpace(error)) {
          throw error;
        }
        return file.clearInPlace();
      }),
    );
    await this.#reserve.runWrite(() => this.#replacedFiles.erase(isForced));
  }

  async tryPurgeFiles(keyPrefix: string): Promise<boolean> {
    await this.eraseDeleted();
    return !(await this.hasPendingErasure()) && this.#replacedFiles.tryDeleteExtracts(keyPrefix);
  }

  hasPendingErasure(): Promise<boolean> {
    return this.#replacedFiles.isErasurePending();
  }

  close(): Promise<void> {
    return this.runLocked(FILE_LOCK, () => {
      const lock = this.#lock;
      this.#lock = undefined;
      try {
        this.#records.close();
      } finally {
        lock?.close();
      }
      return Promise.resolve();
    });
  }

  async #openRecords(): Promise<void> {
    const { directory, earlierFormat } = this;
    const names = await directory.listKeys();
    if (!names.includes(LOCK_NAME)) {
      // A new database would replace the one that the listing has omitted.
      throw new Error("its files cannot be listed");
    }
    if (!names.includes(RECORD_FILE_NAME) && !(await this.#records.tryCompleteRepair(names))) {
      const found = await earlierFormat?.readStore();
      await (found
        ? this.#records.replace(found, async () => earlierFormat?.blockEarlierSdks())
        : this.#records.replace({ records: [], hasLoss: names.includes(MARKER_NAME) }));
    }
    await this.#records.repair();
    await earlierFormat?.deleteStore();
    await Promise.all([endOutage(directory), deleteFile(directory, COPY_NAME)]);
    if (!names.includes(MARKER_NAME)) {
      await directory.getSubdirectory(MARKER_NAME).write(new Map());
    }
  }

  async #cleanUpReplacedFiles(): Promise<void> {
    const files = this.#replacedFiles;
    await ((await files.isErasurePending()) ? files.erase() : files.deleteUnused());
  }

  async #eraseReplicas(): Promise<void> {
    for (const name of await this.directory.listKeys()) {
      if (name.startsWith(formatCacheName(""))) {
        await this.directory.getSubdirectory(name).erase();
      }
    }
  }

  #runOnFile<T>(action: (file: RecordFile) => T | Promise<T>): Promise<T> {
    return this.runLocked(FILE_LOCK, async () => {
      if (!this.#lock) {
        throw new Error("the storage is closed");
      }
      await this.#records.settleRename();
      return action(this.#records);
    });
  }
}
