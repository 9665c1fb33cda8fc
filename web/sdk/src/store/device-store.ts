import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { DeviceStateSchema, type DeviceState } from "../generated/nomadtree/client/store_pb.js";
import {
  ChunkLogSchema,
  StoredChunkSchema,
  StoreStateSchema,
  type ChunkLog,
  type StoredChunk,
} from "../generated/nomadtree/web/store_pb.js";
import { describeError, NomadtreeError } from "../model/errors.js";
import { drawKey, formatKey, parseKey, type TransactionId } from "../model/ids.js";
import { ChunkCache } from "./chunk-cache.js";
import { decodeEntry, encodeEntry, type OutboxEntry } from "./outbox-entry.js";
import { isOutOfSpace } from "./space-reserve.js";
import type { Batch, Storage } from "./storage.js";

export const FORMAT_VERSION = 2;

const MAX_SEQUENCE = 2n ** 64n - 1n;

/** One atomic write. */
export interface StoreWrite {
  readonly state?: Partial<DeviceState>;
  /** Each replaces the entry with the same sequence number. */
  readonly entries?: readonly OutboxEntry[];
  readonly deletedEntries?: readonly OutboxEntry[];
  /** Replaces the chunk log. The chunks outside it are deleted. */
  readonly chunkLog?: ChunkLog;
  /** The last chunks of `chunkLog`. */
  readonly newChunks?: readonly StoredChunk[];
}

/**
 * The layout of a device's records in a storage. Each failure is a `STORE_FAILED`, and a failed
 * write changes nothing here. The caller holds the storage's state lock.
 *
 * | Key              | Value                                                  |
 * |------------------|--------------------------------------------------------|
 * | `state`          | `StoreState`                                           |
 * | `entry/SEQUENCE` | `StoredEntry`                                          |
 * | `sequence/ID`    | The 8-byte sequence number of a transaction with a verdict |
 * | `chunk/INDEX`    | `StoredChunk`, unless it is in the storage's cache     |
 *
 * The keys of a further token subject's store begin with that store's name and a slash.
 */
export class DeviceStore {
  state = create(DeviceStateSchema);
  chunkLog = create(ChunkLogSchema);
  #stateRecord: Uint8Array | undefined;
  #revision = 0n;
  #firstCachedIndex = 0n;
  readonly cache: ChunkCache | undefined;

  /** @param name empty for the first subject's store */
  constructor(
    private readonly storage: Storage,
    readonly name = "",
  ) {
    this.cache = ChunkCache.find(storage, name);
  }

  static async load(storage: Storage, name: string): Promise<DeviceStore> {
    const store = new DeviceStore(storage, name);
    await callStorage("read", async () =>
      store.#setStateRecord(await storage.read(store.#stateKey)),
    );
    return store;
  }

  get #stateKey(): string {
    return this.#getKey("state");
  }

  /** Returns whether both are the same store, and no write separates them. */
  isSameRevision(other: DeviceStore): boolean {
    return this.name === other.name && this.#revision === other.#revision;
  }

  /** Returns up to `maxCount` entries from `firstSequence` on, in sequence order. */
  async readEntries(firstSequence: bigint, maxCount?: number): Promise<OutboxEntry[]> {
    const records = await callStorage("read", () =>
      this.storage.readRange(
        this.#getEntryKey(firstSequence),
        this.#getEntryKey(MAX_SEQUENCE),
        maxCount,
      ),
    );
    return records.map(decodeEntry);
  }

  async findDecidedEntry(id: TransactionId): Promise<OutboxEntry | undefined> {
    const sequence = await callStorage("read", () => this.storage.read(this.#getSequenceKey(id)));
    return sequence && (await this.readEntries(parseKey(bytesToHex(sequence)), 1))[0];
  }

  /** Returns serialized `StoredChunk`s, or undefined if one of them is lost for good. */
  async readChunks(firstIndex: bigint, endIndex: bigint): Promise<Uint8Array[] | undefined> {
    if (firstIndex === endIndex) {
      return [];
    }
    return callStorage("read", async () => {
      try {
        const records = await this.#readChunkRecords(firstIndex, endIndex);
        return BigInt(records.length) === endIndex - firstIndex ? records : undefined;
      } catch (error) {
        if (isUnreadable(error)) {
          return undefined;
        }
        throw error;
      }
    });
  }

  async write(write: StoreWrite): Promise<void> {
    const { entries = [], deletedEntries = [], chunkLog = this.chunkLog, newChunks = [] } = write;
    const batch: Batch = new Map();
    const chunkDeletions: Batch = new Map();
    for (const entry of entries) {
      batch.set(this.#getEntryKey(entry.sequence), encodeEntry(entry));
      if (entry.verdict) {
        batch.set(
          this.#getSequenceKey(entry.transaction.id),
          hexToBytes(formatKey(entry.sequence)),
        );
      }
    }
    for (const entry of deletedEntries) {
      batch.set(this.#getEntryKey(entry.sequence), undefined);
      batch.set(this.#getSequenceKey(entry.transaction.id), undefined);
    }
    for (const [firstIndex, endIndex] of [
      [this.chunkLog.firstIndex, chunkLog.firstIndex],
      [chunkLog.endIndex, this.chunkLog.endIndex],
    ] as const) {
      for (let index = firstIndex; index < this.#limitToRecords(endIndex); index++) {
        chunkDeletions.set(this.#getChunkKey(index), undefined);
      }
    }
    const records = newChunks.map((chunk) => toBinary(StoredChunkSchema, chunk));
    const firstNewIndex = chunkLog.endIndex - BigInt(records.length);
    if (!this.cache) {
      records.forEach((record, offset) =>
        batch.set(this.#getChunkKey(firstNewIndex + BigInt(offset)), record),
      );
    }
    // A write can discard the staged chunks of format 1.
    const firstCachedIndex = getLower(this.#firstCachedIndex, firstNewIndex);

    const device = { ...this.state, ...write.state };
    const revision = drawKey();
    const stateRecord = toBinary(
      StoreStateSchema,
      create(StoreStateSchema, {
        formatVersion: FORMAT_VERSION,
        revision,
        device,
        chunkLog,
        firstCachedIndex,
      }),
    );
    batch.set(this.#stateKey, stateRecord);
    const { firstIndex, endIndex } = this.chunkLog;
    let hasUnusedChunks = true;
    try {
      await callStorage("write", async () => {
        if (records.length > 0) {
          await this.cache?.writeRecords(firstNewIndex, records);
        }
        await this.#writeRecords(batch, chunkDeletions, records.length === 0);
      });
      hasUnusedChunks = chunkLog.firstIndex > firstIndex || chunkLog.endIndex < endIndex;
      this.state = device;
      this.chunkLog = chunkLog;
      this.#firstCachedIndex = firstCachedIndex;
      this.#revision = revision;
      this.#stateRecord = stateRecord;
    } finally {
      if (hasUnusedChunks && write.chunkLog) {
        // It only frees space, and the next call deletes what this one leaves.
        await this.cache
          ?.retainRange(this.chunkLog.firstIndex, this.chunkLog.endIndex)
          .catch(() => undefined);
      }
    }
  }

  /** As `write`, for a `chunkLog` without chunks. No file keeps the bytes of the former ones. */
  async eraseChunks(write: StoreWrite): Promise<void> {
    // This comes first, because it frees space. After a crash, the missing chunks clear the log.
    await callStorage("erase", async () => this.cache?.erase());
    await this.write(write);
    await callStorage("erase", async () => this.storage.eraseDeleted?.());
  }

  /** @param onlyDiscards whether no new chunk replaces those in `chunkDeletions` */
  async #writeRecords(batch: Batch, chunkDeletions: Batch, onlyDiscards: boolean): Promise<void> {
    const precondition = { key: this.#stateKey, value: this.#stateRecord };
    try {
      await this.storage.write(new Map([...chunkDeletions, ...batch]), precondition);
    } catch (error) {
      if (!onlyDiscards || chunkDeletions.size === 0 || !isOutOfSpace(error)) {
        throw error;
      }
      // A browser that is over its quota accepts a transaction only if it has no other request.
      await this.storage.write(chunkDeletions, precondition);
      await this.storage.write(batch, precondition);
    }
  }

  async #readChunkRecords(firstIndex: bigint, endIndex: bigint): Promise<Uint8Array[]> {
    const recordEndIndex = this.#limitToRecords(endIndex);
    if (recordEndIndex <= firstIndex) {
      return (await this.cache?.readRecords(firstIndex, endIndex)) ?? [];
    }
    const records = await this.storage.readRange(
      this.#getChunkKey(firstIndex),
      this.#getChunkKey(recordEndIndex),
    );
    return recordEndIndex === endIndex
      ? records
      : [...records, ...(await this.#readChunkRecords(recordEndIndex, endIndex))];
  }

  /** Returns the end of the chunks below `endIndex` that are not in the cache. */
  #limitToRecords(endIndex: bigint): bigint {
    return this.cache ? getLower(endIndex, this.#firstCachedIndex) : endIndex;
  }

  #getKey(suffix: string): string {
    return this.name === "" ? suffix : `${this.name}/${suffix}`;
  }

  #getEntryKey(sequence: bigint): string {
    return this.#getKey(`entry/${formatKey(sequence)}`);
  }

  #getSequenceKey(id: TransactionId): string {
    return this.#getKey(`sequence/${id}`);
  }

  #getChunkKey(index: bigint): string {
    return this.#getKey(`chunk/${formatKey(index)}`);
  }

  #setStateRecord(record: Uint8Array | undefined): void {
    if (record === undefined) {
      return;
    }
    const { formatVersion, revision, device, chunkLog, firstCachedIndex } = fromBinary(
      StoreStateSchema,
      record,
    );
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new Error(
        `it has format version ${formatVersion}; this SDK reads versions 1 to ${FORMAT_VERSION}`,
      );
    }
    this.state = device ?? this.state;
    this.chunkLog = chunkLog ?? this.chunkLog;
    this.#firstCachedIndex = formatVersion === 1 ? this.chunkLog.endIndex : firstCachedIndex;
    this.#revision = revision;
    this.#stateRecord = record;
  }
}

export function ignoreStoreFailure(error: unknown): void {
  if (!(error instanceof NomadtreeError && error.code === "STORE_FAILED")) {
    throw error;
  }
}

function getLower(left: bigint, right: bigint): bigint {
  return left < right ? left : right;
}

/** A browser keeps a large value in a file of its own, and reports that file's loss by this name. */
function isUnreadable(error: unknown): boolean {
  const { name, code } = error as { name?: unknown; code?: unknown };
  return name === "NotReadableError" || code === "EIO" || code === "LEVEL_CORRUPTION";
}

async function callStorage<T>(verb: string, action: () => Promise<T>): Promise<T> {
  try {
    return await action();
  } catch (cause) {
    const reason =
      cause instanceof Error && cause.name === "QuotaExceededError"
        ? "the browser's storage quota is exceeded"
        : describeError(cause);
    throw new NomadtreeError("STORE_FAILED", `cannot ${verb} the store: ${reason}`, { cause });
  }
}
