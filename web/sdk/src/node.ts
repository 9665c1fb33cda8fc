/** The entry point `@nomadtree/sdk/node`: a storage on disk. */
import { join } from "node:path";
import { ClassicLevel } from "classic-level";
import { describeError, NomadtreeError } from "./model/errors.js";
import { DirectoryCache } from "./store/directory-cache.js";
import { LocalLocks } from "./store/local-locks.js";
import { RESERVE_NAME, SpaceReserve } from "./store/space-reserve.js";
import type { Batch, Cache, Storage } from "./store/storage.js";

/** Opening a database copies up to this much of its log, which the reserve must allow. */
const WRITE_BUFFER_BYTES = 256 << 10;

/**
 * A LevelDB database in a directory, with each cache in a subdirectory. Each write is one batch with
 * one sync of the log. Only one instance, in one process, can have a directory open.
 */
export class DirectoryStorage extends LocalLocks implements Storage {
  readonly #database: ClassicLevel<string, Uint8Array>;
  readonly #reserve: SpaceReserve;
  /** LevelDB fails every write after a failed one, until it is opened again. */
  #needsReopening = false;

  private constructor(private readonly directory: string) {
    super();
    this.#database = new ClassicLevel(directory, {
      valueEncoding: "view",
      writeBufferSize: WRITE_BUFFER_BYTES,
    });
    this.#reserve = new SpaceReserve(new DirectoryCache(join(directory, RESERVE_NAME)));
  }

  /** Opens the storage in `directory`, and creates both if necessary. */
  static async open(directory: string): Promise<DirectoryStorage> {
    const storage = new DirectoryStorage(directory);
    try {
      await storage.#reserve.runWrite(() => storage.#database.open());
    } catch (error) {
      const cause = (error as Error).cause as NodeJS.ErrnoException | undefined;
      const reason =
        cause?.code === "LEVEL_LOCKED" ? "another device has it open" : describeError(cause);
      throw new NomadtreeError("STORE_FAILED", `cannot open store ${directory}: ${reason}`, {
        cause,
      });
    }
    await storage.#reserve.tryRefill();
    return storage;
  }

  read(key: string): Promise<Uint8Array | undefined> {
    return this.#callDatabase(() => this.#database.get(key));
  }

  readRange(firstKey: string, endKey: string, maxCount?: number): Promise<Uint8Array[]> {
    const range = { gte: firstKey, lt: endKey, limit: maxCount };
    return this.#callDatabase(() => this.#database.values(range).all());
  }

  write(batch: Batch): Promise<void> {
    const operations = [...batch].map(([key, value]) =>
      value === undefined ? { type: "del" as const, key } : { type: "put" as const, key, value },
    );
    return this.#callDatabase(() => this.#database.batch(operations, { sync: true }));
  }

  getCache(name: string): Cache {
    return this.#reserve.limitWrites(new DirectoryCache(join(this.directory, name)));
  }

  eraseDeleted(): Promise<void> {
    return this.#callDatabase(() => this.#database.compactRange("", "~"));
  }

  close(): Promise<void> {
    this.#needsReopening = false;
    return this.#database.close();
  }

  #callDatabase<T>(action: () => Promise<T>): Promise<T> {
    return this.#reserve.runWrite(async () => {
      if (this.#needsReopening) {
        await this.#database.close();
        await this.#database.open();
        this.#needsReopening = false;
      }
      return action().catch((error: unknown) => {
        this.#needsReopening = this.#database.status === "open";
        throw error;
      });
    });
  }
}
