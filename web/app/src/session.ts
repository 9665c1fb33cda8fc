/** Who is signed in. A real app would get its tokens from an identity provider. */
import { Device, parseSubject } from "@nomadtree/sdk";
import { IndexedDbStorage } from "@nomadtree/sdk/browser";
import initSqlite from "@sqlite.org/sqlite-wasm";
import { waitForItems, writeItem } from "./durable-items.js";
import { recordNotices } from "./notices.js";
import { reportInterruptedSaves } from "./photo-saves.js";

export interface Session {
  readonly repName: string;
  readonly device: Device;
}

const REP_KEY = "rep";
const TOKEN_PREFIX = "token/";
const getTokenKey = (repName: string) => TOKEN_PREFIX + repName;
/** Replaces a token from the start of a sign-out until the rep's replica is erased. */
const SIGNED_OUT = "";

const TOKEN_CHECK_TIMEOUT_MILLIS = 5000;

function findRepName(): string | null {
  return sessionStorage.getItem(REP_KEY) ?? localStorage.getItem(REP_KEY);
}

function findToken(repName: string): string | null {
  const token = localStorage.getItem(getTokenKey(repName));
  return token === SIGNED_OUT ? null : token;
}

function listRepNames(): string[] {
  return Object.keys(localStorage)
    .filter((key) => key.startsWith(TOKEN_PREFIX))
    .map((key) => key.slice(TOKEN_PREFIX.length));
}

/** Returns the `exp` claim in Unix milliseconds, or 0 if `token` has none. */
function parseExpiryMillis(token: string): number {
  try {
    const payload = (token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/");
    const { exp } = JSON.parse(atob(payload)) as { exp?: unknown };
    return typeof exp === "number" ? exp * 1000 : 0;
  } catch {
    return 0;
  }
}

export function hasExpiredToken(repName: string): boolean {
  const expiryMillis = parseExpiryMillis(findToken(repName) ?? "");
  return expiryMillis !== 0 && expiryMillis <= Date.now();
}

/**
 * A signature shorter than that of `storedToken` is truncated. The tablet's clock can be ahead, so
 * it rejects only a token that expires before `storedToken`.
 */
function isPlausibleReplacement(token: string, storedToken: string): boolean {
  const getSignatureLength = (jwt: string) => jwt.split(".")[2]?.length ?? 0;
  return (
    getSignatureLength(token) >= getSignatureLength(storedToken) &&
    parseExpiryMillis(token) >= Math.min(Date.now(), parseExpiryMillis(storedToken))
  );
}

/** Asks the node. Without an answer, it compares `token` with `storedToken`. */
async function isValidReplacement(token: string, storedToken: string): Promise<boolean> {
  const response = await fetch("/v1/nodes?node=/sales&depth=0", {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(TOKEN_CHECK_TIMEOUT_MILLIS),
  }).catch(() => undefined);
  if (!response || response.status >= 500) {
    return isPlausibleReplacement(token, storedToken);
  }
  // A valid token also gets status 403 if it has no grant on /sales itself.
  const reply = (await response.json().catch(() => ({}))) as { code?: string };
  return response.status !== 401 && reply.code !== "DEVICE_REVOKED";
}

/**
 * Takes a token, or a link that ends in one. Returns false and changes nothing if it names no rep,
 * or if it is invalid and would replace a sign-in.
 */
export async function signIn(tokenOrLink: string): Promise<boolean> {
  const token = tokenOrLink.trim().replace(/^.*#token=/, "");
  const repName = parseSubject(token);
  const storedToken = findToken(repName) ?? findToken(findRepName() ?? "");
  const isReplacement = storedToken !== null && storedToken !== token;
  if (repName === "" || (isReplacement && !(await isValidReplacement(token, storedToken)))) {
    return false;
  }
  localStorage.setItem(getTokenKey(repName), token);
  // Each tab keeps its own rep, and a new tab starts as the last one who signed in.
  sessionStorage.setItem(REP_KEY, repName);
  // If a kill loses the token, the app must not start as the former rep.
  writeItem(REP_KEY, repName);
  await waitForItems();
  return true;
}

/**
 * Removes the token and the replica of every rep who is signed in on this browser. Unsent work,
 * drafts and notices stay, for their rep's next sign-in.
 */
export async function signOut(session: Session): Promise<void> {
  for (const repName of new Set([...listRepNames(), session.repName])) {
    writeItem(getTokenKey(repName), SIGNED_OUT);
  }
  await session.device.close();
  await completeSignOut();
}

/**
 * Erases the replica of each rep whose sign-out has begun, also before a kill or in another tab. It
 * throws the first failure after it has tried them all, and the next call repeats those that failed.
 */
export async function completeSignOut(): Promise<void> {
  const failures: unknown[] = [];
  for (const repName of listRepNames().filter((each) => findToken(each) === null)) {
    await eraseReplica(repName).catch((failure: unknown) => failures.push(failure));
  }
  if (failures.length > 0) {
    throw failures[0];
  }
}

async function eraseReplica(repName: string): Promise<void> {
  const device = await openDevice(repName);
  try {
    // During each wait, the rep can have signed in again in another tab.
    if (findToken(repName) === null) {
      await device.resetCache();
      if (await device.hasPendingErasure()) {
        throw new Error("a part of the store is unreadable, and can hold unsent work");
      }
    }
  } finally {
    await device.close();
  }
  if (findToken(repName) === null) {
    writeItem(getTokenKey(repName), null);
  }
}

/** Opens the store of this tab's rep, unless nobody is signed in. */
export async function openSession(): Promise<Session | undefined> {
  const repName = findRepName();
  if (repName === null || findToken(repName) === null) {
    return undefined;
  }
  sessionStorage.setItem(REP_KEY, repName);
  // A sign-out in another tab ends this session too.
  addEventListener("storage", function reloadIfSignedOut() {
    if (findToken(repName) === null) {
      // A sign-out causes several events, and Chromium has crashed during overlapping reloads.
      removeEventListener("storage", reloadIfSignedOut);
      location.reload();
    }
  });
  const device = await openDevice(repName);
  recordNotices(device, repName);
  await reportInterruptedSaves(repName);
  if (device.getSubscriptions().length === 0) {
    await device.subscribe(["/sales"]);
  }
  return { repName, device };
}

let sqlite: ReturnType<typeof initSqlite> | undefined;

async function openDevice(repName: string): Promise<Device> {
  const storage = await IndexedDbStorage.open(repName, { sqlite: await (sqlite ??= initSqlite()) });
  // A notice must be on disk before the refusal that it replaces is deleted.
  const write = storage.write.bind(storage);
  storage.write = (...parameters) => waitForItems().then(() => write(...parameters));
  return Device.open(storage, {
    urls: [location.origin],
    token: () => findToken(repName) ?? "",
  });
}
