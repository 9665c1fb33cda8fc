import { SqliteError } from "./sqlite/sql-database.js";
import type { Cache, WriteOptions } from "./storage.js";

/** The name of the cache that holds a storage's reserve. */
export const RESERVE_NAME = "reserve";

/** Another program can take the space that is released, so it is released in blocks. */
const BLOCK_BYTES = 128 << 10;
const BLOCK_COUNT = 54;
/** The blocks that a download leaves. */
const OUTBOX_BLOCK_COUNT = 42;
/** The fewest blocks that saves leave for their verdicts, and for opening the store. */
const MIN_UPLOAD_BLOCK_COUNT = 16;
/**
 * The blocks that must stay free beside the stored verdicts. Chromium admits a write only if about
 * 400 bytes for each of its records are free, which is twice what a small record takes.
 */
const WRITE_BLOCK_COUNT = 8;
/** The space of the two records of one verdict. */
const VERDICT_BYTES = 400;
/** The blocks that only opening the store can use. */
const OPEN_BLOCK_COUNT = 2;
const MAX_RANDOM_BYTES = 1 << 16;
const BLOCK_KEYS = Array.from({ length: BLOCK_COUNT }, (_, index) =>
  index.toString(16).padStart(2, "0"),
);

/** A cache that can also list its keys. */
export interface ListableCache extends Cache {
  listKeys(): Promise<string[]>;
}

/** Returns whether `error`, or one of its causes, reports a full disk or an exceeded quota. */
export function isOutOfSpace(error: unknown): boolean {
  return (
    error instanceof Error &&
    (error.name === "QuotaExceededError" ||
      (error instanceof SqliteError && error.isOutOfSpace) ||
      // Not every platform gives the system's error a code.
      /no space left|quota exceeded|not enough space/i.test(error.message) ||
      isOutOfSpace(error.cause))
  );
}

/**
 * Holds 6.75 MiB of a storage's space for the outbox, or 5.25 MiB if a download needs the rest. A write
 * of the outbox that finds no space releases a part of it.
 */
export class SpaceReserve {
  /** @param keyBlockCount the blocks that a download may use, because the outbox's key takes as much */
  constructor(
    private readonly blocks: ListableCache,
    private readonly keyBlockCount = 0,
  ) {}

  /** Reserves as much as the space allows. The next download reports a lack of it. */
  async tryRefill(): Promise<void> {
    await this.#refill().catch(() => undefined);
  }

  /** Returns `cache` with writes that fail unless they leave the blocks of the outbox. */
  limitWrites(cache: Cache): Cache {
    return {
      readRange: (firstKey, endKey) => cache.readRange(firstKey, endKey),
      write: (values) => this.runDownload(() => cache.write(values)),
      deleteRange: (firstKey, endKey) => cache.deleteRange(firstKey, endKey),
      erase: () => cache.erase().then(() => this.tryRefill()),
    };
  }

  /** As `runWrite`, for a write that fails unless it leaves the blocks of the outbox. */
  async runDownload<T>(write: () => Promise<T>): Promise<T> {
    const keptBlockCount = OUTBOX_BLOCK_COUNT - this.keyBlockCount;
    await this.#refill(keptBlockCount);
    return this.#runReleasing(write, keptBlockCount);
  }

  /**
   * Runs `write`, and repeats it with more released space while it lacks space. One that has
   * attachments gets none, and fails unless the outbox has all its blocks.
   */
  async runWrite<T>(write: () => Promise<T>, options?: WriteOptions): Promise<T> {
    if (options?.hasAttachments) {
      await this.#refill(OUTBOX_BLOCK_COUNT - this.keyBlockCount);
      await this.tryRefill();
      return write();
    }
    const verdictBlockCount = Math.ceil(
      ((options?.pendingCount ?? 0) * VERDICT_BYTES) / BLOCK_BYTES,
    );
    const uploadBlockCount = Math.max(
      MIN_UPLOAD_BLOCK_COUNT,
      WRITE_BLOCK_COUNT + verdictBlockCount,
    );
    return this.#runReleasing(write, options?.isSave ? uploadBlockCount : OPEN_BLOCK_COUNT);
  }

  /** As `runWrite`, for opening the store, which frees as much space as it needs. */
  async runOpen<T>(open: () => Promise<T>): Promise<T> {
    const result = await this.#runReleasing(open, 0);
    await this.#refill(OPEN_BLOCK_COUNT).catch(() => undefined);
    return result;
  }

  async #runReleasing<T>(write: () => Promise<T>, keptBlockCount: number): Promise<T> {
    for (let blockCount = 1; ; blockCount *= 2) {
      try {
        return await write();
      } catch (error) {
        if (!isOutOfSpace(error)) {
          throw error;
        }
        const keys = await this.blocks.listKeys();
        const releasable = keys.slice(0, Math.max(0, keys.length - keptBlockCount));
        const lastKey = releasable.slice(0, blockCount).at(-1);
        if (lastKey === undefined) {
          await this.tryRefill();
          throw error;
        }
        await this.blocks.deleteRange("", `${lastKey}~`);
      }
    }
  }

  async #refill(blockCount = BLOCK_COUNT): Promise<void> {
    const presentKeys = await this.blocks.listKeys();
    const missingKeys = BLOCK_KEYS.filter((key) => !presentKeys.includes(key));
    for (const key of missingKeys.slice(0, Math.max(0, blockCount - presentKeys.length))) {
      // Zeros would take no space once they are compressed.
      const block = new Uint8Array(BLOCK_BYTES);
      for (let offset = 0; offset < BLOCK_BYTES; offset += MAX_RANDOM_BYTES) {
        crypto.getRandomValues(block.subarray(offset, offset + MAX_RANDOM_BYTES));
      }
      await this.blocks.write(new Map([[key, block]]));
    }
  }
}
