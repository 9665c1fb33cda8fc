import { create, toBinary } from "@bufbuild/protobuf";
import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import * as api from "../generated/nomadtree/v1/api_pb.js";
import { NomadtreeError } from "../model/errors.js";
import type { Verdict } from "../model/transaction.js";
import type { SyncState, Upload } from "../state/sync-state.js";
import { LinkError, sendRequest, ServerError, streamFrames, type Call } from "./connection.js";
import type { Failover } from "./failover.js";
import { SyncStream } from "./sync-stream.js";
import type { TransferLimits } from "./transfer-limits.js";

/** The requests of one sync. A session can be abandoned at any point. */
export class SyncSession {
  /** The verdicts that this session received, in queue order. */
  readonly verdicts: Verdict[] = [];
  #hasStartedResend = false;
  #hasQueuedRetries = false;

  constructor(
    private readonly state: SyncState,
    private readonly failover: Failover,
    private readonly limits: TransferLimits,
    private readonly isUploadOnly: boolean,
  ) {}

  /** Sends one request, and returns whether the sync is complete. It needs the sync lock. */
  async sendNextRequest(call: Call): Promise<boolean> {
    const upload = await this.state.createUpload(this.limits.uploadBytes);
    const { request, isLast } = upload;
    if (request.homeKey === 0n) {
      await this.#registerStore(call, request);
      return false;
    }
    request.pageBytes = this.limits.pageBytes;
    // The server may have committed any pending entry already. A download that contained the
    // effect of a pending transaction would show it twice.
    request.skipDownload = !isLast || this.isUploadOnly;
    try {
      await this.#exchangeFrames(call, upload);
    } catch (error) {
      if (error instanceof NomadtreeError && (await this.#tryRecover(error, request))) {
        return false;
      }
      if (error instanceof NomadtreeError && error.code === "HISTORY_PRUNED") {
        // A download without a cursor meets pruned history only if the horizon passed its watermark
        // while it ran. The same request then gets a later watermark.
        throw new NomadtreeError("UNAVAILABLE", error.message, { cause: error });
      }
      throw error;
    }
    this.limits.recordUpload();
    // A resumed download can have a watermark from before this session.
    const isReplicaCurrent = request.resumeToken.length === 0 && this.state.areVerdictsCovered;
    const isComplete =
      isLast && (this.isUploadOnly || (isReplicaCurrent && !(await this.#queueRetriesOnce())));
    if (isComplete) {
      this.limits.reset();
    }
    return isComplete;
  }

  /** Returns whether the session has new transactions to upload. */
  async #queueRetriesOnce(): Promise<boolean> {
    const isFirstCall = !this.#hasQueuedRetries;
    this.#hasQueuedRetries = true;
    return isFirstCall && this.state.queueAutomaticRetries(this.verdicts);
  }

  async #registerStore(call: Call, { subscriptions }: api.SyncRequest): Promise<void> {
    const request = create(api.RegisterRequestSchema, { subscriptions });
    const body = toBinary(api.RegisterRequestSchema, request);
    const { homeKey } = await sendRequest(call, "/v1/register", body, api.RegisterResponseSchema);
    if (homeKey === 0n) {
      throw new NomadtreeError("INTERNAL", "the server proposed home key 0");
    }
    await this.state.proposeHomeKey(homeKey);
    this.failover.recordProgress();
  }

  async #exchangeFrames(call: Call, upload: Upload): Promise<void> {
    const body = encodeUpload(upload);
    const stream = new SyncStream(upload, this.state, this.verdicts);
    try {
      for await (const frame of streamFrames(call, "/v1/sync", body, api.SyncFrameSchema)) {
        if (!stream.hasEnded && (await stream.processFrame(frame))) {
          this.failover.recordProgress();
          this.limits.recordProgress();
        }
      }
      if (!stream.hasEnded) {
        throw new LinkError("the reply has no end frame");
      }
    } catch (error) {
      if (stream.hasEnded) {
        return;
      }
      if (error instanceof LinkError && !stream.hasAllVerdicts) {
        this.limits.recordUploadDrop(body.length);
      } else if (error instanceof LinkError && error.hasReplyStarted) {
        this.limits.recordDownloadDrop();
      }
      throw error;
    }
  }

  /** Returns whether a different request can succeed, and prepares it. */
  async #tryRecover(error: NomadtreeError, request: api.SyncRequest): Promise<boolean> {
    const { code } = error;
    if (
      code === "EPOCH_CHANGED" &&
      error instanceof ServerError &&
      error.detail.epoch !== request.epoch
    ) {
      await this.state.enterEpoch(error.detail.epoch);
      return true;
    }
    if (code === "PREDECESSOR_UNKNOWN" && !this.#hasStartedResend) {
      this.#hasStartedResend = true;
      return this.state.startResend();
    }
    const isResumed = request.resumeToken.length > 0;
    const isUnusable = code === "CURSOR_INVALID" || code === "HISTORY_PRUNED";
    if (isUnusable && (isResumed || request.cursor.length > 0)) {
      await this.state.restartDownload(isResumed);
      return true;
    }
    return false;
  }
}

/** Appends the stored bytes of the transactions, since a resend must not differ by one field. */
function encodeUpload({ request, entries }: Upload): Uint8Array {
  const writer = new BinaryWriter().raw(toBinary(api.SyncRequestSchema, request));
  for (const { bytes } of entries) {
    writer.tag(api.SyncRequestSchema.field.transactions.number, WireType.LengthDelimited);
    writer.bytes(bytes);
  }
  return writer.finish();
}
