import { create, toBinary } from "@bufbuild/protobuf";
import { dequal } from "dequal";
import type { DeviceAttachments } from "../attachments/device-attachments.js";
import { WatchFrameSchema, WatchRequestSchema } from "../generated/nomadtree/v1/watch_pb.js";
import { describeError } from "../model/errors.js";
import { sleep } from "../model/waiting.js";
import { callListener } from "../state/listeners.js";
import type { LocalState } from "../state/local-state.js";
import { LinkError, ServerError, streamFrames, type Call } from "./connection.js";
import { Failover } from "./failover.js";
import type { Synchronizer } from "./synchronizer.js";

/**
 * `online`: the last sync completed. `offline`: no node answers. `failed`: the server or the store
 * reported an error that a quick retry does not fix, such as a rejected token.
 */
export type SyncStatus =
  | { readonly state: "connecting" | "online" }
  | { readonly state: "offline" | "failed"; readonly error: unknown };

/** Applies after the first frame. The server sends a heartbeat every 20 seconds. */
const WATCH_IDLE_TIMEOUT_MILLIS = 75_000;
const FAILURE_DELAY_MILLIS = 30_000;

/**
 * A dismissal changes no node, so the watch stream does not report it. A tab that relies on
 * another's stream would not notice an outage.
 */
const POLL_MILLIS = 15_000;

/**
 * Syncs after each save, and whenever the server's watch stream reports a change in scope. Tabs and
 * workers share one stream, and a hidden tab has none,
 * because a browser opens only six HTTP/1.1 connections to one node.
 */
export class AutoSync {
  readonly #stopSignal: AbortSignal;
  #status: SyncStatus = { state: "connecting" };
  /** Aborted to end the current sync, stream and delays, and start them anew. */
  #round = new AbortController();
  #syncRequest = new AbortController();
  #uploadRequest = new AbortController();
  /** Aborted to open the stream anew. */
  #stream = new AbortController();
  /** Aborted to end the delay after a rejected stream. */
  #streamDelay = new AbortController();
  /** Since the last frame of a stream. */
  #streamRejectionCount = 0;
  #isWaitingForStream = false;
  #subscriptions: unknown;

  constructor(
    private readonly local: LocalState,
    private readonly synchronizer: Synchronizer,
    private readonly attachments: DeviceAttachments,
    private readonly onStatus: (status: SyncStatus) => void,
    signal: AbortSignal,
  ) {
    this.#stopSignal = AbortSignal.any([signal, synchronizer.closingSignal]);
  }

  async run(): Promise<void> {
    const restart = () => this.#round.abort();
    let { lastSequence } = this.local.outbox;
    let { scope } = this.local.store.state;
    const removeListener = this.local.changeListeners.add((cause) => {
      if (!dequal(scope, this.local.store.state.scope)) {
        // A stream keeps the grants of the token that opened it.
        this.#stream.abort();
        scope = this.local.store.state.scope;
      }
      if (
        cause === "subjectChanged" ||
        !dequal(this.#subscriptions, this.local.store.state.subscriptions)
      ) {
        restart();
      } else if (
        cause === "cacheReset" ||
        (cause !== "retryQueued" && this.local.outbox.lastSequence !== lastSequence)
      ) {
        // Another tab's save counts too, since that tab can close before it has synced.
        this.#syncRequest.abort();
      }
      lastSequence = this.local.outbox.lastSequence;
    });
    this.#stopSignal.addEventListener("abort", restart);
    if (typeof document !== "undefined") {
      const options = { signal: this.#stopSignal };
      document.addEventListener("visibilitychange", restart, options);
      addEventListener("online", restart, options);
      addEventListener("offline", restart, options);
    }
    while (!this.#stopSignal.aborted) {
      this.#round = new AbortController();
      this.#subscriptions = this.local.store.state.subscriptions;
      const { signal } = this.#round;
      const isHidden = typeof document !== "undefined" && document.hidden;
      await Promise.all([
        this.#runSyncs(signal),
        this.#runUploads(signal),
        isHidden || this.#runWatch(signal),
      ]);
    }
    removeListener();
  }

  async #runSyncs(signal: AbortSignal): Promise<void> {
    const options = { timeoutMillis: Infinity, signal };
    const reportOutage = (error: unknown) => this.#setStatus({ state: "offline", error });
    while (!signal.aborted) {
      // A request that arrives during the sync causes another.
      const request = (this.#syncRequest = new AbortController());
      let delayMillis = Infinity;
      try {
        if ((await this.synchronizer.sync(options, reportOutage)).isComplete) {
          // The token works again. A stream that alone keeps failing has to wait.
          if (this.#status.state === "failed" || this.#streamRejectionCount === 1) {
            this.#streamDelay.abort();
          }
          this.#setStatus({ state: "online" });
        }
        if (this.local.outbox.unresolved.length > 0 || this.#isWaitingForStream) {
          delayMillis = POLL_MILLIS;
        }
      } catch (error) {
        this.#setStatus({ state: "failed", error });
        delayMillis = FAILURE_DELAY_MILLIS;
      }
      this.#uploadRequest.abort();
      await sleep(delayMillis, signal, request.signal);
    }
  }

  /** Uploads the pending attachments after each sync. One whose download fails has stored its verdicts. */
  async #runUploads(signal: AbortSignal): Promise<void> {
    while (!signal.aborted) {
      await sleep(Infinity, signal, this.#uploadRequest.signal);
      this.#uploadRequest = new AbortController();
      try {
        if (this.attachments.listPending().length > 0) {
          await this.attachments.uploadAll({ timeoutMillis: Infinity, signal });
        }
      } catch (error) {
        this.#setStatus({ state: "failed", error });
        await sleep(FAILURE_DELAY_MILLIS, signal);
        this.#syncRequest.abort();
      }
    }
  }

  async #runWatch(signal: AbortSignal): Promise<void> {
    const { storage, store } = this.local;
    const watchChanges = (lostSignal = signal) => {
      this.#isWaitingForStream = false;
      this.#stream = new AbortController();
      return this.#watchChanges(AbortSignal.any([signal, lostSignal, this.#stream.signal]));
    };
    while (!signal.aborted) {
      this.#isWaitingForStream = true;
      await (
        storage.runPreemptible?.(`watch/${store.name}`, watchChanges, signal) ?? watchChanges()
      ).catch(() => sleep(FAILURE_DELAY_MILLIS, signal));
    }
    this.#isWaitingForStream = false;
  }

  async #watchChanges(signal: AbortSignal): Promise<void> {
    // Only a sync decides the status, and it also keeps the replica current without the stream.
    const requestSync = () => this.#syncRequest.abort();
    const failover = new Failover(this.synchronizer.endpoint, requestSync);
    try {
      await failover.run((call) => this.#readStream(call, failover), {
        timeoutMillis: Infinity,
        signal,
      });
    } catch {
      this.#streamRejectionCount++;
      this.#streamDelay = new AbortController();
      requestSync();
      await sleep(FAILURE_DELAY_MILLIS, signal, this.#streamDelay.signal);
    }
  }

  async #readStream(call: Call, failover: Failover): Promise<never> {
    const { subscriptions } = this.local.store.state;
    const body = toBinary(WatchRequestSchema, create(WatchRequestSchema, { subscriptions }));
    for await (const { kind } of streamFrames(call, "/v1/watch", body, WatchFrameSchema)) {
      if (kind.case === "error") {
        throw new ServerError(kind.value);
      }
      call.idleTimeoutMillis = WATCH_IDLE_TIMEOUT_MILLIS;
      // The next stream again gets the shortest timeout for its first frame.
      failover.timeoutCount = 0;
      failover.recordProgress();
      this.#streamRejectionCount = 0;
      const timestamp = kind.value?.timestamp;
      if (timestamp === 0n || (timestamp ?? 0n) > this.local.store.state.watermark) {
        this.#syncRequest.abort();
      }
    }
    throw new LinkError("the watch stream ended");
  }

  #setStatus(status: SyncStatus): void {
    if (!isSameStatus(status, this.#status) && !this.#stopSignal.aborted) {
      this.#status = status;
      callListener(this.onStatus, status);
    }
  }
}

/** An outage is one status, although its error differs from node to node. */
function isSameStatus(left: SyncStatus, right: SyncStatus): boolean {
  return left.state === "failed" && right.state === "failed"
    ? describeError(left.error) === describeError(right.error)
    : left.state === right.state;
}
