import type { LocalAttachment } from "../generated/nomadtree/client/store_pb.js";
import {
  UploadAttachmentResponse_Status as Status,
  type UploadAttachmentResponse,
} from "../generated/nomadtree/v1/attachment_pb.js";
import { checkFormat, NomadtreeError } from "../model/errors.js";
import type { TransactionId } from "../model/ids.js";
import { findSubject } from "../model/token-subject.js";
import { MAX_TIMER_MILLIS, waitUnlessAborted } from "../model/waiting.js";
import type { LocalState } from "../state/local-state.js";
import { DEFAULT_TIMEOUT_MILLIS, Failover, type RequestOptions } from "../sync/failover.js";
import type { Synchronizer } from "../sync/synchronizer.js";
import { decodeTransactionId } from "../wire/value-codec.js";
import { AttachmentTransfer, queryStatus } from "./attachment-transfer.js";
import { parseAttachment, type Attachment } from "./attachment.js";
import type { OutboxAttachments } from "./outbox-attachments.js";

const UPLOAD_LOCK = "attachments";

/** An attachment that only the device has. */
export interface PendingAttachment {
  readonly attachment: Attachment;
  /** The one that has attached it. */
  readonly transaction: TransactionId;
  /** The stored content has lost its hash, so it cannot be uploaded. */
  readonly isDamaged: boolean;
}

export interface AttachmentResult {
  /** The attachments that this call has completed. */
  readonly storedCount: number;
  /** Those that only the device has afterwards. */
  readonly pendingCount: number;
  /** The most recent transient failure. */
  readonly lastFailure: string | undefined;
}

/** Uploads and reads the attachments of a device. One tab uploads at a time. */
export class DeviceAttachments {
  readonly #transfer: AttachmentTransfer;

  constructor(
    private readonly local: LocalState,
    private readonly synchronizer: Synchronizer,
  ) {
    this.#transfer = new AttachmentTransfer(synchronizer.endpoint);
  }

  listPending(): PendingAttachment[] {
    return this.#listUnstored().map(({ attachment, transaction, isDamaged }) => ({
      attachment: parseAttachment(attachment),
      transaction: decodeTransactionId(transaction),
      isDamaged,
    }));
  }

  async uploadAll(options: RequestOptions): Promise<AttachmentResult> {
    const { timeoutMillis = DEFAULT_TIMEOUT_MILLIS } = options;
    const { closingSignal, endpoint } = this.synchronizer;
    checkFormat(timeoutMillis >= 0, `timeoutMillis ${timeoutMillis} is not a number from 0`);
    closingSignal.throwIfAborted();
    const timeout = new AbortController();
    const timer = setTimeout(() => timeout.abort(), Math.min(timeoutMillis, MAX_TIMER_MILLIS));
    const signal = AbortSignal.any([
      timeout.signal,
      closingSignal,
      options.signal ?? closingSignal,
    ]);
    const failover = new Failover(endpoint);
    let storedCount = 0;
    const uploadEach = async (lostSignal = signal) => {
      const uploadSignal = AbortSignal.any([signal, lostSignal]);
      // One that fails must not hold up the others.
      let firstFailure: NomadtreeError | undefined;
      for (const upload of await this.#listUploads()) {
        try {
          if (!uploadSignal.aborted && (await this.#upload(upload, failover, uploadSignal))) {
            storedCount++;
          }
        } catch (error) {
          if (!(error instanceof NomadtreeError)) {
            throw error;
          }
          firstFailure ??= error;
        }
      }
      if (firstFailure) {
        throw firstFailure;
      }
    };
    const { storage } = this.local;
    try {
      await (storage.runPreemptible?.(UPLOAD_LOCK, uploadEach, signal) ??
        storage.runLocked(UPLOAD_LOCK, () => uploadEach(), signal));
    } catch (error) {
      if (!signal.aborted) {
        throw error;
      }
    } finally {
      clearTimeout(timer);
    }
    const { lastFailure } = failover;
    return { storedCount, pendingCount: this.#listUnstored().length, lastFailure };
  }

  async readContent(attachment: Attachment, options: RequestOptions) {
    const ownContent = await this.local.runExclusive(async () => {
      const { attachments } = this.local.outbox;
      for (const record of attachments.records) {
        const content =
          record.attachment === attachment.value && (await attachments.readIntactContent(record));
        if (content) {
          return content;
        }
      }
      return undefined;
    });
    return ownContent ?? this.#transfer.download(attachment, options);
  }

  #listUnstored(): LocalAttachment[] {
    const { attachments } = this.local.outbox;
    return attachments.records.filter((record) => !attachments.isStored(record));
  }

  /** The smallest is first, so that a signature does not wait for a video. */
  #listUploads(): Promise<Upload[]> {
    const { local } = this;
    const selection = Promise.resolve(findSubject(this.synchronizer.endpoint.options));
    return local.runExclusive(
      () =>
        this.#listUnstored()
          .filter((record) => !local.outbox.isPending(decodeTransactionId(record.transaction)))
          .map((record) => new Upload(local, record))
          .sort((left, right) => left.attachment.size - right.attachment.size),
      selection.then((selected) => ({ ...selected, isAutomatic: true })),
    );
  }

  /** Returns whether the server has stored it. */
  async #upload(upload: Upload, failover: Failover, signal: AbortSignal): Promise<boolean> {
    const { attachment, record } = upload;
    if (record.isDamaged && !(await upload.verifyContent())) {
      // The server can have the content already, or no use for it.
      const options = { timeoutMillis: Infinity, signal };
      return upload.storeStatus(await failover.run((call) => queryStatus(call, record), options));
    }
    const readPart = async (offset: number, byteCount: number) => {
      await waitUnlessAborted(this.synchronizer.waitForSyncs(), signal);
      const part = await upload.access((held) => held.readContent(record, offset, byteCount));
      if (!part) {
        await upload.verifyContent();
      }
      return part;
    };
    const id = decodeTransactionId(record.transaction);
    const response = await this.#transfer
      .upload(attachment, id, readPart, failover, signal)
      .catch(async (error: unknown) => {
        const canBeDamage = error instanceof NomadtreeError && error.code === "MALFORMED";
        if (!canBeDamage || (await upload.verifyContent())) {
          throw error;
        }
        return undefined;
      });
    return upload.storeStatus(response);
  }
}

/** One attachment during its upload. An erasure or another subject can take it away at any time. */
class Upload {
  readonly attachment: Attachment;
  readonly #storeName: string;
  readonly #epoch: number;

  constructor(
    private readonly local: LocalState,
    readonly record: LocalAttachment,
  ) {
    this.attachment = parseAttachment(record.attachment);
    this.#storeName = local.store.name;
    this.#epoch = local.outbox.attachments.epoch;
  }

  /** Runs `action` under the state lock, unless the attachment is gone. */
  access<T>(action: (held: OutboxAttachments) => Promise<T>): Promise<T | undefined> {
    return this.local.runExclusive(() => {
      const { store, outbox } = this.local;
      const exists = store.name === this.#storeName && outbox.attachments.findRecord(this.record);
      return exists ? action(outbox.attachments) : undefined;
    });
  }

  change(action: (held: OutboxAttachments) => Promise<void>): Promise<void> {
    return this.access(async (held) => {
      await action(held);
      this.local.changeListeners.publish("attachmentsChanged");
    });
  }

  /** Returns whether the server has stored it. */
  async storeStatus(response: UploadAttachmentResponse | undefined): Promise<boolean> {
    if (response?.status === Status.STORED) {
      const stored = { storedAt: response.timestamp, storedEpoch: this.#epoch, isDamaged: false };
      await this.change((held) => held.updateRecord(this.record, stored));
    } else if (response?.status === Status.UNUSED) {
      await this.change((held) => held.deleteRecords([this.record]));
    } else if (response?.status === Status.DEFERRED) {
      await this.access(async (held) => {
        if (await held.tryDeleteAttachedAgain(this.record)) {
          this.local.changeListeners.publish("attachmentsChanged");
        }
      });
    }
    return response?.status === Status.STORED;
  }

  /** Returns whether the content has its hash. If it is there and has not, records the damage. */
  async verifyContent(): Promise<boolean> {
    const isIntact =
      (await this.access((held) => held.readIntactContent(this.record))) !== undefined;
    if (isIntact === this.record.isDamaged) {
      await this.change((held) => held.updateRecord(this.record, { isDamaged: !isIntact }));
    }
    return isIntact;
  }
}
