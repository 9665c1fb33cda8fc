import type { NomadtreeError } from "../model/errors.js";
import { toTimestamp, type Timestamp } from "../model/ids.js";
import type { Verdict } from "../model/transaction.js";
import type { LocalState } from "../state/local-state.js";
import { SyncState } from "../state/sync-state.js";
import type { Call } from "./connection.js";
import { Failover, type Endpoint, type RequestOptions } from "./failover.js";
import { HomeRouter } from "./home-router.js";
import { SyncSession } from "./sync-session.js";

export interface SyncOptions extends RequestOptions {
  /** Only gets the verdicts. The replica and its watermark do not change. */
  readonly uploadOnly?: boolean;
}

export interface SyncResult {
  /**
   * Whether every transaction queued before the sync has a verdict, and the replica is at a
   * watermark that covers every commit acknowledged before the sync.
   */
  readonly isComplete: boolean;
  readonly watermark: Timestamp;
  readonly pendingCount: number;
  /** Those that this sync received, in queue order. A concurrent sync can receive others. */
  readonly verdicts: readonly Verdict[];
  /** The most recent transient failure of an incomplete sync. */
  readonly lastFailure: string | undefined;
}

const SYNC_LOCK = "sync";

/**
 * Runs the syncs of one device. A store has one request in flight at a time, whichever tab sends
 * it. The lock is not held between requests, so a tab that waits out an outage blocks no other.
 */
export class Synchronizer {
  readonly #homeRouter = new HomeRouter();
  readonly #closing = new AbortController();
  readonly #runningSyncs = new Set<Promise<unknown>>();

  constructor(
    private readonly local: LocalState,
    readonly endpoint: Endpoint,
  ) {}

  get closingSignal(): AbortSignal {
    return this.#closing.signal;
  }

  /** @param onOutage as in `Failover`. Only an automatic sync has it */
  async sync(
    options: SyncOptions,
    onOutage?: (failure: NomadtreeError) => void,
  ): Promise<SyncResult> {
    this.closingSignal.throwIfAborted();
    const { local } = this;
    this.#homeRouter.selectNode(local.store.state.homeAddress, this.endpoint);
    const failover = new Failover(this.endpoint, onOutage);
    const isUploadOnly = options.uploadOnly ?? false;
    const state = new SyncState(local, onOutage !== undefined);
    const session = new SyncSession(state, failover, isUploadOnly, () => local.outbox.pending);
    const sendNextRequest = async (call: Call) => {
      const send = (lostSignal?: AbortSignal) => {
        state.lostLockSignal = lostSignal;
        const signal = lostSignal ? AbortSignal.any([call.signal, lostSignal]) : call.signal;
        return session.sendNextRequest({ ...call, signal });
      };
      const isComplete = await (local.storage.runPreemptible?.(SYNC_LOCK, send, call.signal) ??
        local.storage.runLocked(SYNC_LOCK, () => send(), call.signal));
      return isComplete || undefined;
    };
    const running = failover
      .run(sendNextRequest, options, this.closingSignal)
      .finally(() => session.storeEstimate());
    this.#runningSyncs.add(running);
    const isComplete = (await running.finally(() => this.#runningSyncs.delete(running))) ?? false;
    return {
      isComplete,
      watermark: toTimestamp(local.store.state.watermark),
      pendingCount: local.outbox.pending.length,
      verdicts: session.verdicts,
      lastFailure: isComplete ? undefined : failover.lastFailure,
    };
  }

  /** Resolves once the syncs that run now have ended. */
  async waitForSyncs(): Promise<void> {
    await Promise.allSettled(this.#runningSyncs);
  }

  /** Ends the running syncs as their timeouts would, and waits for them. */
  async close(): Promise<void> {
    this.#closing.abort(new Error("the device is closed"));
    await this.waitForSyncs();
  }
}
