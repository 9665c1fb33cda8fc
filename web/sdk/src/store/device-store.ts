import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { randomBytes } from "@noble/hashes/utils.js";
import { dequal } from "dequal";
import { listAttachments } from "../attachments/attachment.js";
import {
  DeviceStateSchema,
  type DeviceState,
  type LocalAttachment,
} from "../generated/nomadtree/client/store_pb.js";
import { OutboxEndSchema, type OutboxEnd } from "../generated/nomadtree/client/stored_state_pb.js";
import {
  ChunkLogSchema,
  StoredChunkSchema,
  StoreStateSchema,
  type ChunkLog,
  type StoredChunk,
} from "../generated/nomadtree/web/store_pb.js";
import { NomadtreeError } from "../model/errors.js";
import { drawKey, formatKey, type TransactionId } from "../model/ids.js";
import { encodeTransactionId } from "../wire/value-codec.js";
import { ATTACHMENT_INDEX_KEY, decodeAttachmentIndex, isContentKey } from "./attachment-records.js";
import { addChecksum, decodeIntact } from "./checksums.js";
import { ChunkCache, formatCacheName } from "./chunk-cache.js";
import { EntryRecords } from "./entry-records.js";
import { isDecided, type OutboxEntry } from "./outbox-entry.js";
import { isOutOfSpace } from "./space-reserve.js";
import type { ReplicaFiles } from "./sqlite/replica-files.js";
import { callStorage, isUnreadable } from "./storage-errors.js";
import type { Batch, Storage, StoredRecord, WriteOptions } from "./storage.js";

export const FORMAT_VERSION = 5;
const FIRST_CHECKSUM_VERSION = 3;
/** The `unverifiedSequence` of a store without checksums, until its outbox is loaded. */
export const UNKNOWN_SEQUENCE = 2n ** 64n - 1n;
const CHECKSUM_BATCH_SIZE = 256;
const CHUNK_KEY_BYTES = 32;
const NO_KEY = new Uint8Array();

/** One atomic write. */
export interface StoreWrite {
  readonly state?: Partial<DeviceState>;
  /** New entries, or the verdicts of stored ones. */
  readonly entries?: readonly OutboxEntry[];
  readonly deletedEntries?: readonly OutboxEntry[];
  /** Stored entries whose transaction and verdict are replaced. */
  readonly replacedEntries?: readonly OutboxEntry[];
  /** Further records, such as the chunks of an attachment. `readRecord` takes the same keys. */
  readonly records?: Batch;
  /** Replaces the chunk log. The chunks outside it are deleted. */
  readonly chunkLog?: ChunkLog;
  /** The last chunks of `chunkLog`. */
  readonly newChunks?: readonly StoredChunk[];
  /** Runs once the write is durable, in the same step that replaces the state. */
  readonly onCommit?: () => void;
}

/**
 * The layout of a device's records in a storage. Each failure is a `STORE_FAILED`, and a failed
 * write changes nothing here. The caller holds the storage's state lock.
 *
 * | Key              | Value                                                  |
 * |------------------|--------------------------------------------------------|
 * | `state`          | `StoreState`                                           |
 * | `identity`       | A copy of the part of `DeviceState` that nothing else can supply again |
 * | `entry/SEQUENCE` | `StoredEntry`. Formats 1 and 2 stored its verdict in it |
 * | `verdict/SEQUENCE` | `StoredEntry`, without the transaction               |
 * | `sequence/ID`    | The 8-byte sequence number of a transaction with a verdict |
 * | `chunk/INDEX`    | `StoredChunk`, unless it is in the storage's cache     |
 *
 * The keys of a further token subject's store begin with that store's name and a slash.
 */
export class DeviceStore {
  state = create(DeviceStateSchema);
  chunkLog = create(ChunkLogSchema);
  /** Undefined in a store of an earlier format, until its outbox is loaded. */
  outboxEnd: OutboxEnd | undefined;
  readonly #entryRecords: EntryRecords;
  #storedIdentity: DeviceState | undefined;
  #stateRecord: Uint8Array | undefined;
  #revision = 0n;
  #firstCachedIndex = 0n;
  #chunkKey: Uint8Array = NO_KEY;
  readonly cache: ChunkCache | undefined;
  readonly files: ReplicaFiles | undefined;

  /** @param name empty for the first subject's store */
  constructor(
    private readonly storage: Storage,
    readonly name = "",
  ) {
    this.cache = ChunkCache.find(storage, name);
    this.files = storage.getReplicaFiles?.(formatCacheName(name));
    this.#entryRecords = new EntryRecords(storage, this.#getKey(""));
  }

  static async load(storage: Storage, name: string): Promise<DeviceStore> {
    const store = new DeviceStore(storage, name);
    await callStorage("read", () => store.#loadState());
    return store;
  }

  get #stateKey(): string {
    return this.#getKey("state");
  }

  /** The `cipherKey` of the records of queries. An erasure replaces it. */
  get queryKey(): Uint8Array {
    const { fileKey } = this.chunkLog;
    return this.storage.keepsDeletedValues && fileKey.length > 0 ? fileKey : this.#chunkKey;
  }

  /** Returns whether both are the same store, and no write separates them. */
  isSameRevision(other: DeviceStore): boolean {
    return this.name === other.name && this.#revision === other.#revision;
  }

  /** Returns up to `maxCount` intact entries from `firstSequence` on, in sequence order. */
  async readEntries(firstSequence: bigint, maxCount?: number): Promise<OutboxEntry[]> {
    for (let count = maxCount; ; count &&= 2 * count) {
      const { entries, hasMore } = await callStorage("read", () =>
        this.#entryRecords.readPage(firstSequence, count),
      );
      // A covered entry that has lost its verdict must not appear as pending.
      const intact = entries.filter(
        (entry) => isDecided(entry) || entry.sequence > this.state.coveredSequence,
      );
      if (!hasMore || intact.length >= (maxCount ?? 0)) {
        return intact.slice(0, maxCount);
      }
    }
  }

  async findDecidedEntry(id: TransactionId): Promise<OutboxEntry | undefined> {
    const sequence = await callStorage("read", () => this.#entryRecords.findSequence(id));
    const entries = sequence ? await this.readEntries(sequence, 1) : [];
    return entries.find(({ transaction }) => transaction.id === id);
  }

  /** Returns a record of `StoreWrite.records`, or undefined if it is missing. */
  readRecord(key: string): Promise<Uint8Array | undefined> {
    return callStorage("read", () => this.storage.read(this.#getKey(key)));
  }

  /**
   * Deletes records of `StoreWrite.records`, and leaves the state. A browser that is over its quota
   * accepts a transaction only if it has no other request.
   */
  deleteRecords(keys: readonly string[]): Promise<void> {
    const batch: Batch = new Map(keys.map((key) => [this.#getKey(key), undefined]));
    const precondition = { key: this.#stateKey, value: this.#stateRecord };
    return callStorage("write", () => this.storage.write(batch, precondition));
  }

  /** Returns, in sequence order, the uncommitted entries in the files that a repair has replaced. */
  async readReplacedEntries(): Promise<OutboxEntry[]> {
    return this.#entryRecords.selectUncommitted(await this.#readReplacedRecords());
  }

  /** Returns the attachments of the indexes that the store has continued without. */
  async listReplacedAttachments(): Promise<LocalAttachment[]> {
    const records = this.storage.readReplacedChunks ? await this.#readReplacedRecords() : [];
    return records
      .filter(({ key }) => key === this.#getKey(ATTACHMENT_INDEX_KEY))
      .flatMap(({ value }) => decodeAttachmentIndex(value) ?? []);
  }

  /** See `Storage.readReplacedChunks`. */
  readReplacedChunks(keys: readonly string[]): Promise<Uint8Array[] | undefined> {
    const fullKeys = keys.map((key) => this.#getKey(key));
    return callStorage("read", async () => this.storage.readReplacedChunks?.(fullKeys));
  }

  deleteReplacedChunks(keys: readonly string[]): Promise<void> {
    const fullKeys = keys.map((key) => this.#getKey(key));
    return callStorage("write", async () => this.storage.deleteReplacedChunks?.(fullKeys));
  }

  async #readReplacedRecords(): Promise<StoredRecord[]> {
    const records =
      (await callStorage("read", async () => this.storage.readReplacedRecords?.())) ?? [];
    // After the loss of all records, another subject can have adopted the first store.
    const hasOtherSubject = records.some(({ key, value }) => {
      const subject = key === this.#getKey("identity") && decodeIdentity(value)?.subject;
      return subject && subject !== this.state.subject;
    });
    return hasOtherSubject ? [] : records;
  }

  /**
   * Adds checksums to the entries of formats 1 and 2. It goes backwards, so that the first entry shows
   * whether a lack of space has interrupted it.
   */
  async addMissingChecksums(lastSequence: bigint): Promise<void> {
    const [first] = await this.readEntries(1n, 1);
    const precondition = { key: this.#stateKey, value: this.#stateRecord };
    await callStorage("write", async () => {
      if (!first || (await this.#entryRecords.createChecksumBatch(first.sequence, 1)).size === 0) {
        return;
      }
      for (let last = lastSequence; last >= first.sequence; last -= BigInt(CHECKSUM_BATCH_SIZE)) {
        const batch = await this.#entryRecords.createChecksumBatch(last, CHECKSUM_BATCH_SIZE);
        // It fails if the outbox needs the reserve.
        await this.cache?.writeRecords(0n, [], NO_KEY);
        await this.storage.write(batch, precondition, { isSave: true });
      }
    });
  }

  /** Returns the later one of `outboxEnd` and the position of `entry`. */
  computeOutboxEnd(entry: OutboxEntry | undefined): OutboxEnd | undefined {
    if (!entry || entry.sequence < (this.outboxEnd?.sequence ?? 0n)) {
      return this.outboxEnd;
    }
    const { nonce } = encodeTransactionId(entry.transaction.id);
    return create(OutboxEndSchema, { sequence: entry.sequence, nonce });
  }

  /** Returns serialized `StoredChunk`s. A lost one is lost for good, unlike an unreadable one. */
  async readChunks(
    firstIndex: bigint,
    endIndex: bigint,
  ): Promise<Uint8Array[] | "lost" | "unreadable"> {
    if (firstIndex === endIndex) {
      return [];
    }
    return callStorage("read", async () => {
      try {
        const records = await this.#readChunkRecords(firstIndex, endIndex);
        return BigInt(records.length) === endIndex - firstIndex ? records : "lost";
      } catch (error) {
        if (isUnreadable(error)) {
          return (error as { code?: unknown }).code === "EIO" ? "unreadable" : "lost";
        }
        throw error;
      }
    });
  }

  async write(write: StoreWrite): Promise<void> {
    const { entries = [], deletedEntries = [], chunkLog = this.chunkLog, newChunks = [] } = write;
    const batch: Batch = new Map();
    write.records?.forEach((value, key) => batch.set(this.#getKey(key), value));
    const chunkDeletions: Batch = new Map();
    deletedEntries.forEach((entry) => this.#entryRecords.deleteEntry(batch, entry));
    entries.forEach((entry) => this.#entryRecords.putEntry(batch, entry));
    write.replacedEntries?.forEach((entry) => this.#entryRecords.replaceEntry(batch, entry));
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
    const keepsChunks = chunkLog.firstIndex < getLower(this.chunkLog.endIndex, firstNewIndex);
    const hasNewKey = this.storage.keepsDeletedValues && write.chunkLog && !keepsChunks;
    const chunkKey = hasNewKey ? randomBytes(CHUNK_KEY_BYTES) : this.#chunkKey;

    const device = { ...this.state, ...write.state };
    const revision = drawKey();
    const outboxEnd = this.computeOutboxEnd(entries.at(-1));
    const stored = create(StoreStateSchema, {
      formatVersion: FORMAT_VERSION,
      revision,
      device,
      chunkLog,
      firstCachedIndex,
      chunkKey,
      outboxEnd,
    });
    const stateRecord = addChecksum(toBinary(StoreStateSchema, stored));
    batch.set(this.#stateKey, stateRecord);
    const identity = getIdentity(device);
    const hasNewIdentity = !dequal(identity, this.#storedIdentity);
    if (hasNewIdentity) {
      batch.set(this.#getKey("identity"), addChecksum(toBinary(DeviceStateSchema, identity)));
    }
    const pendingCount = Number((outboxEnd?.sequence ?? 0n) - device.coveredSequence);
    const hasAttachments = [...(write.records?.keys() ?? [])].some(isContentKey);
    const isSave = hasAttachments || (deletedEntries.length === 0 && !entries.every(isDecided));
    const options = { isSave, pendingCount, hasAttachments };
    const { firstIndex, endIndex } = this.chunkLog;
    let hasUnusedChunks = true;
    try {
      await callStorage("write", async () => {
        if (records.length > 0) {
          await this.cache?.writeRecords(firstNewIndex, records, chunkKey);
        }
        await this.#writeRecords(batch, chunkDeletions, records.length === 0, options);
      });
      hasUnusedChunks = chunkLog.firstIndex > firstIndex || chunkLog.endIndex < endIndex;
      this.state = device;
      this.outboxEnd = outboxEnd;
      this.#storedIdentity = identity;
      this.chunkLog = chunkLog;
      this.#firstCachedIndex = firstCachedIndex;
      this.#chunkKey = chunkKey;
      this.#revision = revision;
      this.#stateRecord = stateRecord;
      write.onCommit?.();
      if (hasNewIdentity) {
        await this.#tryCopyIdentity(identity);
      }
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

  /** Removes replaced records from the files. Returns false if unreadable pages have to stay. */
  tryPurgeFiles(): Promise<boolean> {
    return callStorage("erase", async () => {
      await this.cache?.retainRange(this.chunkLog.firstIndex, this.chunkLog.endIndex);
      return (await this.storage.tryPurgeFiles?.(this.#getKey(""))) ?? true;
    });
  }

  /** Rewrites the copy of the identity if a kill or a full disk has left it missing or outdated. */
  async tryRepairIdentityCopy(): Promise<void> {
    const identity = getIdentity(this.state);
    if (this.#stateRecord && !dequal(identity, await this.#readIdentityCopy())) {
      await this.#tryCopyIdentity(identity);
    }
  }

  async #tryCopyIdentity(identity: DeviceState): Promise<void> {
    const record = addChecksum(toBinary(DeviceStateSchema, identity));
    await this.storage.writeCopy?.(this.#getKey("identity"), record).catch(() => undefined);
  }

  async #readIdentityCopy(): Promise<DeviceState | undefined> {
    const key = this.#getKey("identity");
    return decodeIdentity(await this.storage.readCopy?.(key).catch(() => undefined));
  }

  /** @param onlyDiscards whether no new chunk replaces those in `chunkDeletions` */
  async #writeRecords(
    batch: Batch,
    chunkDeletions: Batch,
    onlyDiscards: boolean,
    options: WriteOptions,
  ): Promise<void> {
    const precondition = { key: this.#stateKey, value: this.#stateRecord };
    try {
      await this.storage.write(new Map([...chunkDeletions, ...batch]), precondition, options);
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
      return (await this.cache?.readRecords(firstIndex, endIndex, this.#chunkKey)) ?? [];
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

  #getChunkKey(index: bigint): string {
    return this.#getKey(`chunk/${formatKey(index)}`);
  }

  async #loadState(): Promise<void> {
    this.#stateRecord = await this.storage.read(this.#stateKey);
    const stored = decodeIntact(this.#stateRecord, (bytes) => fromBinary(StoreStateSchema, bytes));
    if (!stored) {
      return this.#recoverState();
    }
    const { formatVersion, revision, device, chunkLog, firstCachedIndex, outboxEnd } = stored;
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new Error(
        `it has format version ${formatVersion}; this SDK reads versions 1 to ${FORMAT_VERSION}`,
      );
    }
    this.state = device ?? this.state;
    if (formatVersion < FIRST_CHECKSUM_VERSION) {
      this.state.unverifiedSequence = UNKNOWN_SEQUENCE;
    }
    this.chunkLog = chunkLog ?? this.chunkLog;
    this.#firstCachedIndex = formatVersion === 1 ? this.chunkLog.endIndex : firstCachedIndex;
    this.#chunkKey = stored.chunkKey;
    this.#revision = revision;
    this.outboxEnd = outboxEnd;
    this.#storedIdentity =
      formatVersion >= FIRST_CHECKSUM_VERSION ? getIdentity(this.state) : undefined;
    if (this.state.homeKey === 0n && this.storage.hasLostLastWrite) {
      // The server finds the verdict of a recovered transaction only under its home key.
      this.state = { ...this.state, homeKey: (await this.#readIdentityCopy())?.homeKey ?? 0n };
    }
  }

  /** Derives a lost state from the identity and the outbox. The replica is downloaded again. */
  async #recoverState(): Promise<void> {
    const key = this.#getKey("identity");
    const identity =
      decodeIdentity(await this.storage.read(key)) ?? (await this.#readIdentityCopy());
    const entries = await this.readEntries(1n);
    const last = entries.at(-1);
    if (!identity && !last) {
      return;
    }
    const decided = entries.filter(isDecided);
    this.outboxEnd = this.computeOutboxEnd(last);
    const state = {
      ...identity,
      ...(last && { homeKey: encodeTransactionId(last.transaction.id).homeKey }),
      coveredSequence: decided.at(-1)?.sequence ?? 0n,
      serverEpoch: decided.at(-1)?.verdictMessage.epoch ?? 0,
      // Their index can be lost too, and only this flag has it derived again.
      hasAttachments: entries.some(({ transaction }) => listAttachments(transaction).length > 0),
      // The next sync removes those that are resolved.
      unresolvedSequences: decided.flatMap(({ sequence, verdict }) =>
        verdict.status === "committed" ? [] : sequence,
      ),
    };
    await this.eraseChunks({ state, chunkLog: create(ChunkLogSchema, { generation: drawKey() }) });
  }
}

function getIdentity({ homeKey, subject, lastSubject, subscriptions }: DeviceState): DeviceState {
  return create(DeviceStateSchema, { homeKey, subject, lastSubject, subscriptions });
}

function decodeIdentity(record: Uint8Array | undefined): DeviceState | undefined {
  return decodeIntact(record, (bytes) => fromBinary(DeviceStateSchema, bytes));
}

export function ignoreStoreFailure(error: unknown): void {
  if (!(error instanceof NomadtreeError && error.code === "STORE_FAILED")) {
    throw error;
  }
}

function getLower(left: bigint, right: bigint): bigint {
  return left < right ? left : right;
}
