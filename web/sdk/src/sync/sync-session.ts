import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { dequal } from "dequal";
import type { LinkEstimate } from "../generated/nomadtree/client/store_pb.js";
import * as api from "../generated/nomadtree/v1/api_pb.js";
import { ErrorCode } from "../generated/nomadtree/v1/error_pb.js";
import { Omission, TransactionSchema } from "../generated/nomadtree/v1/transaction_pb.js";
import { NomadtreeError } from "../model/errors.js";
import type { TransactionId } from "../model/ids.js";
import { MAX_TIMER_MILLIS } from "../model/waiting.js";
import type { Verdict } from "../model/transaction.js";
import type { SyncState, Upload } from "../state/sync-state.js";
import type { OutboxEntry } from "../store/outbox-entry.js";
import { isOutOfSpace } from "../store/space-reserve.js";
import { ChunkAssembler } from "./chunk-assembler.js";
import {
  isNodeReachable,
  LinkError,
  sendRequest,
  ServerError,
  streamFrames,
  watchForFailure,
  type Call,
} from "./connection.js";
import { ErasureExchange } from "./erasure-exchange.js";
import type { Failover } from "./failover.js";
import { LinkEstimator } from "./link-estimator.js";
import { SyncStream } from "./sync-stream.js";
import { UnstoredUpload } from "./unstored-upload.js";
import { selectForRegistration, ValueUploader } from "./value-uploader.js";

/** A node ends a queued sync this long before its timeout, which is too short to queue again. */
const QUEUE_TIMEOUT_DELAY_MILLIS = 2000;
/** In an outage, a probe after each failure would double the connections. */
const DROPS_PER_FAILED_PROBE = 3;
/** A limit below it is more probably a proxy's fault, so the transaction stays pending. */
const MIN_OMITTED_BYTES = 16 << 10;

/** The requests of one sync. A session can be abandoned at any point. */
export class SyncSession {
  /** The verdicts that this session received, in queue order. */
  readonly verdicts: Verdict[] = [];
  readonly #assembler = new ChunkAssembler();
  readonly #values = new ValueUploader();
  readonly #link: LinkEstimator;
  #storedEstimate: LinkEstimate;
  #hasStartedResend = false;
  /** Whether the last probe succeeded. */
  #isReachable = false;
  #dropsUntilProbe = 1;
  #unstoredUpload: UnstoredUpload | undefined;
  /** The transaction whose size was rejected. The session sends a placeholder for it. */
  #oversizedId: TransactionId | undefined;
  #hasSearchedLostEntries = false;
  #hasVerifiedReplica = false;

  constructor(
    private readonly state: SyncState,
    private readonly failover: Failover,
    private readonly isUploadOnly: boolean,
    private readonly getPending: () => readonly OutboxEntry[],
  ) {
    this.#storedEstimate = state.linkEstimate;
    this.#link = new LinkEstimator(this.#storedEstimate);
    failover.timeoutCount = this.#storedEstimate.timeoutCount;
  }

  /** Stores what the session has learned about the link, if that has changed. */
  async storeEstimate(): Promise<void> {
    const estimate = this.#link.toEstimate(this.failover.timeoutCount);
    if (!dequal(estimate, this.#storedEstimate)) {
      this.#storedEstimate = estimate;
      await this.state.storeLinkEstimate(estimate);
    }
  }

  /** Sends one request, and returns whether the sync is complete. It needs the sync lock. */
  async sendNextRequest(call: Call): Promise<boolean> {
    await this.storeEstimate();
    if (!this.isUploadOnly && !this.#hasVerifiedReplica) {
      this.#hasVerifiedReplica = true;
      await this.state.verifyReplica();
    }
    const upload = await this.state.createUpload(
      this.#link.uploadBytes,
      call.token,
      call.tokenNumber,
    );
    if (!upload) {
      return false;
    }
    const { request, isLast } = upload;
    if (request.homeKey === 0n) {
      await this.#registerStore(call, request);
      return false;
    }
    if (this.#unstoredUpload) {
      const next = this.#unstoredUpload.selectNext(upload, this.#link.uploadBytes);
      const body = this.#encodeRequest(next);
      const uploadMillis = this.#link.getUploadMillis(body.length);
      const missing = await this.#unstoredUpload.sendRequest({ ...call, uploadMillis }, body, () =>
        this.#values.stopNamingTransactions(),
      );
      if (missing) {
        await this.#continueValueUpload(missing, next);
      }
      return false;
    }
    request.pageBytes = this.#link.pageBytes;
    if (this.#link.hasSmallestPages) {
      request.receivedParts = this.#assembler.beginRequest();
    }
    const remainingMillis = Math.max(1, Math.floor(call.getRemainingMillis()));
    request.timeoutMillis = remainingMillis <= MAX_TIMER_MILLIS ? remainingMillis : 0;
    // The server may have committed any pending entry already. A download that contained the
    // effect of a pending transaction would show it twice.
    request.skipDownload =
      !isLast ||
      this.isUploadOnly ||
      this.#namesTransaction(upload) ||
      (upload.entries.length > 0 && request.resumeToken.length > this.#link.uploadBytes);
    if (request.skipDownload) {
      request.resumeToken = new Uint8Array();
    }
    const stream = new SyncStream(upload, this.state, this.verdicts);
    try {
      if (!(await this.#exchangeFrames(call, upload, stream))) {
        return false;
      }
    } catch (error) {
      const pending = this.getPending();
      if (
        isOutOfSpace(error) &&
        upload.entries.some(({ transaction }) => transaction.id === pending[0]?.transaction.id)
      ) {
        this.#unstoredUpload = new UnstoredUpload(request.homeKey, [...pending], error);
        return false;
      }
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
    // A resumed download can have a watermark from before this session.
    const isReplicaCurrent =
      !request.skipDownload && request.resumeToken.length === 0 && this.state.areVerdictsCovered;
    const isComplete =
      isLast && (this.isUploadOnly || (isReplicaCurrent && !(await this.#recoverEntriesOnce())));
    this.#link.recordReplyEnd(isComplete);
    if (isComplete && stream.end) {
      return !(await new ErasureExchange(this.state, this.#link, call, request).run(stream.end));
    }
    return isComplete;
  }

  /** Returns whether the session has new transactions to upload. */
  async #recoverEntriesOnce(): Promise<boolean> {
    const isFirstCall = !this.#hasSearchedLostEntries;
    this.#hasSearchedLostEntries = true;
    return isFirstCall && this.state.queueRecoveredEntries();
  }

  async #registerStore(call: Call, { subscriptions }: api.SyncRequest): Promise<void> {
    const request = create(api.RegisterRequestSchema, {
      subscriptions: selectForRegistration(subscriptions),
    });
    const body = toBinary(api.RegisterRequestSchema, request);
    const { homeKey } = await sendRequest(call, "/v1/register", body, api.RegisterResponseSchema);
    if (homeKey === 0n) {
      throw new NomadtreeError("INTERNAL", "the server proposed home key 0");
    }
    await this.state.proposeHomeKey(homeKey);
    this.failover.recordProgress();
  }

  #encodeRequest(upload: Upload): Uint8Array {
    const transactions = this.#listTransactions(upload);
    return this.#values.encodeRequest(upload.request, transactions, this.#link);
  }

  #listTransactions({ entries }: Upload): Uint8Array[] {
    return entries.map(({ bytes, transaction }) =>
      transaction.id === this.#oversizedId ? encodePlaceholder(bytes) : bytes,
    );
  }

  #namesTransaction(upload: Upload): boolean {
    const transactions = this.#listTransactions(upload);
    return this.#values.findNamedTransaction(transactions, this.#link) !== undefined;
  }

  async #continueValueUpload(missing: api.MissingValue, upload: Upload): Promise<void> {
    if (!this.#values.tryContinueUpload(missing, upload, this.state.scope)) {
      await this.state.restartDownload(false);
    }
    this.failover.recordProgress();
    this.#link.recordProgress();
  }

  /** Returns false if the request failed in a way that the next one continues from. */
  async #exchangeFrames(call: Call, upload: Upload, stream: SyncStream): Promise<boolean> {
    const body = this.#encodeRequest(upload);
    const uploadMillis = this.#link.getUploadMillis(body.length);
    const watch = watchForFailure({ ...call, uploadMillis });
    const syncCall = { ...call, uploadMillis, failureSignal: watch.signal };
    const startMillis = performance.now();
    const getElapsedMillis = () => performance.now() - startMillis;
    let lastFrame: api.SyncFrame | undefined;
    let missing: api.MissingValue | undefined;
    try {
      for await (const frame of streamFrames(syncCall, "/v1/sync", body, api.SyncFrameSchema)) {
        if (!lastFrame) {
          this.#link.recordReplyStart(body.length, getElapsedMillis());
        }
        const { kind } = frame;
        if (
          lastFrame?.queued &&
          kind.case === "error" &&
          kind.value.code === ErrorCode.OVERLOADED
        ) {
          throw new ServerError(kind.value, QUEUE_TIMEOUT_DELAY_MILLIS);
        }
        lastFrame = frame;
        // A queue is a sign of overload, to which a probe would add.
        if (frame.queued) {
          watch.stop();
        }
        syncCall.idleTimeoutMillis = call.idleTimeoutMillis + (frame.queued?.nextFrameMillis ?? 0);
        if (kind.case === "missingValue") {
          missing = kind.value;
          continue;
        }
        if (kind.case === "end" && !stream.hasAllVerdicts) {
          this.#values.stopNamingTransactions();
        }
        if (kind.case !== "verdicts" && kind.case !== "error") {
          this.#values.endUpload();
        }
        const assembled = this.#assembler.processFrame(frame);
        if (!assembled) {
          this.failover.recordProgress();
        } else if (!stream.hasEnded && (await stream.processFrame(assembled))) {
          this.failover.recordProgress();
          this.#link.recordProgress();
        }
      }
      if (missing) {
        await this.#continueValueUpload(missing, upload);
        return false;
      }
      if (!stream.hasEnded) {
        throw new LinkError("the reply has no end frame");
      }
    } catch (error) {
      if (stream.hasEnded) {
        return true;
      }
      const isRevoked = error instanceof ServerError && error.code === "DEVICE_REVOKED";
      if (
        isRevoked &&
        stream.hasAllVerdicts &&
        !(await this.state.tryEraseReplica(upload.request.homeKey))
      ) {
        return false;
      }
      const isTooLarge =
        error instanceof ServerError && error.code === "LIMIT_EXCEEDED" && !lastFrame;
      if (isTooLarge && this.#tryReduceUpload(upload, body.length)) {
        return false;
      }
      if (error instanceof LinkError && !error.hasNodeAnswered) {
        const wasReachable = this.#isReachable;
        await this.#recordMissingReply(call, error, upload, body.length, getElapsedMillis());
        if (this.#isReachable && !wasReachable) {
          // An outage can have ended. Another node would cost a backoff and a second TLS handshake.
          return false;
        }
        throw new LinkError(error.message, {
          isTimeout: error.isTimeout,
          hasNodeAnswered: this.#isReachable,
        });
      } else if (error instanceof LinkError && !lastFrame?.queued && this.#link.recordDrop()) {
        if (stream.hasAllVerdicts) {
          await this.#reducePages(upload.request);
        } else {
          this.#link.reduceUploads(body.length);
        }
      }
      throw error;
    } finally {
      watch.stop();
    }
    this.failover.recordReplyEnd(getElapsedMillis());
    return true;
  }

  /**
   * `fetch` does not tell a dropped upload from an outage, which must not shrink the batches, so a
   * probe decides. After a long upload it would wait behind that upload's bytes, and is omitted.
   */
  async #recordMissingReply(
    call: Call,
    error: LinkError,
    upload: Upload,
    sentBytes: number,
    elapsedMillis: number,
  ): Promise<void> {
    const link = this.#link;
    const hasUpload = upload.entries.length > 0 || this.#values.isUploading;
    const isReducible = hasUpload || upload.request.resumeToken.length > 0;
    if (error.isTimeout && link.isUploadLong(sentBytes, elapsedMillis)) {
      link.recordUploadTimeout(sentBytes, elapsedMillis);
      if (hasUpload && link.recordDrop()) {
        link.reduceUploads(sentBytes);
      }
    } else if (isReducible && link.recordDrop() && --this.#dropsUntilProbe <= 0) {
      const wasReachable = this.#isReachable;
      this.#isReachable = await isNodeReachable(call);
      this.#dropsUntilProbe = this.#isReachable ? 1 : DROPS_PER_FAILED_PROBE;
      // With only the later probe, the end of an outage would look like a dropped upload.
      if (wasReachable && this.#isReachable) {
        if (hasUpload) {
          link.reduceUploads(sentBytes);
        } else {
          await this.#reducePages(upload.request);
        }
        if (error.isTimeout) {
          link.recordUploadTimeout(sentBytes, elapsedMillis);
        }
      }
    }
  }

  /** Returns whether the next request is smaller than the rejected one. */
  #tryReduceUpload(upload: Upload, requestBytes: number): boolean {
    const [first, second] = upload.entries;
    if (second || this.#namesTransaction(upload)) {
      return this.#link.tryHalveUpload(requestBytes);
    }
    if (
      !first ||
      first.transaction.id === this.#oversizedId ||
      first.bytes.length <= Math.max(MIN_OMITTED_BYTES, requestBytes / 2)
    ) {
      return false;
    }
    this.#oversizedId = first.transaction.id;
    return true;
  }

  async #reducePages({ resumeToken, skipDownload }: api.SyncRequest): Promise<void> {
    if (!skipDownload && this.#link.reducePages(resumeToken.length)) {
      await this.state.restartDownload(true);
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
      await this.state.enterEpoch(error.detail.epoch, error.detail.sharedThrough);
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

function encodePlaceholder(transaction: Uint8Array): Uint8Array {
  const message = fromBinary(TransactionSchema, transaction);
  return toBinary(TransactionSchema, { ...message, operations: [], omission: Omission.TOO_LARGE });
}
