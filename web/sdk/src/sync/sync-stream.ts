import { dequal } from "dequal";
import type { SyncEnd, SyncFrame, VerdictBatch } from "../generated/nomadtree/v1/api_pb.js";
import { NomadtreeError } from "../model/errors.js";
import type { Verdict } from "../model/transaction.js";
import type { DownloadPosition, SyncState, Upload } from "../state/sync-state.js";
import { attachVerdict, type DecidedEntry } from "../store/outbox-entry.js";
import { decodeRedirects } from "../wire/transaction-codec.js";
import { decodeTransactionId } from "../wire/value-codec.js";
import { decodeCommitted } from "../wire/verdict-codec.js";
import { ServerError } from "./connection.js";
import { expandScope } from "./value-uploader.js";

/** On a full store, one write of verdicts must fit into `WRITE_BLOCK_COUNT` blocks of the reserve. */
const MAX_WRITTEN_VERDICT_COUNT = 500;

/**
 * Consumes the reply to one sync request. Verdicts are stored as they arrive. Chunks are buffered
 * until a resume token makes them worth staging, so a short download is a single write.
 */
export class SyncStream {
  end: SyncEnd | undefined;
  #chunks: Uint8Array[] = [];
  #position: DownloadPosition;
  #verdictCount = 0;

  /** @param newVerdicts receives the verdicts that the device did not have */
  constructor(
    private readonly upload: Upload,
    private readonly state: SyncState,
    private readonly newVerdicts: Verdict[],
  ) {
    this.#position = upload.request;
  }

  get hasEnded(): boolean {
    return this.end !== undefined;
  }

  get hasAllVerdicts(): boolean {
    return this.#verdictCount === this.upload.entries.length;
  }

  /** Returns whether the frame made durable progress. Throws if the stream must be abandoned. */
  async processFrame({ kind }: SyncFrame): Promise<boolean> {
    switch (kind.case) {
      case "verdicts":
        await this.#storeVerdicts(kind.value);
        if (kind.value.rules) {
          await this.state.storeRules(this.upload.request.homeKey, kind.value.rules);
        }
        return kind.value.verdicts.length > 0;
      case "chunk":
        this.#checkAllVerdicts();
        this.#chunks.push(kind.value);
        return false;
      case "resumeToken": {
        this.#checkAllVerdicts();
        const chunks = this.#chunks.splice(0);
        await this.state.stageChunks(this.#position, chunks, kind.value);
        this.#position = { ...this.#position, resumeToken: kind.value };
        return chunks.length > 0;
      }
      case "end":
        this.#checkAllVerdicts();
        if (!this.upload.request.skipDownload) {
          await this.#applyDownload(kind.value);
        }
        this.end = kind.value;
        return true;
      case "error":
        throw new ServerError(kind.value);
      default:
        // Skipping a frame could skip a change.
        throw new NomadtreeError(
          "UNSUPPORTED_VERSION",
          "the server sent a sync frame of an unknown kind; update the SDK",
        );
    }
  }

  async #storeVerdicts({ verdicts, resolutions }: VerdictBatch): Promise<void> {
    let index = 0;
    for (
      ;
      index + MAX_WRITTEN_VERDICT_COUNT < verdicts.length;
      index += MAX_WRITTEN_VERDICT_COUNT
    ) {
      await this.#writeVerdicts(verdicts.slice(index, index + MAX_WRITTEN_VERDICT_COUNT), []);
    }
    await this.#writeVerdicts(verdicts.slice(index), resolutions);
  }

  async #writeVerdicts(
    verdicts: VerdictBatch["verdicts"],
    resolutions: VerdictBatch["resolutions"],
  ): Promise<void> {
    if (verdicts.length === 0 && resolutions.length === 0) {
      return;
    }
    const newlyDecided: DecidedEntry[] = [];
    const decided = verdicts.map((message, offset) => {
      const id = decodeTransactionId(message.transaction);
      const entry = this.upload.entries[this.#verdictCount + offset];
      if (entry?.transaction.id !== id) {
        throw new NomadtreeError("INTERNAL", `the verdict for transaction ${id} is out of order`);
      }
      const decidedEntry = attachVerdict(entry, message);
      if (!dequal(decidedEntry.verdict, entry.verdict)) {
        newlyDecided.push(decidedEntry);
      }
      return decidedEntry;
    });
    const resolved = new Map(
      resolutions.map(({ transaction, resolvedBy, dismissed, redirects }) => [
        decodeTransactionId(transaction),
        {
          resolvedBy: decodeCommitted(resolvedBy),
          dismissed,
          redirects: decodeRedirects(redirects),
        },
      ]),
    );
    await this.state.storeVerdicts(this.upload.request.homeKey, decided, newlyDecided, resolved);
    this.#verdictCount += decided.length;
    this.newVerdicts.push(...newlyDecided.map(({ verdict }) => verdict));
  }

  /** An uploaded transaction without a verdict may have committed below the watermark. */
  #checkAllVerdicts(): void {
    if (!this.hasAllVerdicts) {
      throw new NomadtreeError(
        "UNAVAILABLE",
        `the server decided ${this.#verdictCount} of ${this.upload.entries.length} uploaded transactions`,
      );
    }
  }

  async #applyDownload(end: SyncEnd): Promise<void> {
    try {
      await this.state.applyDownload(
        this.#position,
        this.#chunks,
        expandScope(end, this.upload.request.subscriptions),
      );
    } catch (error) {
      if (error instanceof NomadtreeError && error.code !== "STORE_FAILED") {
        // Resuming would fail on the same staged chunks.
        await this.state.restartDownload(true);
      }
      throw error;
    }
  }
}
