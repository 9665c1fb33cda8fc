/** What a device keeps through restarts, crashes and failed writes. */
import { readFile } from "node:fs/promises";
import { expect, test } from "vitest";
import { createDirectory, createReleaseStore, listFilesWithText } from "./store-files.js";
import { MemoryStorage, ROOT_ID, type Batch } from "../src/index.js";
import { DirectoryStorage } from "../src/node.js";
import { DeviceStore } from "../src/store/device-store.js";
import { cutReply, FaultyLink, replyWithFrames } from "./faulty-link.js";
import {
  commitTransaction,
  createTree,
  insertRandomNodes,
  listNodes,
  openDevice,
  readField,
  syncDevice,
} from "./fixtures.js";
import { LevelStorage } from "./level-storage.js";

/** Keeps a copy of its records after each write, and can fail. */
class RecordingStorage extends MemoryStorage {
  readonly snapshots: Map<string, Uint8Array>[] = [];
  beforeWrite: () => unknown = () => undefined;

  override async write(batch: Batch): Promise<void> {
    await this.beforeWrite();
    await super.write(batch);
    this.snapshots.push(new Map(this.records));
  }
}

function listKeys({ records }: MemoryStorage, prefix: string): string[] {
  return [...records.keys()].filter((key) => key.startsWith(prefix));
}

test("keeps the replica, the outbox and a refusal on disk", async () => {
  const { office, openRep, acme } = await createTree();
  const directory = await createDirectory();
  const rep = await openRep({}, await DirectoryStorage.open(directory));
  const edit = await rep.transact((tx) => tx.set(acme, "phone", "rep"));
  await commitTransaction(office, (tx) => tx.set(acme, "phone", "office"));
  await syncDevice(rep);
  await rep.transact((tx) => tx.add(acme, "total", "0.1"));
  await expect(DirectoryStorage.open(directory)).rejects.toThrow(/another device has it open/);
  await rep.close();

  const restarted = await openDevice({}, await DirectoryStorage.open(directory));

  expect(readField(restarted, acme, "phone")).toBe("office");
  expect(readField(restarted, acme, "total")).toBe("0.1");
  expect(restarted.getRefusals()).toEqual([
    {
      transaction: expect.objectContaining({ id: edit.id }) as unknown,
      verdict: await restarted.findVerdict(edit.id),
    },
  ]);
  expect(await syncDevice(restarted)).toEqual(["committed"]);
});

test("keeps a transaction that was saved after the store was cleared during an upload", async () => {
  const { openRep, acme } = await createTree();
  const storage = new MemoryStorage();
  const link = new FaultyLink();
  const rep = await openRep(link, storage);
  await rep.transact((tx) => tx.add(acme, "total", 5));
  let savedId = "";
  link.nextFaults.push(async (send) => {
    storage.records.clear();
    // It gets the sequence number of the transaction that is being uploaded.
    savedId = (await rep.transact((tx) => tx.insert(ROOT_ID, "", {}))).id;
    return send();
  });

  const { verdicts } = await rep.sync();

  expect(verdicts.map((verdict) => verdict.transaction)).toEqual([savedId]);
});

test("is consistent after a crash at each write of a sync", async () => {
  const { office, openRep, top, acme, bolt } = await createTree();
  const storage = new RecordingStorage();
  const link = new FaultyLink();
  const rep = await openRep(link, storage);
  await commitTransaction(office, (tx) => {
    tx.set(acme, "phone", "office");
    insertRandomNodes(tx, bolt, 300);
  });
  await rep.transact((tx) => tx.set(acme, "phone", "rep"));
  await rep.transact((tx) => tx.add(acme, "total", 5));
  const firstIndex = storage.snapshots.length - 1;
  link.fault = cutReply(12_000);
  await syncDevice(rep);
  const snapshots = storage.snapshots.slice(firstIndex);
  expect(snapshots.length).toBeGreaterThan(4);

  for (const snapshot of snapshots) {
    const restarted = await openDevice({}, new MemoryStorage(snapshot));
    expect(readField(restarted, acme, "total")).toBe("5");
    expect([1, 301]).toContain(listNodes(restarted, bolt).length);
    await syncDevice(restarted);
    expect(listNodes(restarted, top)).toEqual(listNodes(rep, top));
    expect(restarted.getRefusals()).toEqual(rep.getRefusals());
  }
});

test("shows a change only once it is durable, and nothing of a failed write", async () => {
  const { office, openRep, acme } = await createTree();
  const storage = new RecordingStorage();
  const rep = await openRep({}, storage);
  await commitTransaction(office, (tx) => tx.add(acme, "total", 1));
  const totalsDuringWrites: unknown[] = [];
  storage.beforeWrite = () => {
    totalsDuringWrites.push(readField(rep, acme, "total"));
    throw new Error("the disk is full");
  };

  await expect(rep.transact((tx) => tx.add(acme, "total", 5))).rejects.toThrow(/disk is full/);
  await expect(rep.sync()).rejects.toMatchObject({ code: "STORE_FAILED" });

  expect([...totalsDuringWrites, readField(rep, acme, "total")]).toEqual(["0", "0", "0"]);
  storage.beforeWrite = () => undefined;
  expect(await syncDevice(rep)).toEqual([]);
  expect(readField(rep, acme, "total")).toBe("1");
});

test("shows the replica of a new watermark as soon as it reports that watermark", async () => {
  const { openRep, acme } = await createTree();
  const link = new FaultyLink();
  const rep = await openRep(link, await DirectoryStorage.open(await createDirectory()));
  await rep.transact((tx) => tx.add(acme, "total", 5));
  const formerWatermark = rep.getWatermark();
  // A download of the whole scope deletes the former chunks.
  link.fault = (send, request) => send({ ...request, cursor: new Uint8Array() });

  const syncing = syncDevice(rep);
  while (rep.getWatermark() === formerWatermark) {
    await new Promise((resolve) => setImmediate(resolve));
  }

  expect(readField(rep, acme, "total")).toBe("5");
  await syncing;
});

test("compacts the log of downloads", async () => {
  const { office, openRep, top, acme, bolt } = await createTree();
  const storage = new MemoryStorage();
  const rep = await openRep({}, storage);
  for (let round = 0; round < 6; round++) {
    await commitTransaction(office, (tx) => {
      tx.set(acme, "phone", round % 2 === 0 ? null : String(round));
      tx.delete(tx.ensure(bolt, "notes"));
      insertRandomNodes(tx, tx.ensure(bolt, "notes"), 1000);
    });
    await syncDevice(rep);
  }
  await rep.close();

  const byteCount = listKeys(storage, "chunk/").reduce(
    (sum, key) => sum + (storage.records.get(key)?.length ?? 0),
    0,
  );
  expect(byteCount).toBeLessThan(450_000);
  expect(listNodes(await openDevice({}, storage), top)).toEqual(listNodes(office, top));
});

test("deletes decided transactions only up to the backup horizon, except refusals and the last", async () => {
  const { office, openRep, acme } = await createTree();
  const storage = new MemoryStorage();
  const link = new FaultyLink();
  const rep = await openRep(link, storage);
  const saved = [await rep.transact((tx) => tx.set(acme, "phone", "rep"))];
  for (let index = 0; index < 8; index++) {
    saved.push(await rep.transact((tx) => tx.add(acme, "total", 1)));
  }
  await commitTransaction(office, (tx) => tx.set(acme, "phone", "office"));
  await syncDevice(rep);
  expect(listKeys(storage, "entry/")).toHaveLength(9);
  const watermark = BigInt(`0x${rep.getWatermark()}`) + ((31n * 86_400_000n) << 22n);
  link.nextFaults.push(replyWithFrames({ kind: { case: "end", value: { watermark, epoch: 1 } } }));
  await syncDevice(rep);
  expect(listKeys(storage, "entry/")).toHaveLength(9);
  const end = { watermark, epoch: 1, backupHorizon: watermark };
  link.nextFaults.push(replyWithFrames({ kind: { case: "end", value: end } }));

  await syncDevice(rep);

  const verdicts = await Promise.all(saved.map(({ id }) => rep.findVerdict(id)));
  expect(verdicts.map((verdict) => verdict?.status)).toEqual([
    "refused",
    ...Array<undefined>(7),
    "committed",
  ]);
});

test.each<[string, (storage: MemoryStorage, key: string) => unknown]>([
  ["corrupt", ({ records }, key) => records.set(key, Uint8Array.of(255))],
  ["missing", ({ records }, key) => records.delete(key)],
  [
    "unreadable",
    (storage, key) => {
      const readRange = storage.readRange.bind(storage);
      storage.readRange = (firstKey, ...rest) =>
        firstKey === key
          ? Promise.reject(new DOMException("the file is gone", "NotReadableError"))
          : readRange(firstKey, ...rest);
    },
  ],
])(
  "downloads the replica again if a chunk is %s, and keeps the outbox",
  async (_name, damageChunk) => {
    const { openRep, acme } = await createTree();
    const storage = new MemoryStorage();
    const rep = await openRep({}, storage);
    await rep.transact((tx) => tx.add(acme, "total", 5));
    await rep.close();
    damageChunk(storage, listKeys(storage, "chunk/")[0] ?? "");

    const restarted = await openDevice({}, storage);

    expect(await syncDevice(restarted)).toEqual(["committed"]);
    expect(readField(restarted, acme, "total")).toBe("5");
  },
);

test("refuses a store of a newer format, and leaves it unchanged", async () => {
  const records = new Map([["state", Uint8Array.of(8, 6)]]);

  await expect(openDevice({}, new MemoryStorage(records))).rejects.toThrow(
    /format version 6; this SDK reads versions 1 to 5/,
  );

  expect(records).toEqual(new Map([["state", Uint8Array.of(8, 6)]]));
});

type EncodedRecords = Record<string, string>;

/** A fixture is never rewritten. A new format adds one, and a migration for the others. */
async function readFixture(version: number): Promise<unknown> {
  return JSON.parse(
    await readFile(new URL(`store-format-${version}.json`, import.meta.url), "utf8"),
  );
}

function decodeRecords(records: EncodedRecords) {
  return new Map(Object.entries(records).map(([key, text]) => [key, Buffer.from(text, "base64")]));
}

test("opens a store of format 2, with the work of each subject", async () => {
  const { records, caches } = (await readFixture(2)) as {
    records: EncodedRecords;
    caches: Record<string, EncodedRecords>;
  };
  const directory = await createDirectory();
  const storage = await LevelStorage.open(directory);
  await storage.write(decodeRecords(records));
  for (const [name, values] of Object.entries(caches)) {
    await storage.getCache(name).write(decodeRecords(values));
  }
  await storage.close();

  for (const sub of ["ben", "ana"]) {
    const token = `.${btoa(JSON.stringify({ sub }))}.`;
    const device = await openDevice({ token }, await DirectoryStorage.open(directory));
    expect(listNodes(device, "/acme").map(({ name }) => name)).toEqual(["acme", sub]);
    expect(readField(device, "/acme", "total")).toBe("11.50");
    expect(device.getPendingTransactions()).toMatchObject([
      { metadata: { businessKey: `${sub}-order` }, operations: [{}, { observed: "é" }] },
    ]);
    await device.close();
  }
});

test("notices a change to a transaction of format 2 after the upgrade", async () => {
  const token = `.${btoa(JSON.stringify({ sub: "ana" }))}.`;
  const storage = new MemoryStorage(
    decodeRecords(((await readFixture(2)) as { records: EncodedRecords }).records),
  );
  await (await openDevice({ token }, storage)).close();
  const records = new Map([...storage.records].map(([key, value]) => [key, Buffer.from(value)]));
  for (const record of records.values()) {
    if (record.includes("ana-order")) {
      record.write("A", record.indexOf("ana-order"));
    }
  }

  const device = await openDevice({ token }, new MemoryStorage(records));

  expect(device.getPendingTransactions()).toMatchObject([{ metadata: { label: "damaged" } }]);
});

test.each(["0.2.0", "0.3.0"])(
  "opens and extends the files that release %s wrote",
  async (release) => {
    const directory = await createReleaseStore(release);

    for (const savedCount of [0, 1]) {
      const storage = await DirectoryStorage.open(directory);
      const device = await openDevice({ token: "" }, storage);
      // The replica has 1, an uncovered commit adds 10, and a pending transaction 100.
      expect(readField(device, "/acme", "total")).toBe(String(111 + savedCount));
      expect(device.getPendingTransactions()).toHaveLength(1 + savedCount);
      expect(device.getRefusals()).toMatchObject([{ verdict: { guardFailure: "VALUE_CHANGED" } }]);
      // Release 0.2.0 stored no checksums, so its replica is downloaded again.
      expect(device.getUnverifiedTransactions()).toHaveLength(release === "0.2.0" ? 1 : 0);
      const { cursor } = (await DeviceStore.load(storage, "")).state;
      expect(cursor.length === 0).toBe(release === "0.2.0");
      await device.transact((tx) => tx.add(tx.resolve("/acme"), "total", 1));
      await device.close();
    }
  },
);

test("opens a store of format 1, and can erase its replica", async () => {
  const directory = await createDirectory();
  const storage = await LevelStorage.open(directory);
  await storage.write(decodeRecords((await readFixture(1)) as EncodedRecords));
  await storage.close();
  await (await openDevice({}, await DirectoryStorage.open(directory))).close();

  const device = await openDevice({}, await DirectoryStorage.open(directory));

  const [subscription] = device.getSubscriptions();
  const nodes = listNodes(device, subscription?.path as `/${string}`);
  expect(nodes.slice(1).map(({ name }) => name)).toEqual(["acme", "order", "bolt"]);
  expect(nodes[1]?.getText("phone")).toBe("office");
  expect(nodes[1]?.getDecimal("total")?.toString()).toBe("9007199254740993.10");
  expect(device.getPendingTransactions().map(({ metadata }) => metadata.businessKey)).toEqual([
    "4711",
  ]);
  expect(device.getRefusals().map(({ verdict }) => verdict.guardFailure)).toEqual([
    "VALUE_CHANGED",
  ]);

  expect(await listFilesWithText(directory, "office")).not.toEqual([]);
  await device.resetCache();
  expect(await listFilesWithText(directory, "office")).toEqual([]);
  expect(device.getPendingTransactions()).toHaveLength(1);
});

test("writes further records together with the state, under the name of their store", async () => {
  const storage = new RecordingStorage();
  const store = await DeviceStore.load(storage, "ana");

  await store.write({ records: new Map([["attachment/0", Uint8Array.of(7)]]) });

  expect(storage.snapshots.map((records) => records.has("ana/attachment/0"))).toEqual([true]);
  expect(await store.readRecord("attachment/0")).toEqual(Uint8Array.of(7));
});
