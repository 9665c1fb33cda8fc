import { checkFormat, NomadtreeError } from "../model/errors.js";
import { drawTokenNumber } from "../model/token-subject.js";
import { MAX_TIMER_MILLIS, sleep, waitUnlessAborted } from "../model/waiting.js";
import { LinkError, ServerError, type Call } from "./connection.js";

/** How a client reaches the cluster. A function is called before each request. */
export interface ClientOptions {
  /** The base URLs of the nodes. */
  readonly urls: readonly string[] | (() => readonly string[]);
  /** The bearer token. A function is called once more if the server rejects its token. */
  readonly token: string | (() => string | Promise<string>);
  /** Replaces the global `fetch`, to record, throttle or drop requests. */
  readonly fetch?: typeof fetch;
}

export interface RequestOptions {
  /** How long to keep trying. The default is 30,000, and `Infinity` is allowed. */
  readonly timeoutMillis?: number;
  /** Ends the attempts early, like the timeout. */
  readonly signal?: AbortSignal;
}

/** What the operations of one client share, so that they stay with a working node. */
export interface Endpoint {
  readonly options: ClientOptions;
  urlIndex: number;
  /** Half of the clients move down the list, so that a failed node's go to two others. */
  readonly isReversed: boolean;
}

export const DEFAULT_TIMEOUT_MILLIS = 30_000;
const TOKEN_RETRY_MILLIS = 30_000;
/** The server sends a frame at least every second while it works. */
export const MIN_IDLE_TIMEOUT_MILLIS = 3000;
const MAX_IDLE_TIMEOUT_DOUBLINGS = 4;
export const MAX_IDLE_TIMEOUT_MILLIS = MIN_IDLE_TIMEOUT_MILLIS << MAX_IDLE_TIMEOUT_DOUBLINGS;
/** A token counts as rejected once this many nodes, or a majority, have rejected it. */
const MAX_REJECTING_NODE_COUNT = 3;
const MIN_BACKOFF_MILLIS = 40;
const MAX_BACKOFF_MILLIS = 5000;
const BACKOFF_DIVISOR = 3;
/** A connection that is refused, or has no network, fails sooner. */
const MIN_OVERLOAD_WAIT_MILLIS = 500;
const OVERLOAD_BACKOFF_FACTOR = 5;
const MAX_OVERLOAD_BACKOFF_MILLIS = 10_000;

export function createEndpoint(options: ClientOptions): Endpoint {
  return {
    options,
    urlIndex: Math.floor(Math.random() * 2 ** 30),
    isReversed: Math.random() >= 0.5,
  };
}

/**
 * The retry policy of one operation: which node to call, for how long, and how long to wait after a
 * failure. The backoff is a jittered fraction of the time since the last progress. It therefore
 * grows exponentially, yet adds at most a third to a short outage such as a leader election.
 */
export class Failover {
  /** Describes the most recent transient failure. */
  lastFailure: string | undefined;
  /** The timeouts that the idle timeout reflects. An operation can continue an earlier one's. */
  timeoutCount = 0;
  readonly #rejectingUrls = new Set<string>();
  #calledUrlIndex = 0;
  #urlCount = 1;
  #distinctUrlCount = 1;
  #deadlineMillis = Infinity;
  #failureCount = 0;
  #firstFailureMillis = 0;
  #hasRenewedToken = false;
  #hasExpired = false;

  /** @param onOutage is called with each failure, once every URL has failed */
  constructor(
    private readonly endpoint: Endpoint,
    private readonly onOutage?: (failure: NomadtreeError) => void,
  ) {}

  /**
   * Repeats `attempt` until it returns a result. Returns undefined if the timeout expires or a
   * signal aborts first, and throws a failure after which no retry can succeed.
   */
  async run<T>(
    attempt: (call: Call) => Promise<T | undefined>,
    { timeoutMillis = DEFAULT_TIMEOUT_MILLIS, signal: callerSignal }: RequestOptions,
    ownerSignal?: AbortSignal,
  ): Promise<T | undefined> {
    checkFormat(timeoutMillis >= 0, `timeoutMillis ${timeoutMillis} is not a number from 0`);
    this.#deadlineMillis = performance.now() + timeoutMillis;
    const controller = new AbortController();
    const { signal } = controller;
    const abort = () => controller.abort();
    for (const source of [callerSignal, ownerSignal]) {
      source?.addEventListener("abort", abort, { signal });
      if (source?.aborted) {
        abort();
      }
    }
    const expire = () => {
      this.#hasExpired = true;
      abort();
    };
    const timer = timeoutMillis <= MAX_TIMER_MILLIS ? setTimeout(expire, timeoutMillis) : undefined;
    try {
      let result;
      while (result === undefined && !signal.aborted) {
        result = await this.#runAttempt(attempt, signal);
      }
      return result;
    } finally {
      clearTimeout(timer);
      abort();
    }
  }

  /** Resets the backoff. */
  recordProgress(): void {
    this.#failureCount = 0;
    this.#hasRenewedToken = false;
    this.#rejectingUrls.clear();
  }

  /** Lowers the idle timeout as far as it still exceeds a complete request's `elapsedMillis`. */
  recordReplyEnd(elapsedMillis: number): void {
    const doublingCount = 32 - Math.clz32(elapsedMillis / MIN_IDLE_TIMEOUT_MILLIS);
    this.timeoutCount = Math.min(this.timeoutCount, doublingCount * this.#urlCount);
  }

  async #runAttempt<T>(attempt: (call: Call) => Promise<T>, signal: AbortSignal) {
    const startMillis = performance.now();
    let call: Call | undefined;
    try {
      call = await this.#createCall(signal);
      return await attempt(call);
    } catch (error) {
      if (signal.aborted && error === signal.reason) {
        return undefined;
      }
      if (!(error instanceof NomadtreeError)) {
        throw error;
      }
      if (!error.isTransient && (await this.#handleRejection(error, call))) {
        return undefined;
      }
      if (!signal.aborted) {
        this.lastFailure = `${call?.url ?? "token"}: ${error.message}`;
        await sleep(this.#recordFailure(error, performance.now() - startMillis), signal);
      } else if (performance.now() - startMillis >= MIN_IDLE_TIMEOUT_MILLIS) {
        this.#switchNode(error);
      } else if (this.#hasExpired && error instanceof LinkError && !error.hasNodeAnswered) {
        // Otherwise operations with short timeouts would all wait for the same silent node.
        this.#leaveNode();
      }
      if (this.#hasExpired && call && error instanceof LinkError) {
        this.lastFailure ??= `${call.url}: no complete reply within the timeout`;
      }
      return undefined;
    }
  }

  async #createCall(signal: AbortSignal): Promise<Call> {
    const { options, urlIndex } = this.endpoint;
    const urls = typeof options.urls === "function" ? options.urls() : options.urls;
    const url = urls[urlIndex % urls.length];
    checkFormat(url !== undefined, "the list of node URLs is empty");
    this.#calledUrlIndex = urlIndex;
    this.#urlCount = urls.length;
    this.#distinctUrlCount = new Set(urls).size;
    // If every node seems silent, the link is more probably slow.
    const doublingCount = Math.floor(this.timeoutCount / urls.length);
    return {
      url,
      // After a failure, the cause is more probably the link or an overload.
      nextUrl:
        urls.length > 1 && this.#failureCount === 0 && this.timeoutCount < urls.length
          ? urls[(urlIndex + this.#computeStep()) % urls.length]
          : undefined,
      tokenNumber: drawTokenNumber(),
      token: await this.#getToken(signal),
      idleTimeoutMillis:
        MIN_IDLE_TIMEOUT_MILLIS << Math.min(doublingCount, MAX_IDLE_TIMEOUT_DOUBLINGS),
      uploadMillis: 0,
      getRemainingMillis: () => this.#deadlineMillis - performance.now(),
      signal,
      // A browser's fetch throws if it is called as a method of another object.
      fetch: async (input, init) => (options.fetch ?? fetch)(input, init),
    };
  }

  /** Returns the milliseconds to wait before the next request. */
  #recordFailure(failure: NomadtreeError, elapsedMillis: number): number {
    const nowMillis = performance.now();
    if (this.#failureCount++ === 0) {
      this.#firstFailureMillis = nowMillis;
    }
    this.#switchNode(failure);
    const hasUntriedUrl = this.#failureCount < this.#urlCount;
    if (!hasUntriedUrl && failure.isTransient) {
      this.onOutage?.(failure);
    }
    const outageMillis =
      hasUntriedUrl && failure instanceof LinkError ? 0 : nowMillis - this.#firstFailureMillis;
    const backoffMillis = Math.min(outageMillis / BACKOFF_DIVISOR, MAX_BACKOFF_MILLIS);
    const overloadMillis = this.#isProbableOverload(failure, elapsedMillis)
      ? Math.min(OVERLOAD_BACKOFF_FACTOR * elapsedMillis, MAX_OVERLOAD_BACKOFF_MILLIS)
      : 0;
    const requestedMillis = failure instanceof ServerError ? failure.retryAfterMillis : 0;
    return Math.max(
      drawJitter(Math.max(MIN_BACKOFF_MILLIS, backoffMillis, overloadMillis)),
      requestedMillis / 2 + drawJitter(requestedMillis),
    );
  }

  /**
   * A node that gets connections faster than it runs TLS handshakes leaves the oldest waiting, and
   * then closes them. `fetch` cannot abandon a connection before its handshake, so each quick retry
   * would displace another device. A timeout counts once most nodes have failed.
   */
  #isProbableOverload(failure: NomadtreeError, elapsedMillis: number): boolean {
    return (
      failure instanceof LinkError &&
      !failure.hasNodeAnswered &&
      elapsedMillis > MIN_OVERLOAD_WAIT_MILLIS &&
      (!failure.isTimeout || this.#failureCount > Math.max(1, this.#urlCount / 2))
    );
  }

  #switchNode(failure: NomadtreeError): void {
    if (failure instanceof LinkError && failure.isTimeout) {
      const maxCount = MAX_IDLE_TIMEOUT_DOUBLINGS * this.#urlCount;
      this.timeoutCount = Math.min(this.timeoutCount + 1, maxCount);
    }
    this.#leaveNode();
  }

  /** Concurrent operations that fail on one node advance the shared index only once. */
  #leaveNode(): void {
    if (this.endpoint.urlIndex === this.#calledUrlIndex) {
      this.endpoint.urlIndex += this.#computeStep();
    }
  }

  #computeStep(): number {
    const stride = computeStride(this.#urlCount);
    return this.endpoint.isReversed && this.#urlCount > 1 ? this.#urlCount - stride : stride;
  }

  /**
   * Throws a permanent `error`, unless another token or another node can succeed. Returns whether
   * the supplier has replaced a rejected token, or the operation has ended while waiting for that.
   */
  async #handleRejection(error: NomadtreeError, call: Call | undefined): Promise<boolean> {
    if (!call || error.code !== "UNAUTHENTICATED") {
      throw error;
    }
    if (!this.#hasRenewedToken) {
      this.#hasRenewedToken = true;
      const token = await this.#getToken(call.signal).catch((cause: unknown) => {
        if (!call.signal.aborted) {
          throw cause;
        }
        this.lastFailure = `${call.url}: ${error.message}`;
      });
      if (token !== call.token) {
        return true;
      }
    }
    // One node can be wrong, because of its clock or its copy of the provider's keys.
    const majorityCount = Math.floor(this.#distinctUrlCount / 2) + 1;
    if (
      this.#rejectingUrls.add(call.url).size >= Math.min(majorityCount, MAX_REJECTING_NODE_COUNT)
    ) {
      throw error;
    }
    return false;
  }

  /** Calls the token function until any call resolves, the first rejects, or `signal` aborts. */
  #getToken(signal: AbortSignal): Promise<string> {
    const { token } = this.endpoint.options;
    const readToken = async () => (typeof token === "function" ? await token() : token).trim();
    let timer: ReturnType<typeof setInterval>;
    const firstResult = new Promise<string>((resolve, reject) => {
      // A slow sign-in can reject the calls that overlap it, and still succeed.
      const repeatCall = () => void readToken().then(resolve, () => undefined);
      timer = setInterval(repeatCall, TOKEN_RETRY_MILLIS);
      readToken().then(resolve, reject);
    });
    return waitUnlessAborted(firstResult, signal).finally(() => clearInterval(timer));
  }
}

/** Returns between half of `millis` and all of it. */
function drawJitter(millis: number): number {
  return (millis * (1 + Math.random())) / 2;
}

/**
 * Returns the distance to the next URL. It spans a third of the list, because adjacent nodes often
 * fail together, and is coprime to `count`, so that every URL gets its turn.
 */
export function computeStride(count: number): number {
  let stride = Math.ceil(count / 3);
  while (computeGcd(stride, count) !== 1) {
    stride++;
  }
  return stride;
}

function computeGcd(left: number, right: number): number {
  return right === 0 ? left : computeGcd(right, left % right);
}
