/** What the browser tests call inside a page. */
import { deleteDB, openDB } from "idb";
import { IndexedDbStorage } from "../src/browser.js";
import { Device, type ClientOptions, type NodeId } from "../src/index.js";

export { IndexedDbStorage };

export async function openTab(storeName: string, options: ClientOptions, account: NodeId) {
  const storage = await IndexedDbStorage.open(storeName);
  const device = await Device.open(storage, options);
  const tab = {
    device,
    storage,
    /** The result of a live query. */
    total: undefined as string | undefined,
    verdictCount: 0,
    addOne: async (text = "") => {
      const saved = await device.transact((tx) => {
        tx.insert(account, "", { text });
        tx.add(account, "total", 1);
      });
      return saved.id;
    },
  };
  device.watch(
    (reader) => reader.findNode(account)?.getDecimal("total")?.toString(),
    (total) => (tab.total = total),
  );
  device.addVerdictListener(() => tab.verdictCount++);
  return tab;
}

const FILLER = "filler";

/** Writes other data of the origin until not even 100 bytes fit. */
export async function fillQuota(): Promise<void> {
  const database = await openDB(FILLER, 1, {
    upgrade: (created) => created.createObjectStore(FILLER, { autoIncrement: true }),
  });
  for (let byteCount = 1 << 16; byteCount >= 64;) {
    await database
      .add(FILLER, crypto.getRandomValues(new Uint8Array(byteCount)))
      .catch(() => (byteCount /= 4));
  }
  database.close();
}

export function deleteFiller(): Promise<void> {
  return deleteDB(FILLER);
}
