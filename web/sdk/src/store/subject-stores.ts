/**
 * The stores of the token subjects that share one storage. Each has its own home key, outbox and
 * replica, so no subject uploads or reads another's. The caller holds the state lock.
 */
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Subscription } from "../generated/nomadtree/v1/tree_pb.js";
import { DeviceStore, ignoreStoreFailure } from "./device-store.js";
import { callStorage } from "./storage-errors.js";
import type { Storage } from "./storage.js";

/**
 * Returns the store of `requestedSubject`, and records that it was used last. The first subject
 * gets the store that the storage had before.
 *
 * @param requestedSubject if it is empty, the subject that used the storage last
 * @param subscriptions those of a further subject's new store; the default is the first store's
 */
export async function openSubjectStore(
  storage: Storage,
  requestedSubject: string,
  subscriptions?: Subscription[],
): Promise<DeviceStore> {
  const first = await DeviceStore.load(storage, "");
  const subject = requestedSubject || first.state.lastSubject || first.state.subject;
  if (first.state.subject === "" && subject !== "") {
    first.state = { ...first.state, subject };
    // A full store must open, and its next write records the subject.
    await first.write({}).catch(ignoreStoreFailure);
  }
  const isFirst = subject === first.state.subject;
  const store = isFirst ? first : await DeviceStore.load(storage, formatStoreName(subject));
  if (store.state.subject !== subject) {
    await store.write({
      state: { subject, subscriptions: subscriptions ?? first.state.subscriptions },
    });
  }
  for (const loaded of new Set([first, store])) {
    await loaded.tryRepairIdentityCopy();
  }
  await recordLastSubject(storage, store);
  return store;
}

/** Records that the subject of `store` has used the storage last. */
export async function recordLastSubject(storage: Storage, store: DeviceStore): Promise<void> {
  const isFirst = store.name === "";
  const first = isFirst ? store : await DeviceStore.load(storage, "");
  const lastSubject = isFirst ? "" : store.state.subject;
  if (first.state.lastSubject !== lastSubject) {
    await first.write({ state: { lastSubject } });
  }
}

/** Returns the names of the stores whose identity has a copy. */
export async function listStoreNames(storage: Storage): Promise<string[]> {
  const keys = (await callStorage("read", async () => storage.listCopyKeys?.())) ?? [];
  return keys.flatMap((key) => /^(.*?)\/?identity$/.exec(key)?.[1] ?? []);
}

function formatStoreName(subject: string): string {
  return `subject-${bytesToHex(sha256(utf8ToBytes(subject))).slice(0, 32)}`;
}
