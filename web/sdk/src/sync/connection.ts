import { create, fromBinary, type DescMessage, type MessageShape } from "@bufbuild/protobuf";
import { concatBytes } from "@noble/hashes/utils.js";
import { sizeDelimitedDecodeStream } from "@bufbuild/protobuf/wire";
import {
  ErrorCode,
  ErrorDetailSchema,
  type ErrorDetail,
} from "../generated/nomadtree/v1/error_pb.js";
import { describeError, NomadtreeError } from "../model/errors.js";
import { waitUnlessAborted } from "../model/waiting.js";
import { decodeErrorCode } from "../wire/verdict-codec.js";

const PROTOBUF_TYPE = "application/x-protobuf";
const MAX_TIMER_DELAY_MILLIS = 250;
/** The nodes need as long to notice a failure. */
const FAILURE_PROBE_DELAY_MILLIS = 400;

type BodyParts = AsyncGenerator<Uint8Array<ArrayBuffer>, void>;

/** The destination of one request. */
export interface Call {
  readonly url: string;
  /** The node that a retry would use, if it may be asked whether this one has failed. */
  readonly nextUrl?: string | undefined;
  /** Aborts once that node has reported the failure. */
  readonly failureSignal?: AbortSignal;
  readonly token: string;
  /** From `drawTokenNumber`. */
  readonly tokenNumber: number;
  /** It is read before each wait for the node, so a consumer can change it between two frames. */
  idleTimeoutMillis: number;
  /** Added to the idle timeout until the reply begins, because `fetch` reports no upload progress. */
  readonly uploadMillis: number;
  /** Until the operation's timeout. It can be `Infinity`. */
  readonly getRemainingMillis: () => number;
  readonly signal: AbortSignal;
  readonly fetch: typeof fetch;
}

/** A node's error reply. */
export class ServerError extends NomadtreeError {
  /** It has a bigint, which `JSON.stringify` of the error would reject. */
  readonly #detail: ErrorDetail;

  constructor(
    detail: ErrorDetail,
    readonly retryAfterMillis = 0,
  ) {
    super(decodeErrorCode(detail), detail.message);
    this.#detail = detail;
  }

  get detail(): ErrorDetail {
    return this.#detail;
  }
}

/** A request that got no complete reply. */
export class LinkError extends NomadtreeError {
  readonly isTimeout: boolean;
  readonly hasNodeAnswered: boolean;

  constructor(message: string, { isTimeout = false, hasNodeAnswered = true } = {}) {
    super("UNAVAILABLE", message);
    this.isTimeout = isTimeout;
    this.hasNodeAnswered = hasNodeAnswered;
  }
}

/** Sends a request whose reply is one message. */
export async function sendRequest<Desc extends DescMessage>(
  call: Call,
  path: string,
  body: Uint8Array,
  replySchema: Desc,
): Promise<MessageShape<Desc>> {
  try {
    return fromBinary(replySchema, await joinParts(streamBody(call, path, body)));
  } catch (error) {
    throw toLinkError(error);
  }
}

/** Sends a request whose reply is a stream of messages. Leaving the loop ends the request. */
export async function* streamFrames<Desc extends DescMessage>(
  call: Call,
  path: string,
  body: Uint8Array,
  frameSchema: Desc,
): AsyncGenerator<MessageShape<Desc>> {
  try {
    yield* sizeDelimitedDecodeStream(frameSchema, streamBody(call, path, body));
  } catch (error) {
    throw toLinkError(error);
  }
}

/** Returns whether the node answers a request without a body. */
export async function isNodeReachable({
  url,
  fetch,
  signal,
  idleTimeoutMillis,
}: Call): Promise<boolean> {
  // Node.js can collect the signal of AbortSignal.timeout if only AbortSignal.any refers to it.
  const timeout = new AbortController();
  const timer = setTimeout(() => timeout.abort(), idleTimeoutMillis);
  const probeSignal = AbortSignal.any([signal, timeout.signal]);
  const probe = async () => {
    const request = { url: joinUrl(url, "/health"), init: { cache: "no-store" } } as const;
    const { response, parts } = await fetchReply(fetch, request, probeSignal);
    await joinParts(parts);
    return response.ok;
  };
  return waitUnlessAborted(probe(), probeSignal)
    .catch(() => false)
    .finally(() => clearTimeout(timer));
}

/**
 * If a sync is slow, this asks the next node whether the sync's node has failed, so that the sync
 * ends long before its idle timeout. It asks at most once, and not over a link known to be slow.
 */
export function watchForFailure(call: Call): { signal: AbortSignal; stop: () => void } {
  const failure = new AbortController();
  const stopped = new AbortController();
  const probe = async (nextUrl: string, address: string) => {
    const url = joinUrl(nextUrl, `/peer-failure?address=${encodeURIComponent(address)}`);
    const { parts } = await fetchReply(call.fetch, { url, init: {} }, stopped.signal);
    if (new TextDecoder().decode(await joinParts(parts)) === "failed\n") {
      failure.abort();
    }
  };
  const timer = setTimeout(() => {
    const address = findAddress(call.url);
    if (call.nextUrl !== undefined && address !== undefined && call.uploadMillis === 0) {
      // Without an answer, the sync goes on until its own timeout.
      probe(call.nextUrl, address).catch(() => undefined);
    }
  }, FAILURE_PROBE_DELAY_MILLIS);
  const stop = () => {
    clearTimeout(timer);
    stopped.abort();
  };
  return { signal: failure.signal, stop };
}

/** Returns "host:port", or undefined for a relative or invalid URL. */
export function findAddress(text: string): string | undefined {
  if (!URL.canParse(text)) {
    return undefined;
  }
  const { hostname, port, protocol } = new URL(text);
  return `${hostname.replace(/^\[|\]$/g, "")}:${port || (protocol === "https:" ? 443 : 80)}`;
}

async function* streamBody(call: Call, path: string, body: Uint8Array) {
  const request = createRequest(call, path, body);
  const controller = new AbortController();
  const abort = () => controller.abort();
  let hasNodeAnswered = false;
  // The timer runs only while the SDK waits for the node, and not while it stores a frame.
  const waitForNode = async <T>(promise: Promise<T>, timeoutMillis = call.idleTimeoutMillis) => {
    const cancelTimer = startIdleTimer(abort, timeoutMillis);
    try {
      return await waitUnlessAborted(promise, controller.signal);
    } catch (error) {
      if (call.failureSignal?.aborted) {
        throw new LinkError("the next node reports that this one has failed");
      }
      const isTimeout = controller.signal.aborted;
      const message = isTimeout ? `the node was silent for ${timeoutMillis} ms` : getReason(error);
      throw new LinkError(message, { isTimeout, hasNodeAnswered });
    } finally {
      cancelTimer();
    }
  };
  call.signal.throwIfAborted();
  call.signal.addEventListener("abort", abort);
  call.failureSignal?.addEventListener("abort", abort);
  try {
    const { response, parts } = await waitForNode(
      fetchReply(call.fetch, request, controller.signal),
      call.idleTimeoutMillis + call.uploadMillis,
    );
    hasNodeAnswered = true;
    if (response.status !== 200 || !isProtobuf(response)) {
      throw await waitForNode(parseError(response, parts));
    }
    for (let part; !(part = await waitForNode(parts.next())).done;) {
      yield part.value;
    }
  } finally {
    call.signal.removeEventListener("abort", abort);
    abort();
  }
}

/**
 * Returns a response and the parts of its body, which `signal` cancels. After a garbage collection,
 * the fetch of Node.js 20 no longer passes an abort on to the body if `redirect` is "error".
 */
async function fetchReply(
  fetch: Call["fetch"],
  { url, init }: { url: string; init: RequestInit },
  signal: AbortSignal,
): Promise<{ response: Response; parts: BodyParts }> {
  const response = await fetch(url, { ...init, signal, redirect: "error" });
  const reader = response.body?.getReader();
  const cancelBody = () => void reader?.cancel().catch(() => undefined);
  signal.addEventListener("abort", cancelBody, { once: true });
  if (signal.aborted) {
    cancelBody();
  }
  async function* readParts(): BodyParts {
    try {
      for (let part; reader && !(part = await reader.read()).done;) {
        yield part.value;
      }
      // A cancelled body ends like a complete one.
      signal.throwIfAborted();
    } finally {
      signal.removeEventListener("abort", cancelBody);
    }
  }
  return { response, parts: readParts() };
}

async function joinParts(parts: BodyParts): Promise<Uint8Array> {
  const receivedParts = [];
  for await (const part of parts) {
    receivedParts.push(part);
  }
  return concatBytes(...receivedParts);
}

/**
 * Returns a function that cancels the timer. One that fires late means that this thread was busy or
 * suspended, and the node's bytes can be waiting unread, so it starts once more.
 */
function startIdleTimer(onTimeout: () => void, timeoutMillis: number): () => void {
  const dueMillis = performance.now() + timeoutMillis;
  let timer = setTimeout(() => {
    if (performance.now() - dueMillis < MAX_TIMER_DELAY_MILLIS) {
      onTimeout();
    } else {
      timer = setTimeout(onTimeout, timeoutMillis);
    }
  }, timeoutMillis);
  return () => clearTimeout(timer);
}

function createRequest({ url, token }: Call, path: string, body: Uint8Array) {
  if (!URL.canParse(url) || !/^https?:/.test(url)) {
    throw new NomadtreeError("MALFORMED", `URL "${url}" is not an http or https URL`);
  }
  if (!/^[!-~]*$/.test(token)) {
    throw new NomadtreeError(
      "UNAUTHENTICATED",
      "token has white space or characters outside ASCII",
    );
  }
  const init: RequestInit = {
    method: "POST",
    headers: { Authorization: `Bearer ${token}`, "Content-Type": PROTOBUF_TYPE },
    body: body as Uint8Array<ArrayBuffer>,
  };
  return { url: joinUrl(url, path), init };
}

function joinUrl(url: string, path: string): string {
  return url.replace(/\/$/, "") + path;
}

async function parseError(response: Response, parts: BodyParts): Promise<NomadtreeError> {
  const retryAfter = response.headers.get("Retry-After") ?? "";
  const detail = isProtobuf(response)
    ? fromBinary(ErrorDetailSchema, await joinParts(parts))
    : describeForeignReply(response.status);
  return new ServerError(detail, /^[0-9]{1,9}$/.test(retryAfter) ? Number(retryAfter) * 1000 : 0);
}

/** A reply from a proxy or a captive portal is transient, unless it rejects the request's form. */
function describeForeignReply(status: number): ErrorDetail {
  const createDetail = (code: ErrorCode, text: string) =>
    create(ErrorDetailSchema, { code, message: `HTTP status ${status}${text}` });
  switch (status) {
    case 413:
      return createDetail(
        ErrorCode.LIMIT_EXCEEDED,
        ": the request exceeds the size limit of a proxy",
      );
    case 400:
    case 431:
      return createDetail(
        ErrorCode.MALFORMED,
        ": a proxy rejected the request; the token may exceed its header limit",
      );
    default:
      return createDetail(ErrorCode.UNAVAILABLE, " without a nomadtree reply");
  }
}

function isProtobuf(response: Response): boolean {
  return response.headers.get("Content-Type")?.startsWith(PROTOBUF_TYPE) ?? false;
}

function toLinkError(error: unknown): NomadtreeError {
  return error instanceof NomadtreeError ? error : new LinkError(getReason(error));
}

/** The fetch of Node.js says only "fetch failed", and has the reason in the error's cause. */
function getReason(error: unknown): string {
  return describeError(error instanceof Error ? (error.cause ?? error) : error);
}
