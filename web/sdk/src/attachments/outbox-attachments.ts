import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import {
  LocalAttachmentSchema,
  type LocalAttachment,
} from "../generated/nomadtree/client/store_pb.js";
import { AttachmentIndexSchema } from "../generated/nomadtree/web/store_pb.js";
import { formatKey } from "../model/ids.js";
import { addChecksum, decodeIntact, hasChecksum } from "../store/checksums.js";
import type { DeviceStore, StoreWrite } from "../store/device-store.js";
import type { OutboxEntry } from "../store/outbox-entry.js";
import { encodeTransactionId } from "../wire/value-codec.js";
import { listAttachments, parseAttachment } from "./attachment.js";

const INDEX_KEY = "attachment/index";
const CHUNK_BYTES = 256 << 10;

/** The content of new attachments, from `splitContent`, by their values. */
export type NewContents = ReadonlyMap<string, readonly Uint8Array[]>;

/** Returns a copy in chunks. Each has its own buffer, because IndexedDB stores a whole buffer. */
export function splitContent(content: Uint8Array): Uint8Array[] {
  return Array.from({ length: countChunks(content.length) }, (_, index) =>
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
    const stored = await this.store.readRecord(INDEX_KEY);
    const index =
      stored && hasChecksum(stored)
        ? decodeIntact(stored, (bytes) => fromBinary(AttachmentIndexSchema, bytes))
        : undefined;
    if (index || this.store.state.hasAttachments) {
      this.records = index?.attachments ?? (await this.#recoverRecords());
    }
  }

  /** Returns `write` with the content that its entries have attached. */
  addContents(write: StoreWrite, contents: NewContents): StoreWrite {
    const records = new Map<string, Uint8Array | undefined>();
    const added = [];
    for (const entry of contents.size > 0 ? (write.entries ?? []) : []) {
      for (const record of createRecords(entry).filter((each) => contents.has(each.attachment))) {
        added.push(record);
        contents
          .get(record.attachment)
          ?.forEach((chunk, index) => records.set(getChunkKey(record, index), chunk));
      }
    }
    return added.length > 0
      ? this.#addIndex({ ...write, records }, [...this.records, ...added])
      : write;
  }

  /** Returns the current version of `record`, or undefined if it has been deleted. */
  findRecord(record: LocalAttachment): LocalAttachment | undefined {
    return this.records.find((each) => isSameRecord(each, record));
  }

  /** After a restore, the server has to confirm the content again. */
  isStored({ storedAt, storedEpoch }: LocalAttachment): boolean {
    return storedAt !== 0n && storedEpoch === this.store.state.epoch;
  }

  /** Returns undefined if a chunk is missing or truncated. */
  async readContent(record: LocalAttachment, offset: number, byteCount: number) {
    const content = new Uint8Array(byteCount);
    for (let position = 0; position < byteCount;) {
      const index = Math.floor((offset + position) / CHUNK_BYTES);
      const chunk = await this.store.readRecord(getChunkKey(record, index));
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

  async deleteRecords(deleted: readonly LocalAttachment[]): Promise<void> {
    if (deleted.length === 0) {
      return;
    }
    const records = new Map<string, undefined>();
    for (const record of deleted) {
      for (let index = 0; index < countChunks(parseAttachment(record.attachment).size); index++) {
        records.set(getChunkKey(record, index), undefined);
      }
    }
    const remaining = this.records.filter(
      (record) => !deleted.some((each) => isSameRecord(each, record)),
    );
    await this.store.write(this.#addIndex({ records }, remaining));
  }

  /** Deletes the content that the backups hold, unless its work is unresolved. */
  releaseStored(backupHorizon: bigint): Promise<void> {
    return this.deleteRecords(
      this.records.filter(
        (record) =>
          this.isStored(record) && record.storedAt <= backupHorizon && !this.#isUnresolved(record),
      ),
    );
  }

  /** Deletes the content whose value an erasure has removed from its entry. */
  async deleteErased(): Promise<void> {
    const erased = [];
    for (const record of this.records) {
      const [entry] = await this.store.readEntries(record.sequence, 1);
      if (entry?.sequence !== record.sequence) {
        continue;
      }
      // A placeholder has no operations, and its content waits for their recovery.
      const isRemoved =
        entry.transaction.operations.length > 0 &&
        !listAttachments(entry.transaction).some(({ value }) => value === record.attachment);
      // Only the server knows where a retry has put the value. It answers the next upload.
      const isResolved =
        entry.verdict && entry.verdict.status !== "committed" && !this.#isUnresolved(record);
      if (isResolved ? this.isStored(record) || record.isDamaged : isRemoved) {
        erased.push(record);
      }
    }
    await this.deleteRecords(erased);
  }

  #isUnresolved({ sequence }: LocalAttachment): boolean {
    return this.store.state.unresolvedSequences.includes(sequence);
  }

  #addIndex(write: StoreWrite, attachments: LocalAttachment[]): StoreWrite {
    const index = toBinary(AttachmentIndexSchema, create(AttachmentIndexSchema, { attachments }));
    return {
      ...write,
      state: { ...write.state, hasAttachments: attachments.length > 0 },
      records: new Map([...(write.records ?? []), [INDEX_KEY, addChecksum(index)]]),
      onCommit: () => (this.records = attachments),
    };
  }

  /** Derives a lost index from the entries. The server then confirms each attachment again. */
  async #recoverRecords(): Promise<LocalAttachment[]> {
    const recovered = [];
    for (const record of (await this.store.readEntries(1n)).flatMap(createRecords)) {
      if (await this.store.readRecord(getChunkKey(record, 0))) {
        recovered.push(record);
      }
    }
    return recovered;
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

function countChunks(byteCount: number): number {
  return Math.ceil(byteCount / CHUNK_BYTES);
}

/** A key can outlast its record in the files, so it does not show the content's hash. */
function getChunkKey({ sequence, attachment }: LocalAttachment, index: number): string {
  const hash = bytesToHex(sha256(utf8ToBytes(attachment)).subarray(0, 8));
  return `attachment/${formatKey(sequence)}/${hash}/${index}`;
}
