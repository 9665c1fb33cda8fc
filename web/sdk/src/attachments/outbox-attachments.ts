import { create } from "@bufbuild/protobuf";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import {
  LocalAttachmentSchema,
  type LocalAttachment,
} from "../generated/nomadtree/client/store_pb.js";
import {
  ATTACHMENT_INDEX_KEY,
  CONTENT_CHUNK_BYTES as CHUNK_BYTES,
  decodeAttachmentIndex,
  encodeAttachmentIndex,
  listContentKeys,
  MAX_REWRITTEN_CHUNK_COUNT,
} from "../store/attachment-records.js";
import type { DeviceStore, StoreWrite } from "../store/device-store.js";
import type { OutboxEntry } from "../store/outbox-entry.js";
import { isUnreadable } from "../store/storage-errors.js";
import { decodeTransactionId, encodeTransactionId } from "../wire/value-codec.js";
import { listAttachments, parseAttachment } from "./attachment.js";

/** The content of new attachments, from `splitContent`, by their values. */
export type NewContents = ReadonlyMap<string, readonly Uint8Array[]>;

/** Returns a copy in chunks. Each has its own buffer, because IndexedDB stores a whole buffer. */
export function splitContent(content: Uint8Array): Uint8Array[] {
  return Array.from({ length: Math.ceil(content.length / CHUNK_BYTES) }, (_, index) =>
    Uint8Array.prototype.slice.call(content, index * CHUNK_BYTES, (index + 1) * CHUNK_BYTES),
  );
}

/**
 * The attachments of an outbox. Their content is saved in the same write as their entry. An entry
 * is retained as long as its attachments, so that an erasure reaches them. The caller of a method
 * that reads or writes holds the storage's state lock.
 */
export class OutboxAttachments {
  /** In queue order. */
  records: readonly LocalAttachment[] = [];

  constructor(private readonly store: DeviceStore) {}

  async load(): Promise<void> {
    const index = decodeAttachmentIndex(await this.store.readRecord(ATTACHMENT_INDEX_KEY));
    if (index || this.store.state.hasAttachments) {
      this.records = index ?? (await this.#recoverRecords());
    }
  }

  /** Returns `write` with the content that its entries have attached. */
  addContents(write: StoreWrite, contents: NewContents): StoreWrite {
    const records = new Map<string, Uint8Array | undefined>();
    const added = [];
    for (const entry of contents.size > 0 ? (write.entries ?? []) : []) {
      for (const record of createRecords(entry).filter((each) => contents.has(each.attachment))) {
        added.push(record);
        const chunks = contents.get(record.attachment);
        listContentKeys(record).forEach((key, index) => records.set(key, chunks?.[index]));
      }
    }
    return added.length > 0
      ? this.#addIndex({ ...write, records }, [...this.records, ...added])
      : write;
  }

  /**
   * Takes back the content that the store has continued without, and that is readable again. The
   * former copy is deleted last, so a kill loses nothing.
   */
  async adoptReplaced(): Promise<void> {
    for (const record of await this.store.listReplacedAttachments()) {
      const keys = listContentKeys(record);
      const chunks = await this.store.readReplacedChunks(keys);
      if (chunks) {
        const records = new Map(keys.map((key, index) => [key, chunks[index]]));
        const adopted = [...this.records.filter((each) => !isSameRecord(each, record)), record];
        adopted.sort((left, right) => Number(left.sequence - right.sequence));
        await this.store.write(this.#addIndex({ records }, adopted));
        await this.store.deleteReplacedChunks(keys);
      }
    }
  }

  /** Returns the current version of `record`, or undefined if it has been deleted. */
  findRecord(record: LocalAttachment): LocalAttachment | undefined {
    return this.records.find((each) => isSameRecord(each, record));
  }

  /** After a restore, the server has to confirm the content again. */
  isStored({ storedAt, storedEpoch }: LocalAttachment): boolean {
    return storedAt !== 0n && storedEpoch === this.epoch;
  }

  /** The newest epoch that the store knows. An upload learns it before any download. */
  get epoch(): number {
    return this.store.state.serverEpoch || this.store.state.epoch;
  }

  /** Returns undefined if a chunk is missing, unreadable or truncated. */
  async readContent(record: LocalAttachment, offset: number, byteCount: number) {
    const content = new Uint8Array(byteCount);
    const keys = listContentKeys(record);
    for (let position = 0; position < byteCount;) {
      const index = Math.floor((offset + position) / CHUNK_BYTES);
      const chunk = await this.#findChunk(keys[index]);
      const part = chunk
        ?.subarray((offset + position) % CHUNK_BYTES)
        .subarray(0, byteCount - position);
      if (!part?.length) {
        return undefined;
      }
      content.set(part, position);
      position += part.length;
    }
    return content;
  }

  /** Returns undefined unless the content has its hash. */
  async readIntactContent(record: LocalAttachment) {
    const attachment = parseAttachment(record.attachment);
    const content = await this.readContent(record, 0, attachment.size);
    return content && bytesToHex(sha256(content)) === attachment.sha256 ? content : undefined;
  }

  async updateRecord(record: LocalAttachment, change: Partial<LocalAttachment>): Promise<void> {
    const updated = this.records.map((each) =>
      isSameRecord(each, record) ? { ...each, ...change } : each,
    );
    await this.store.write(this.#addIndex({}, updated));
  }

  /**
   * A deletion is journaled, so it goes in small writes that fit on a full disk. The index is last:
   * after a kill, the same cause deletes the rest.
   */
  async deleteRecords(deleted: readonly LocalAttachment[]): Promise<void> {
    if (deleted.length === 0) {
      return;
    }
    const keys = deleted.flatMap(listContentKeys);
    for (let index = 0; index < keys.length; index += MAX_REWRITTEN_CHUNK_COUNT) {
      await this.store.deleteRecords(keys.slice(index, index + MAX_REWRITTEN_CHUNK_COUNT));
    }
    const remaining = this.records.filter(
      (record) => !deleted.some((each) => isSameRecord(each, record)),
    );
    await this.store.write(this.#addIndex({}, remaining));
  }

  /** Makes the content pending again that the server has confirmed up to `timestamp`. */
  async voidConfirmations(timestamp: bigint): Promise<void> {
    const isVoid = ({ storedAt }: LocalAttachment) => storedAt !== 0n && storedAt <= timestamp;
    if (this.records.some(isVoid)) {
      const updated = this.records.map((each) => (isVoid(each) ? { ...each, storedAt: 0n } : each));
      await this.store.write(this.#addIndex({}, updated));
    }
  }

  /** Deletes the content that the backups hold, unless its work is unresolved. */
  releaseStored(backupHorizon: bigint | number): Promise<void> {
    return this.deleteRecords(
      this.records.filter(
        (record) =>
          this.isStored(record) && record.storedAt <= backupHorizon && !this.#isUnresolved(record),
      ),
    );
  }

  /**
   * Call it if the server lacks the transaction of `record`. If the store has lost that too, nothing can
   * upload the content, so it is deleted once the server has stored it for another transaction.
   */
  async tryDeleteAttachedAgain(record: LocalAttachment): Promise<boolean> {
    const getHash = ({ attachment }: LocalAttachment) => parseAttachment(attachment).sha256;
    const isReplaced =
      this.records.some((each) => this.isStored(each) && getHash(each) === getHash(record)) &&
      !(await this.#findEntry(record));
    await this.deleteRecords(isReplaced ? [record] : []);
    return isReplaced;
  }

  /** Deletes the content whose value an erasure has removed from its entry. */
  async deleteErased(): Promise<void> {
    const erased = [];
    for (const record of this.records) {
      const entry = await this.findDecidingEntry(record);
      if (entry && !createRecords(entry).some((each) => isSameRecord(each, record))) {
        erased.push(record);
      }
    }
    await this.deleteRecords(erased);
  }

  /**
   * Returns the entry that shows whether the value of `record` is erased. Returns undefined if only
   * the server knows that: the entry is lost, or a retry can have put the value elsewhere.
   */
  async findDecidingEntry(record: LocalAttachment): Promise<OutboxEntry | undefined> {
    const entry = await this.#findEntry(record);
    if (!entry) {
      return undefined;
    }
    const isResolved =
      entry.verdict && entry.verdict.status !== "committed" && !this.#isUnresolved(record);
    // A placeholder has no operations.
    return isResolved || entry.transaction.operations.length === 0 ? undefined : entry;
  }

  async #findEntry({ sequence, transaction }: LocalAttachment): Promise<OutboxEntry | undefined> {
    const [entry] = await this.store.readEntries(sequence, 1);
    return entry?.transaction.id === decodeTransactionId(transaction) ? entry : undefined;
  }

  /** Returns undefined if the chunk is missing or unreadable. Each upload reads it again. */
  async #findChunk(key: string | undefined): Promise<Uint8Array | undefined> {
    try {
      return key === undefined ? key : await this.store.readRecord(key);
    } catch (error) {
      if (!isUnreadable((error as Error).cause)) {
        throw error;
      }
      return undefined;
    }
  }

  #isUnresolved({ sequence }: LocalAttachment): boolean {
    return this.store.state.unresolvedSequences.includes(sequence);
  }

  #addIndex(write: StoreWrite, attachments: LocalAttachment[]): StoreWrite {
    const index = encodeAttachmentIndex(attachments);
    return {
      ...write,
      state: { ...write.state, hasAttachments: attachments.length > 0 },
      records: new Map([...(write.records ?? []), [ATTACHMENT_INDEX_KEY, index]]),
      onCommit: () => (this.records = attachments),
    };
  }

  /**
   * Derives a lost index from the entries. The server then confirms each attachment again. A value
   * without content counts as damaged, unless another entry has that.
   */
  async #recoverRecords(): Promise<LocalAttachment[]> {
    const recordsByValue = new Map<string, LocalAttachment[]>();
    const candidates = (await this.store.readEntries(1n)).flatMap(createRecords);
    for (const record of candidates) {
      const found = recordsByValue.get(record.attachment) ?? [];
      const hasContent = await this.#findChunk(listContentKeys(record)[0]);
      recordsByValue.set(record.attachment, hasContent ? [...found, record] : found);
    }
    const recovered = [...recordsByValue].flatMap(([value, found]) => {
      const first = candidates.find(({ attachment }) => attachment === value);
      return found.length > 0 || !first ? found : { ...first, isDamaged: true };
    });
    return recovered.sort((left, right) => Number(left.sequence - right.sequence));
  }
}

function createRecords({ sequence, transaction }: OutboxEntry): LocalAttachment[] {
  const values = new Set(listAttachments(transaction).map(({ value }) => value));
  return [...values].map((attachment) =>
    create(LocalAttachmentSchema, {
      attachment,
      sequence,
      transaction: encodeTransactionId(transaction.id),
    }),
  );
}

function isSameRecord(left: LocalAttachment, right: LocalAttachment): boolean {
  return left.sequence === right.sequence && left.attachment === right.attachment;
}
