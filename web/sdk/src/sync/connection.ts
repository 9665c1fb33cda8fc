import { create, fromBinary, type DescMessage, type MessageShape } from "@bufbuild/protobuf";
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

/** The destination of one request. */
export interface Call {
  readonly url: string;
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
  constructor(
    readonly detail: ErrorDetail,
    readonly retryAfterMillis = 0,
  ) {
    super(decodeErrorCode(detail), detail.message);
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
    const parts = [];
    for await (const part of streamBody(call, path, body)) {
      parts.push(part);
    }
    return fromBinary(replySchema, new Uint8Array(await new Blob(parts).arrayBuffer()));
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
    const response = await fetch(joinUrl(url, "/health"), {
      signal: probeSignal,
      cache: "no-store",
      redirect: "error",
    });
    await response.arrayBuffer();
    return response.ok;
  };
  return waitUnlessAborted(probe(), probeSignal)
    .catch(() => false)
    .finally(() => clearTimeout(timer));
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
      const isTimeout = controller.signal.aborted;
      const message = isTimeout ? `the node was silent for ${timeoutMillis} ms` : getReason(error);
      throw new LinkError(message, { isTimeout, hasNodeAnswered });
    } finally {
      cancelTimer();
    }
  };
  call.signal.throwIfAborted();
  call.signal.addEventListener("abort", abort);
  try {
    const response = await waitForNode(
      call.fetch(request.url, { ...request.init, signal: controller.signal }),
      call.idleTimeoutMillis + call.uploadMillis,
    );
    hasNodeAnswered = true;
    if (response.status !== 200 || !isProtobuf(response)) {
      throw await waitForNode(parseError(response));
    }
    const reader = response.body?.getReader();
    for (let part; reader && !(part = await waitForNode(reader.read())).done;) {
      yield part.value;
    }
  } finally {
    call.signal.removeEventListener("abort", abort);
    abort();
  }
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
    redirect: "error",
  };
  return { url: joinUrl(url, path), init };
}

function joinUrl(url: string, path: string): string {
  return url.replace(/\/$/, "") + path;
}

async function parseError(response: Response): Promise<NomadtreeError> {
  const retryAfter = response.headers.get("Retry-After") ?? "";
  const detail = isProtobuf(response)
    ? fromBinary(ErrorDetailSchema, new Uint8Array(await response.arrayBuffer()))
    : describeForeignReply(response.status);
  return new ServerError(detail, /^[0-9]{1,9}$/.test(retryAfter) ? Number(retryAfter) * 1000 : 0);
}

/** A reply from a proxy or a captive portal is transient, unless it rejects the size. */
function describeForeignReply(status: number): ErrorDetail {
  const [code, message] =
    status === 413
      ? [ErrorCode.LIMIT_EXCEEDED, "HTTP status 413: the request exceeds the size limit of a proxy"]
      : [ErrorCode.UNAVAILABLE, `HTTP status ${status} without a nomadtree reply`];
  return create(ErrorDetailSchema, { code, message });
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
