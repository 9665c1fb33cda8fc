/** Who is signed in. A real app would get its tokens from an identity provider. */
import { Device, parseSubject } from "@nomadtree/sdk";
import { IndexedDbStorage } from "@nomadtree/sdk/browser";
import { recordNotices } from "./notices.js";

export interface Session {
  readonly repName: string;
  readonly device: Device;
}

const REP_KEY = "rep";
const TOKEN_PREFIX = "token/";
const getTokenKey = (repName: string) => TOKEN_PREFIX + repName;

/** Takes a token, or a link that ends in one, and returns whether it names a rep. */
export function signIn(tokenOrLink: string): boolean {
  const token = tokenOrLink.trim().replace(/^.*#token=/, "");
  const repName = parseSubject(token);
  if (repName === "") {
    return false;
  }
  localStorage.setItem(getTokenKey(repName), token);
  // Each tab keeps its own rep, and a new tab starts as the last one who signed in.
  sessionStorage.setItem(REP_KEY, repName);
  localStorage.setItem(REP_KEY, repName);
  return true;
}

/**
 * Removes the token and the replica of every rep who is signed in on this browser. Unsent work,
 * drafts and notices stay, for their rep's next sign-in.
 */
export async function signOut(session: Session): Promise<void> {
  const repNames = Object.keys(localStorage)
    .filter((key) => key.startsWith(TOKEN_PREFIX))
    .map((key) => key.slice(TOKEN_PREFIX.length));
  repNames.forEach((repName) => localStorage.removeItem(getTokenKey(repName)));
  await session.device.close();
  for (const repName of new Set([session.repName, ...repNames])) {
    const device = await openDevice(repName);
    await device.resetCache();
    await device.close();
  }
  location.reload();
}

/** Opens the store of this tab's rep, unless nobody is signed in. */
export async function openSession(): Promise<Session | undefined> {
  const repName = sessionStorage.getItem(REP_KEY) ?? localStorage.getItem(REP_KEY);
  if (repName === null || localStorage.getItem(getTokenKey(repName)) === null) {
    return undefined;
  }
  sessionStorage.setItem(REP_KEY, repName);
  // A sign-out in another tab ends this session too.
  addEventListener("storage", () => {
    if (localStorage.getItem(getTokenKey(repName)) === null) {
      location.reload();
    }
  });
  const device = await openDevice(repName);
  recordNotices(device, repName);
  if (device.getSubscriptions().length === 0) {
    await device.subscribe(["/sales"]);
  }
  return { repName, device };
}

async function openDevice(repName: string): Promise<Device> {
  return Device.open(await IndexedDbStorage.open(repName), {
    urls: [location.origin],
    token: () => localStorage.getItem(getTokenKey(repName)) ?? "",
  });
}
