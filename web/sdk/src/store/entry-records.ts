import { fromBinary } from "@bufbuild/protobuf";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { StoredEntrySchema, type StoredEntry } from "../generated/nomadtree/web/store_pb.js";
import { formatKey, parseKey, type TransactionId } from "../model/ids.js";
import { decodeVerdict } from "../wire/verdict-codec.js";
import { addChecksum, decodeIntact, hasChecksum } from "./checksums.js";
import { decodeEntry, encodeEntry, type OutboxEntry } from "./outbox-entry.js";
import type { Batch, Storage, StoredRecord } from "./storage.js";

/** It matches the keys of the transactions and verdicts of all subjects. */
export const OUTBOX_KEY_PATTERN = /(^|\/)(entry|verdict)\//;
const MAX_SEQUENCE = 2n ** 64n - 1n;

type RecordKind = "entry" | "verdict";

/**
 * The records of one store's outbox. A verdict has its own, so that storing it on a full disk
 * rewrites no transaction. A read omits a damaged entry, and a damaged verdict. It fails at one
 * that the storage cannot read, because a placeholder would overwrite that.
 */
export class EntryRecords {
  constructor(
    private readonly storage: Storage,
    private readonly keyPrefix: string,
  ) {}

  /**
   * Returns the intact ones among `maxCount` entries from `firstSequence` on, and whether more can
   * follow.
   */
  async readPage(firstSequence: bigint, maxCount?: number) {
    const page = await this.#readRecords("entry", firstSequence, maxCount);
    const stored = page.flatMap((entry) => entry ?? []);
    const last = stored.at(-1)?.sequence;
    const verdicts = last
      ? await this.#readRecords("verdict", firstSequence, undefined, last + 1n)
      : [];
    const verdictsBySequence = new Map(verdicts.map((verdict) => [verdict?.sequence, verdict]));
    const entries = stored.map(({ transaction, ...entry }) =>
      decodeEntry({ ...(verdictsBySequence.get(entry.sequence) ?? entry), transaction }),
    );
    return { entries, hasMore: page.length === maxCount };
  }

  /** Returns the entries in the `records` of replaced files that those do not show as committed. */
  selectUncommitted(records: readonly StoredRecord[]): OutboxEntry[] {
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
      const record = await this.storage.read(key);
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
    maxCount: number | undefined,
    endSequence = MAX_SEQUENCE,
  ): Promise<(StoredEntry | undefined)[]> {
    const records = await this.storage.readRange(
      this.#getKey(kind, firstSequence),
      this.#getKey(kind, endSequence),
      maxCount,
    );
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

/** Returns whether `key` is that of a transaction or a verdict of the store with `keyPrefix`. */
export function isOutboxKey(key: string, keyPrefix: string): boolean {
  return ["entry/", "verdict/"].some((kind) => key.startsWith(keyPrefix + kind));
}

function decodeRecord(record: Uint8Array): StoredEntry | undefined {
  return decodeIntact(record, (content) => fromBinary(StoredEntrySchema, content));
}
