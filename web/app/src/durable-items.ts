/**
 * A browser writes `localStorage` to disk seconds later, so a kill or a power loss sets it back.
 * Each change is therefore also in IndexedDB, with a revision that tells which ones were lost.
 */
import { openDB, type IDBPDatabase } from "idb";

const REVISION_KEY = "revision";
const STORE_NAME = "items";

interface Change {
  readonly key: string;
  readonly value: string | null;
  readonly revision: number;
}

let database: IDBPDatabase | undefined;
let lastWrite: Promise<unknown> = Promise.resolve();

/** Repeats the changes that `localStorage` has lost. It must precede all other calls. */
export async function restoreItems(): Promise<void> {
  database = await openDB("nomadtree-app", 1, {
    upgrade: (created) => created.createObjectStore(STORE_NAME, { keyPath: "key" }),
  });
  const changes = (await database.getAll(STORE_NAME)) as Change[];
  for (const { key, value, revision } of changes.sort((a, b) => a.revision - b.revision)) {
    if (revision > readRevision()) {
      applyChange(key, value);
      tryWriteRevision(revision);
    }
  }
}

/** Sets an item of `localStorage`, or removes it if `value` is null. */
export function writeItem(key: string, value: string | null): void {
  applyChange(key, value);
  const change: Change = { key, value, revision: readRevision() + 1 };
  tryWriteRevision(change.revision);
  // A full quota must not stop the saves that wait for this copy.
  lastWrite = copyChange(change).catch(() => undefined);
}

/** Resolves once all changes so far are on disk, or have failed. */
export async function waitForItems(): Promise<void> {
  await lastWrite;
}

async function copyChange(change: Change): Promise<void> {
  const transaction = database?.transaction(STORE_NAME, "readwrite", { durability: "strict" });
  const request = transaction?.store.put(change);
  // Without it, a tab that is suspended now would block the others.
  transaction?.commit();
  await Promise.all([request, transaction?.done]);
}

function applyChange(key: string, value: string | null): void {
  if (value === null) {
    localStorage.removeItem(key);
  } else {
    localStorage.setItem(key, value);
  }
}

function readRevision(): number {
  return Number(localStorage.getItem(REVISION_KEY));
}

function tryWriteRevision(revision: number): void {
  try {
    localStorage.setItem(REVISION_KEY, String(revision));
  } catch {
    // The storage is full. The next start repeats the change, which has no effect.
  }
}
