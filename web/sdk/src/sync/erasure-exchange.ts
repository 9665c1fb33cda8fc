import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { queryStatus } from "../attachments/attachment-transfer.js";
import * as api from "../generated/nomadtree/v1/api_pb.js";
import { UploadAttachmentResponse_Status as Status } from "../generated/nomadtree/v1/attachment_pb.js";
import {
  OutboxRecordSchema,
  type ErasureNotice,
  type OutboxRecord,
} from "../generated/nomadtree/v1/erasure_pb.js";
import { TransactionSchema } from "../generated/nomadtree/v1/transaction_pb.js";
import { NomadtreeError } from "../model/errors.js";
import { PROTOCOL_VERSION } from "../model/limits.js";
import type { SyncState } from "../state/sync-state.js";
import type { OutboxEntry } from "../store/outbox-entry.js";
import { LinkError, ServerError, streamFrames, type Call } from "./connection.js";
import type { LinkEstimator } from "./link-estimator.js";

const SCAN_PAGE_SIZE = 256;

/**
 * The end of a sync whose download has brought an `ErasureNotice`, as the Java SDK's
 * `ErasureExchange`: the server redacts the store's transactions, the store rewrites its files, and a
 * last request acknowledges that. After a failure the sync still counts as complete, and the next one
 * gets the notice again.
 */
export class ErasureExchange {
  /** @param request that of the download */
  constructor(
    private readonly state: SyncState,
    private readonly link: LinkEstimator,
    private readonly call: Call,
    private readonly request: api.SyncRequest,
  ) {}

  /** Returns whether the sync needs another download first. */
  async run({ erasures: notice, watermark, epoch }: api.SyncEnd): Promise<boolean> {
    if (!notice || watermark < notice.revision || this.state.canRecoverLostWork) {
      return false;
    }
    if (notice.needsWholeDownload && this.request.cursor.length > 0) {
      await this.state.restartDownload(false);
      return true;
    }
    try {
      const { homeKey } = this.request;
      const formerRevision = this.request.erasures?.revision ?? 0n;
      for await (const records of this.#listCandidates(notice)) {
        const reply = await this.#sendRequest(epoch, formerRevision, records);
        await this.state.storeRedacted(homeKey, reply.erasures?.records ?? []);
      }
      await this.#deleteErasedAttachments();
      if (await this.state.tryPurgeFiles(homeKey, notice.revision)) {
        await this.#sendRequest(epoch, notice.revision, []);
      }
    } catch (error) {
      if (!(error instanceof NomadtreeError)) {
        throw error;
      }
    }
    return false;
  }

  /** Deletes the attachments whose erasure only the server knows of. */
  async #deleteErasedAttachments(): Promise<void> {
    const { homeKey } = this.request;
    try {
      for (const record of await this.state.listUncheckedAttachments(homeKey)) {
        if ((await queryStatus(this.call, record)).status === Status.UNUSED) {
          await this.state.deleteAttachment(homeKey, record);
        }
      }
    } catch (error) {
      // A cluster without an archive answers no upload.
      if (!(error instanceof NomadtreeError && error.code === "UNSUPPORTED_VERSION")) {
        throw error;
      }
    }
  }

  /** Yields the entries that can have erased values, in batches that the link can carry. */
  async *#listCandidates({ placementKeys }: ErasureNotice): AsyncGenerator<OutboxRecord[]> {
    const keys = new Set(placementKeys);
    let batch: OutboxRecord[] = [];
    let byteCount = 0;
    for (let sequence: bigint | undefined = 1n; sequence;) {
      const page = await this.state.readEntries(this.request.homeKey, sequence, SCAN_PAGE_SIZE);
      for (const entry of page.filter(({ bytes }) => keys.size === 0 || containsKey(bytes, keys))) {
        byteCount += entry.bytes.length;
        if (batch.length > 0 && byteCount > this.link.uploadBytes) {
          yield batch;
          batch = [];
          byteCount = entry.bytes.length;
        }
        batch.push(this.#createRecord(entry));
      }
      const last: OutboxEntry | undefined = page.at(-1);
      sequence = last && last.sequence + 1n;
    }
    if (batch.length > 0) {
      yield batch;
    }
  }

  #createRecord({ sequence, bytes, verdict, verdictMessage }: OutboxEntry): OutboxRecord {
    const isResolved =
      verdict && verdict.status !== "committed" && !this.state.isUnresolved(sequence);
    return create(OutboxRecordSchema, {
      transaction: fromBinary(TransactionSchema, bytes),
      verdict: verdictMessage,
      isResolved,
    });
  }

  async #sendRequest(
    epoch: number,
    revision: bigint,
    records: OutboxRecord[],
  ): Promise<api.SyncEnd> {
    const request = create(api.SyncRequestSchema, {
      protocolVersion: PROTOCOL_VERSION,
      homeKey: this.request.homeKey,
      epoch,
      skipDownload: true,
      erasures: {
        revision,
        records,
        knowsErasedOperations: true,
        hasUnerasableCopy: this.request.erasures?.hasUnerasableCopy,
      },
    });
    const body = toBinary(api.SyncRequestSchema, request);
    const call = { ...this.call, uploadMillis: this.link.getUploadMillis(body.length) };
    let end: api.SyncEnd | undefined;
    for await (const { kind } of streamFrames(call, "/v1/sync", body, api.SyncFrameSchema)) {
      if (kind.case === "error") {
        throw new ServerError(kind.value);
      }
      end = kind.case === "end" ? kind.value : end;
    }
    if (!end) {
      throw new LinkError("the reply has no end frame");
    }
    return end;
  }
}

const NODE_ID_LENGTH = 20;
/** The tag of `Insert.placement_key`. */
const PLACEMENT_KEY_TAG = 0x21;

/** As `PlacementKeyScanner` in Java. A node ID begins with its key, after its length. */
function containsKey(transaction: Uint8Array, keys: ReadonlySet<bigint>): boolean {
  const view = new DataView(transaction.buffer, transaction.byteOffset, transaction.length);
  return transaction
    .subarray(0, -8)
    .some(
      (prefix, index) =>
        (prefix === NODE_ID_LENGTH || prefix === PLACEMENT_KEY_TAG) &&
        keys.has(view.getBigUint64(index + 1, prefix === PLACEMENT_KEY_TAG)),
    );
}
