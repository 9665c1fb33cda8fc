/** A store has one owner. If it is damaged, it uploads what is intact, and reports the rest. */
import { spawnSync } from "node:child_process";
import { cp, readdir, readFile, rm, symlink, writeFile } from "node:fs/promises";
import { join, relative } from "node:path";
import { expect, test } from "vitest";
import { MemoryStorage, type Device, type NodeId } from "../src/index.js";
import { DirectoryStorage } from "../src/node.js";
import { createTree, listNodes, openDevice, syncDevice } from "./fixtures.js";
import { LevelStorage } from "./level-storage.js";
import { createDirectory } from "./store-files.js";

const ORDER_COUNT = 20;
const DATABASE = "device.sqlite";

function formatName(index: number): string {
  return `order-${String(index).padStart(2, "0")}`;
}

async function saveOrders(device: Device, parent: NodeId) {
  const ids = [];
  for (let index = 0; index < ORDER_COUNT; index++) {
    const fields = { note: "x".repeat(500) };
    ids.push((await device.transact((tx) => tx.insert(parent, formatName(index), fields))).id);
  }
  return ids;
}

function flipBits(content: Uint8Array, text: string, mask: number): Uint8Array {
  const offset = Buffer.from(content).indexOf(text);
  return content.map((byte, index) => (index === offset ? byte ^ mask : byte));
}

/**
 * Returns a restarted device, after `damage` has changed the files with its orders. All but
 * `DATABASE` are those of a LevelDB store, which the restart migrates.
 */
async function openDamagedStore(namePart: string, damage: (content: Buffer) => Uint8Array) {
  const { openRep, acme } = await createTree();
  const directory = await createDirectory();
  const isLevel = namePart !== DATABASE;
  const rep = await openRep({}, await (isLevel ? LevelStorage : DirectoryStorage).open(directory));
  const ids = await saveOrders(rep, acme);
  await rep.close();
  if (isLevel && namePart !== ".log") {
    await (await LevelStorage.open(directory)).close();
  }
  for (const name of (await readdir(directory)).filter(
    (each) => each.includes(namePart) && !each.endsWith("-journal"),
  )) {
    await writeFile(join(directory, name), damage(await readFile(join(directory, name))));
  }
  const device = await openDevice({}, await DirectoryStorage.open(directory));
  await device.transact((tx) => tx.add(acme, "total", 1));
  expect((await syncDevice(device)).at(-1)).toBe("committed");
  const names = listNodes(device, acme).map(({ name }) => name);
  const lostIndexes = ids.flatMap((_, index) => (names.includes(formatName(index)) ? [] : index));
  expect(names).toHaveLength(1 + ORDER_COUNT - lostIndexes.length);
  return { device, ids, lostIndexes };
}

test.each([
  [DATABASE, 0],
  [DATABASE, ORDER_COUNT - 1],
  [".log", 3],
  [".log", ORDER_COUNT - 1],
  [".ldb", 0],
  [".ldb", ORDER_COUNT - 1],
])(
  "loses only the order with a changed byte in a %s file, at index %i",
  async (extension, index) => {
    const { device, lostIndexes } = await openDamagedStore(extension, (content) =>
      flipBits(content, formatName(index), 0xff),
    );

    expect(lostIndexes).toEqual([index]);
    const refusals = device.getRefusals();
    expect(refusals).toMatchObject([{ transaction: { metadata: { label: "damaged" } } }]);
    for (const { transaction } of refusals) {
      await expect(device.retry(transaction.id)).rejects.toThrow(/placeholder/);
      await device.dismiss(transaction.id);
    }
    expect(await syncDevice(device)).toEqual(["committed"]);
  },
);

test.each([DATABASE, ".log", ".ldb"])(
  "reports each order in a zeroed part of a %s file",
  async (extension) => {
    const { device, ids, lostIndexes } = await openDamagedStore(extension, (content) => {
      // SQLite fills a page from its end, so the later orders come first.
      const offset = content.indexOf(formatName(8)) - (extension === DATABASE ? 2000 : 0);
      return content.fill(0, offset, offset + 2048);
    });

    expect(lostIndexes).toContain(8);
    expect(lostIndexes.length).toBeLessThan(8);
    const reportedIds = device.getRefusals().map(({ transaction }) => transaction.id);
    // The loss of a whole block of a table has a report of its own.
    expect(reportedIds).toHaveLength(lostIndexes.length + (extension === ".ldb" ? 1 : 0));
    // Only the last lost order has an intact successor, which names it.
    expect(reportedIds[lostIndexes.length - 1]).toBe(ids[Math.max(...lostIndexes)]);
  },
);

test.each([
  [0x01, DATABASE],
  [0x03, DATABASE],
  [0x01, ".ldb"],
  [0x03, ".ldb"],
])("loses no order in silence if mask %i changes a key in a %s file", async (mask, namePart) => {
  const { device, lostIndexes } = await openDamagedStore(namePart, (table) =>
    flipBits(table, "000000000000001", mask),
  );

  expect(lostIndexes.length).toBeLessThanOrEqual(mask === 0x01 ? 0 : 2);
  expect(device.getRefusals().length).toBeGreaterThanOrEqual(lostIndexes.length);
});

test.each<[string, string, (content: Buffer) => Uint8Array]>([
  ["a zeroed first page", DATABASE, (content) => content.fill(0, 0, 4096)],
  ["a header that forbids writes", DATABASE, (content) => content.fill(9, 18, 19)],
  ["a changed version", DATABASE, (content) => content.fill(9, 63, 64)],
  ["a changed schema", DATABASE, (content) => flipBits(content, "frame BLOB", 0x03)],
  ["a zeroed index page", DATABASE, (content) => content.fill(0, 3 * 4096, 4 * 4096)],
  ["a changed bit in an order", DATABASE, (content) => flipBits(content, formatName(5), 0x10)],
  ["a zeroed manifest", "MANIFEST", (content) => content.fill(0)],
  ["a changed manifest", "MANIFEST", (content) => content.fill(0xff, 60, 61)],
  ["a truncated manifest", "MANIFEST", (content) => content.subarray(0, -10)],
  ["an emptied name of the manifest", "CURRENT", () => new Uint8Array()],
  ["a zeroed index", ".ldb", (table) => table.fill(0, table.length - 90, table.length - 60)],
  ["a truncated footer", ".ldb", (table) => table.subarray(0, -20)],
])("loses nothing behind %s", async (_, namePart, damage) => {
  const { device, lostIndexes } = await openDamagedStore(namePart, damage);

  expect(lostIndexes).toEqual([]);
  expect(device.getRefusals()).toEqual([]);
});

test.each<[string, (content: Buffer) => Uint8Array]>([
  ["both states", (content) => content.subarray(0, -2 * 4096).fill(0, 4096, 2 * 4096)],
  ["all its content", () => new Uint8Array()],
])("reports the loss of the last orders if the database has lost %s", async (_, damage) => {
  const { device, lostIndexes } = await openDamagedStore(DATABASE, damage);

  expect(lostIndexes).toContain(ORDER_COUNT - 1);
  expect(device.getRefusals()).toMatchObject([{ transaction: { metadata: { label: "damaged" } } }]);
  expect(device.getSubscriptions()).toHaveLength(1);
});

test("reports each order on the last pages of the database", async () => {
  const { device, ids, lostIndexes } = await openDamagedStore(DATABASE, (content) =>
    content.subarray(0, -2 * 4096),
  );

  expect(device.getRefusals()).toHaveLength(lostIndexes.length);
  expect(device.getRefusals().at(-1)?.transaction.id).toBe(ids.at(-1));
});

test("reports a loss once, also if a kill follows the repair of the file", async () => {
  const directory = await createDirectory();
  const reopenDevice = async () => openDevice({}, await DirectoryStorage.open(directory));
  await (await reopenDevice()).close();
  await writeFile(join(directory, DATABASE), "");
  await (await DirectoryStorage.open(directory)).close();

  for (let round = 0; round < 2; round++) {
    const device = await reopenDevice();
    expect(device.getPendingTransactions()).toMatchObject([{ metadata: { label: "damaged" } }]);
    await device.close();
  }
});

test("deletes the copy of the outbox that a kill during an erasure has left", async () => {
  const directory = await createDirectory();
  await (await DirectoryStorage.open(directory)).close();
  const expectedNames = await readdir(directory);
  await cp(join(directory, DATABASE), join(directory, "new.sqlite"));

  await (await DirectoryStorage.open(directory)).close();

  expect(await readdir(directory)).toEqual(expectedNames);
});

test("refuses a database of a newer schema, and leaves it unchanged", async () => {
  const directory = await createDirectory();
  await (await DirectoryStorage.open(directory)).close();
  const content = (await readFile(join(directory, DATABASE))).fill(2, 63, 64).fill(2, 71, 72);
  await writeFile(join(directory, DATABASE), content);

  await expect(DirectoryStorage.open(directory)).rejects.toThrow(/schema version 2/);

  expect((await readFile(join(directory, DATABASE))).equals(content)).toBe(true);
});

test("uploads the intact orders of a table that has lost a block and its index", async () => {
  const { device, lostIndexes } = await openDamagedStore(".ldb", (table) => {
    const offset = table.indexOf(formatName(8));
    return table.fill(0, offset, offset + 2048).subarray(0, -100);
  });

  expect(lostIndexes.length).toBeLessThan(8);
  expect(device.getRefusals()).toHaveLength(lostIndexes.length + 1);
});

// Zeros in a value can look like the restart points at the end of a block.
test("finds the blocks after a lost one in a table of zeros without an index", async () => {
  const directory = await createDirectory();
  const earlier = await LevelStorage.open(directory);
  const names = Array.from({ length: ORDER_COUNT }, (_, index) => formatName(index));
  await earlier.write(new Map(names.map((name) => [name, new Uint8Array(1500)])));
  await earlier.compact();
  await earlier.close();
  const path = join(
    directory,
    (await readdir(directory)).find((each) => each.endsWith(".ldb")) ?? "",
  );
  await writeFile(path, (await readFile(path)).fill(0, 0, 100).subarray(0, -20));

  const storage = await DirectoryStorage.open(directory);

  const values = await storage.readRange("a", "z").finally(() => storage.close());
  expect(values.length).toBe(ORDER_COUNT - 1);
});

test("keeps the subscriptions if the state and the identity are both lost", async () => {
  const { device, lostIndexes } = await openDamagedStore(".ldb", (table) => {
    const offset = table.indexOf("identity");
    return table.fill(0, offset);
  });

  expect(lostIndexes.length).toBeLessThan(3);
  expect(device.getSubscriptions()).toHaveLength(1);
});

test("reads the newest records after the manifest of several levels is lost", async () => {
  const directory = await createDirectory();
  const writeRound = async (round: number) => {
    const storage = await LevelStorage.open(directory);
    await storage.write(new Map([["key", Uint8Array.of(round)]]));
    await storage.write(new Map([[`round-${round}`, Uint8Array.of(round)]]));
    await storage.close();
  };
  for (let round = 1; round <= 12; round++) {
    await writeRound(round);
    const copy = await createDirectory();
    await cp(directory, copy, { recursive: true });
    if (round % 3 === 0) {
      await rm(join(copy, "CURRENT"));
    }

    const storage = await DirectoryStorage.open(copy);

    expect((await storage.read("key"))?.[0]).toBe(round);
    expect(await storage.readRange("round-", "round~")).toHaveLength(round);
    await storage.close();
  }
});

test("reports no damage after a write that a crash has cut short", async () => {
  const { device, lostIndexes } = await openDamagedStore(".log", (log) => log.subarray(0, -100));

  expect(lostIndexes).toEqual([ORDER_COUNT - 1]);
  expect(device.getRefusals()).toEqual([]);
});

test.each(["state", "entry/0000000000000014", "verdict/0000000000000014"])(
  "loses nothing if record %s of a synced store is damaged",
  async (key) => {
    const { openRep, acme } = await createTree();
    const storage = new MemoryStorage();
    const rep = await openRep({}, storage);
    await saveOrders(rep, acme);
    await syncDevice(rep);
    await rep.close();
    expect(storage.records.get(key)?.fill(0, 12, 40)).toBeDefined();

    const restarted = await openDevice({}, storage);
    await restarted.transact((tx) => tx.insert(acme, "new"));

    expect(new Set(await syncDevice(restarted))).toEqual(new Set(["committed"]));
    expect(listNodes(restarted, acme)).toHaveLength(ORDER_COUNT + 2);
  },
);

test("a repeated close keeps the lock and the writes of the next storage", async () => {
  const directory = await createDirectory();
  const earlier = await DirectoryStorage.open(directory);
  await earlier.close();
  const next = await DirectoryStorage.open(directory);
  await next.write(new Map([["key", Uint8Array.of(1)]]));

  await earlier.close();

  await expect(DirectoryStorage.open(directory)).rejects.toThrow(/another device has it open/);
  await next.close();
  const storage = await DirectoryStorage.open(directory);
  expect(await storage.read("key").finally(() => storage.close())).toEqual(Uint8Array.of(1));
});

test("rejects a second open by any path, and still excludes other processes", async () => {
  const directory = await createDirectory();
  const link = join(await createDirectory(), "link");
  await symlink(directory, link);
  const device = await openDevice({}, await DirectoryStorage.open(directory));

  for (const path of [directory, relative(".", directory), link]) {
    await expect(DirectoryStorage.open(path)).rejects.toThrow(/another device has it open/);
  }

  const script = "new (require('classic-level').ClassicLevel)(process.argv[1]).open()";
  const { stderr } = spawnSync(process.execPath, ["-e", script, directory], { encoding: "utf8" });
  expect(stderr).toContain("LEVEL_LOCKED");
  await device.close();
  await (await DirectoryStorage.open(link)).close();
});
