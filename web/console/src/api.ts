/** Requests to the node that served the page, with the token of this tab. */
import { base64Decode } from "@bufbuild/protobuf/wire";

const TOKEN_KEY = "console-token";
const TIMEOUT_MILLIS = 60_000;
const MAX_SEQUENCE_ATTEMPT_COUNT = 20;

export class ApiError extends Error {
  constructor(
    readonly status: number,
    message: string,
    readonly code?: string,
  ) {
    super(message);
  }
}

/** A JSON number that a binary float would round, or print differently. */
export class ExactNumber {
  constructor(readonly text: string) {}
}

export type Query = Record<string, string | number | undefined>;

export function findToken(): string | null {
  return sessionStorage.getItem(TOKEN_KEY);
}

/** Reads the token's claim, only to leave out buttons. The node checks each request. */
export function isAdministrator(): boolean {
  const payload = findToken()?.split(".")[1] ?? "";
  const claims = new TextDecoder().decode(base64Decode(payload));
  return (JSON.parse(claims) as { nomadtree_admin?: unknown }).nomadtree_admin === true;
}

export function signIn(token: string): void {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
  location.reload();
}

export function signOut(): void {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
}

/** Leaves out the parameters that are undefined or empty. */
export function formatTarget(path: string, query: Query): string {
  const parameters = Object.entries(query)
    .filter(([, value]) => value !== undefined && value !== "")
    .map(([name, value]) => `${name}=${encodeURIComponent(String(value))}`);
  return parameters.length === 0 ? path : `${path}?${parameters.join("&")}`;
}

export function createNoAnswerError(cause?: unknown): Error {
  return new Error(`The node at ${location.host} does not answer.`, { cause });
}

/** Sends a GET, or with `body` a POST, and returns the text of a successful reply. */
export async function requestText(target: string, body?: object): Promise<string> {
  const response = await fetch(target, {
    headers: { Authorization: `Bearer ${findToken() ?? ""}`, "Content-Type": "application/json" },
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
    ...(body && { method: "POST", body: JSON.stringify(body) }),
  }).catch((cause: unknown) => {
    throw createNoAnswerError(cause);
  });
  if (response.ok) {
    return response.text();
  }
  const error = (await response.json().catch(() => ({}))) as { message?: string; code?: string };
  throw new ApiError(
    response.status,
    error.message ?? `HTTP status ${response.status}`,
    error.code,
  );
}

export async function requestJson<T>(target: string, body?: object): Promise<T> {
  return JSON.parse(await requestText(target, body), preserveDigits) as T;
}

/** Sends `/v1/devices/update` with a sequence, and repeats it with a new one if that expires. */
export async function sendDeviceUpdate(subject: string, action: string): Promise<void> {
  for (let attemptCount = 1; ; attemptCount++) {
    const { sequence } = await requestJson<{ sequence: string }>("/v1/sequence", {
      target: "DEVICES",
    });
    try {
      await requestText("/v1/devices/update", { subject, action, sequence });
      return;
    } catch (error) {
      const hasExpired = error instanceof ApiError && error.code === "SEQUENCE_EXPIRED";
      if (!hasExpired || attemptCount === MAX_SEQUENCE_ATTEMPT_COUNT) {
        throw error;
      }
    }
  }
}

function preserveDigits(_key: string, value: unknown, context?: { source?: string }): unknown {
  const source = context?.source;
  return typeof value === "number" && source !== undefined && source !== String(value)
    ? new ExactNumber(source)
    : value;
}
