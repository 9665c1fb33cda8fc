/** The `SweepTarget` of a page. It fails requests of IndexedDB, and of the file with a key's copy. */
import { deleteDB, openDB } from "idb";
import { ATTACHMENT_INDEX_KEY } from "../src/store/attachment-records.js";
import { deleteKeyCopies, deleteKeyFiles, openStorage } from "./page-module.js";
import { sweepPhase, type Phase, type SweepTarget } from "./sweep-workload.js";

const STORE_METHODS = ["get", "getAll", "getAllKeys", "put", "delete"] as const;
/** The calls that can fail with an error. `UnknownError` concerns all. */
const CALL_PATTERNS: Record<string, RegExp> = {
  NotReadableError: /^get(All|File)? /,
  QuotaExceededError: /^(open|put|delete|createWritable) /,
};

/** Replaces a method with `fail` for each call that `isFailing` selects. */
function interceptMethod<T extends object>(
  prototype: T,
  name: keyof T & string,
  isFailing: (description: string) => boolean,
  fail: (target: T, callOriginal: () => unknown) => unknown,
): void {
  const original = prototype[name] as (...values: unknown[]) => unknown;
  Reflect.set(prototype, name, function (this: T, ...values: unknown[]) {
    const callOriginal = () => original.apply(this, values);
    const store = this instanceof IDBObjectStore ? this.transaction.db.name : "";
    const key = values.findLast((value) => typeof value === "string") ?? "";
    return isFailing(`${name} ${store} ${key}`) ? fail(this, callOriginal) : callOriginal();
  });
}

/** As in a real failure, the transaction takes requests until the page awaits one, and then aborts. */
function abortTransaction(request: IDBRequest, transaction: IDBTransaction, error: DOMException) {
  [request, transaction].forEach((each) => Object.defineProperty(each, "error", { value: error }));
  const abort = transaction.abort.bind(transaction);
  transaction.commit = transaction.abort = () => undefined;
  queueMicrotask(abort);
  return request;
}

function failOpen(error: DOMException): IDBRequest {
  const request = indexedDB.open(crypto.randomUUID());
  Object.defineProperty(request, "error", { value: error });
  request.addEventListener("upgradeneeded", (event) => {
    event.stopImmediatePropagation();
    request.transaction?.abort();
  });
  return request;
}

/** The store counts the blocks of its reserve, and writing real ones would take most of the time. */
async function createSmallReserve(storeName: string): Promise<void> {
  const database = await openDB(`nomadtree-reserve/nomadtree/${storeName}`, 1, {
    upgrade: (created) => {
      const store = created.createObjectStore("values");
      for (let index = 0; index < 54; index++) {
        void store.put(new Uint8Array(), index.toString(16).padStart(2, "0"));
      }
    },
  });
  database.close();
}

/** Call it once in a page. */
export function sweepBrowser(phase: Phase, errorName: string) {
  const error = new DOMException("injected", errorName);
  let [remainingCallCount, failedCall, storeCount] = [0, "", 0];
  const isFailing = (description: string) => {
    const isDue =
      (CALL_PATTERNS[errorName]?.test(description) ?? true) && --remainingCallCount === 0;
    failedCall = isDue ? description : failedCall;
    return isDue;
  };
  for (const name of STORE_METHODS) {
    interceptMethod(IDBObjectStore.prototype, name, isFailing, (store, callOriginal) =>
      abortTransaction(callOriginal() as IDBRequest, store.transaction, error),
    );
  }
  for (const name of ["open", "deleteDatabase"] as const) {
    interceptMethod(IDBFactory.prototype, name, isFailing, () => failOpen(error));
  }
  const reject = () => Promise.reject(error);
  for (const name of ["getDirectoryHandle", "getFileHandle", "removeEntry"] as const) {
    interceptMethod(FileSystemDirectoryHandle.prototype, name, isFailing, reject);
  }
  for (const name of ["getFile", "createWritable"] as const) {
    interceptMethod(FileSystemFileHandle.prototype, name, isFailing, reject);
  }

  const target: SweepTarget = {
    openStorage: async (round) => {
      if (round > storeCount) {
        storeCount = round;
        await createSmallReserve(String(round));
      }
      return openStorage(String(round));
    },
    // The key keeps one of its three copies, and the store loses its state and its attachments' index.
    damageStore: async (round) => {
      await Promise.all([deleteKeyCopies(["0"]), deleteKeyFiles()]);
      const database = await openDB(`nomadtree-records/nomadtree/${round}`);
      for (const key of ["state", ATTACHMENT_INDEX_KEY]) {
        const value = (await database.get("records", key)) as Uint8Array;
        await database.put("records", value.fill(0, value.length - 8), key);
      }
      database.close();
    },
    deleteStore: async () => {
      await Promise.all((await indexedDB.databases()).map(({ name = "" }) => deleteDB(name)));
    },
    armFault: (callNumber) => void (remainingCallCount = callNumber),
    takeFailedCall: () => {
      const call = failedCall;
      failedCall = "";
      return call;
    },
  };
  return sweepPhase(target, phase);
}
