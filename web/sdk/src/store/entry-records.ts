import { fromBinary } from "@bufbuild/protobuf";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { StoredEntrySchema, type StoredEntry } from "../generated/nomadtree/web/store_pb.js";
import { formatKey, parseKey, type TransactionId } from "../model/ids.js";
import { decodeVerdict } from "../wire/verdict-codec.js";
import { addChecksum, decodeIntact, hasChecksum } from "./checksums.js";
import { decodeEntry, encodeEntry, type OutboxEntry } from "./outbox-entry.js";
import { ignoreUnreadable, isUnreadable } from "./storage-errors.js";
import type { Batch, Storage } from "./storage.js";

const MAX_SEQUENCE = 2n ** 64n - 1n;

type RecordKind = "entry" | "verdict";

/**
 * The records of one store's outbox. A verdict has its own, so that storing it on a full disk
 * rewrites no transaction. A read omits a damaged entry, and a damaged verdict.
 */
export class EntryRecords {
  constructor(
    private readonly storage: Storage,
    private readonly keyPrefix: string,
  ) {}

  /**
   * Returns the intact ones among `maxCount` entries from `firstSequence` on, and whether more can
   * follow. After unreadable records it looks no further than `lastSequence`.
   */
  async readPage(firstSequence: bigint, lastSequence: bigint | undefined, maxCount?: number) {
    const page = await this.#readRecords("entry", firstSequence, lastSequence, maxCount);
    const stored = page.flatMap((entry) => entry ?? []);
    const last = stored.at(-1)?.sequence;
    const verdicts = last
      ? await this.#readRecords("verdict", firstSequence, last, undefined, last + 1n)
      : [];
    const verdictsBySequence = new Map(verdicts.map((verdict) => [verdict?.sequence, verdict]));
    const entries = stored.map(({ transaction, ...entry }) =>
      decodeEntry({ ...(verdictsBySequence.get(entry.sequence) ?? entry), transaction }),
    );
    return { entries, hasMore: page.length === maxCount };
  }

  /** Returns the entries in the storage's replaced files that those do not show as committed. */
  async readReplacedEntries(): Promise<OutboxEntry[]> {
    const records = (await this.storage.readReplacedRecords?.()) ?? [];
    const listRecords = (kind: RecordKind) =>
      records
        .filter(({ key }) => key.startsWith(`${this.keyPrefix}${kind}/`))
        .flatMap(({ value }) => decodeRecord(value) ?? []);
    const entries = listRecords("entry");
    const committedIds = new Set(
      [...entries, ...listRecords("verdict")]
        .flatMap(({ verdict }) => (verdict ? decodeVerdict(verdict) : []))
        .flatMap(({ status, transaction }) => (status === "committed" ? transaction : [])),
    );
    return entries
      .map(decodeEntry)
      .filter(({ transaction }) => !committedIds.has(transaction.id))
      .sort((left, right) => Number(left.sequence - right.sequence));
  }

  /** Returns the write that adds the missing checksums of `count` entries, up to `lastSequence`. */
  async createChecksumBatch(lastSequence: bigint, count: number): Promise<Batch> {
    const batch: Batch = new Map();
    const length = Math.min(count, Number(lastSequence));
    const reads = Array.from({ length }, async (_, offset) => {
      const key = this.#getKey("entry", lastSequence - BigInt(offset));
      const record = await this.storage.read(key).catch(ignoreUnreadable);
      if (record && !hasChecksum(record) && decodeRecord(record)) {
        batch.set(key, addChecksum(record));
      }
    });
    await Promise.all(reads);
    return batch;
  }

  /** Returns undefined unless the transaction has a verdict. */
  async findSequence(id: TransactionId): Promise<bigint | undefined> {
    const record = await this.storage.read(this.#getSequenceKey(id));
    return record && parseKey(bytesToHex(record));
  }

  /** Of a decided entry, it puts only the verdict. */
  putEntry(batch: Batch, entry: OutboxEntry): void {
    const { sequence, transaction, verdict } = entry;
    if (verdict) {
      const record = encodeEntry({ ...entry, bytes: new Uint8Array() });
      batch.set(this.#getKey("verdict", sequence), addChecksum(record));
      batch.set(this.#getSequenceKey(transaction.id), hexToBytes(formatKey(sequence)));
    } else {
      batch.set(this.#getKey("entry", sequence), addChecksum(encodeEntry(entry)));
    }
  }

  replaceEntry(batch: Batch, entry: OutboxEntry): void {
    this.putEntry(batch, { ...entry, verdict: undefined, verdictMessage: undefined });
    this.putEntry(batch, entry);
  }

  deleteEntry(batch: Batch, { sequence, transaction }: OutboxEntry): void {
    batch.set(this.#getKey("entry", sequence), undefined);
    batch.set(this.#getKey("verdict", sequence), undefined);
    batch.set(this.#getSequenceKey(transaction.id), undefined);
  }

  /** A damaged record is undefined. */
  async #readRecords(
    kind: RecordKind,
    firstSequence: bigint,
    lastSequence: bigint | undefined,
    maxCount: number | undefined,
    endSequence = MAX_SEQUENCE,
  ): Promise<(StoredEntry | undefined)[]> {
    const { storage } = this;
    const records = await storage
      .readRange(this.#getKey(kind, firstSequence), this.#getKey(kind, endSequence), maxCount)
      .catch(async (error: unknown) => {
        if (lastSequence === undefined || !isUnreadable(error)) {
          throw error;
        }
        const readable = [];
        for (
          let index = firstSequence;
          index <= lastSequence && readable.length !== maxCount;
          index++
        ) {
          const record = await storage.read(this.#getKey(kind, index)).catch(ignoreUnreadable);
          readable.push(...(record ? [record] : []));
        }
        return readable;
      });
    return records.map((record) => {
      const stored = decodeRecord(record);
      // A damaged key can move a record into the range.
      return stored && stored.sequence >= firstSequence ? stored : undefined;
    });
  }

  #getKey(kind: RecordKind, sequence: bigint): string {
    return `${this.keyPrefix}${kind}/${formatKey(sequence)}`;
  }

  #getSequenceKey(id: TransactionId): string {
    return `${this.keyPrefix}sequence/${id}`;
  }
}

function decodeRecord(record: Uint8Array): StoredEntry | undefined {
  return decodeIntact(record, (content) => fromBinary(StoredEntrySchema, content));
}
