/** A store in a directory, on a full disk and with damaged files. */
import { spawnSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { appendFile, readdir, readFile, rm, statfs, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { expect, onTestFinished, test, vi, type TestContext } from "vitest";
import { DirectoryStorage } from "../src/node.js";
import { Outbox } from "../src/state/outbox.js";
import { DeviceStore, ignoreStoreFailure } from "../src/store/device-store.js";
import { NativeReplicaFiles } from "../src/store/sqlite/native-replica-files.js";
import { ResultCode, SqliteError } from "../src/store/sqlite/sql-database.js";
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
import { createDirectory, createSecret, listFilesWithText } from "./store-files.js";

async function mountDisk({ skip }: TestContext, mebibytes = 8) {
  const disk = await createDirectory();
  const { status } = spawnSync("mount", ["-t", "tmpfs", "-o", `size=${mebibytes}m`, "tmpfs", disk]);
  skip(status !== 0, "mounting a tmpfs needs root");
  onTestFinished(() => void spawnSync("umount", ["--lazy", disk]));
  const filler = join(disk, "filler");
  return {
    directory: join(disk, "tablet"),
    openStorage: () => DirectoryStorage.open(join(disk, "tablet")),
    openLevelStorage: () => LevelStorage.open(join(disk, "tablet")),
    getFreeBytes: () => statfs(disk).then(({ bavail, bsize }) => bavail * bsize),
    fill: () => expect(appendFile(filler, Buffer.alloc(mebibytes << 20))).rejects.toThrow(/ENOSPC/),
    deleteFiller: () => rm(filler),
  };
}

test("saves orders after a download that does not fit", async (context) => {
  const disk = await mountDisk(context);
  const { openRep, acme, path } = await createTree();
  const large = await createTree();
  await commitTransaction(large.office, (tx) => insertRandomNodes(tx, large.top, 100, 100_000));
  const rep = await openRep({}, await disk.openStorage());
  const freeBytes = await disk.getFreeBytes();
  await rep.subscribe([path, large.path]);

  await expect(rep.sync()).rejects.toMatchObject({ code: "STORE_FAILED" });

  expect(await disk.getFreeBytes()).toBeGreaterThan(freeBytes - 100_000);
  await rep.transact((tx) => tx.add(acme, "total", 1));
  await rep.close();
  const restarted = await openDevice({}, await disk.openStorage());
  await restarted.transact((tx) => tx.add(acme, "total", 1));
  await restarted.subscribe([path]);
  expect(await syncDevice(restarted)).toEqual(["committed", "committed"]);
  expect(readField(restarted, acme, "total")).toBe("2");
});

test("saves and uploads orders on a disk that another program has filled", async (context) => {
  const disk = await mountDisk(context);
  const { openRep, acme } = await createTree();
  let rep = await openRep({}, await disk.openStorage());

  for (let index = 0; index < 300; index++) {
    if (index % 100 === 50) {
      await rep.close();
      await disk.fill();
      rep = await openDevice({}, await disk.openStorage());
    } else if (index % 100 === 0) {
      await disk.fill();
    }
    await rep.transact((tx) => {
      insertRandomNodes(tx, acme, 1, 750);
      tx.add(acme, "total", 1);
    });
  }
  await disk.fill();
  expect((await rep.sync({ uploadOnly: true })).verdicts).toHaveLength(300);
  await disk.fill();
  await rep.resetCache();

  await disk.deleteFiller();
  await syncDevice(rep);
  expect(readField(rep, acme, "total")).toBe("300");
});

test("opens and uploads all orders after saves have exhausted the reserve", async (context) => {
  const disk = await mountDisk(context);
  const { office, openRep, acme } = await createTree();
  const rep = await openRep({}, await disk.openStorage());
  await disk.fill();
  const saveUntilFull = async () => {
    for (;;) {
      await rep.transact((tx) => insertRandomNodes(tx, acme, 1, 750));
    }
  };
  await expect(saveUntilFull()).rejects.toMatchObject({ code: "STORE_FAILED" });
  const savedCount = rep.getPendingTransactions().length;
  expect(savedCount).toBeGreaterThan(1500);
  await rep.close();

  const restarted = await openDevice({}, await disk.openStorage());

  // The verdicts may not fit.
  await restarted.sync({ uploadOnly: true, timeoutMillis: 200_000 }).catch(ignoreStoreFailure);
  expect(await office.server.readSubtree(acme)).toHaveLength(1 + savedCount);
  await restarted.close();
  const reopened = await openDevice({}, await disk.openStorage());
  await disk.deleteFiller();
  expect(await reopened.sync({ uploadOnly: true, timeoutMillis: 200_000 })).toMatchObject({
    pendingCount: 0,
  });
  expect(reopened.getRefusals()).toEqual([]);
});

test("an attachment never takes the reserve", async (context) => {
  const disk = await mountDisk(context);
  const { openRep, acme } = await createTree();
  const rep = await openRep({}, await disk.openStorage());
  await disk.fill();

  const saving = rep.transact((tx) => tx.attach(acme, "photo", randomBytes(300_000)));

  await expect(saving).rejects.toMatchObject({ code: "STORE_FAILED" });
  expect(await readdir(join(disk.directory, "reserve"))).toHaveLength(54);
  await rep.transact((tx) => tx.add(acme, "total", 1));
});

test("deletes an attachment that is larger than the free space and the reserve", async (context) => {
  const disk = await mountDisk(context, 20);
  const storage = await disk.openStorage();
  const { openRep, acme } = await createTree();
  const rep = await openRep({}, storage);
  await commitTransaction(rep, (tx) => tx.attach(acme, "video", randomBytes(9_000_000)));
  await disk.fill();
  const { attachments } = await Outbox.load(await DeviceStore.load(storage, ""));

  await attachments.deleteRecords(attachments.records);

  expect(await storage.readRange("attachment/0", "attachment/1")).toEqual([]);
});

test("repairs a store whose attachments do not fit twice, and uploads them", async (context) => {
  const disk = await mountDisk(context, 20);
  const { office, openRep, acme } = await createTree();
  const rep = await openRep({}, await disk.openStorage());
  const content = randomBytes(9_000_000);
  const { result: video } = await rep.transact((tx) => tx.attach(acme, "video", content));
  await rep.close();
  const file = join(disk.directory, "device.sqlite");
  await writeFile(file, (await readFile(file)).fill(0, 0, 4096));
  await disk.fill();

  const restarted = await openDevice({}, await disk.openStorage());

  const { verdicts } = await restarted.sync({ uploadOnly: true, timeoutMillis: 200_000 });
  expect(verdicts).toMatchObject([{ status: "committed" }]);
  await restarted.uploadAttachments({ timeoutMillis: 200_000 });
  expect(content.equals(await office.readAttachment(video))).toBe(true);
});

test("erases the file that a repair has kept for the attachments of two subjects", async () => {
  const directory = await createDirectory();
  const storage = await DirectoryStorage.open(directory);
  const secret = createSecret();
  const chunk = new Uint8Array(randomBytes(10_000));
  const chunkKey = "attachment/0000000000000001/hash/0";
  await storage.write(
    new Map([
      ["entry/1", Buffer.from(secret)],
      ["other/entry/1", Buffer.from("order")],
      [chunkKey, chunk],
    ]),
  );
  await storage.close();
  const file = join(directory, "device.sqlite");
  await writeFile(file, (await readFile(file)).fill(0, 0, 4096));
  const repaired = await DirectoryStorage.open(directory);
  onTestFinished(() => repaired.close());
  await repaired.write(new Map([["entry/1", undefined]]));
  expect(await listFilesWithText(directory, secret)).toContain(`${file}.damaged`);

  expect(await repaired.tryPurgeFiles("")).toBe(true);

  expect(await listFilesWithText(directory, secret)).toEqual([]);
  expect(await repaired.read(chunkKey)).toEqual(chunk);
  expect(await repaired.read("other/entry/1")).toEqual(new Uint8Array(Buffer.from("order")));
});

test("erases deleted records without the space for a copy of the others", async (context) => {
  const disk = await mountDisk(context, 20);
  const storage = await disk.openStorage();
  const secret = createSecret();
  // These deletions make SQLite move rows that it deletes later to other pages.
  const keys = Array.from({ length: 600 }, (_, index) => `entry/${index}`);
  const deletedKeys = keys.filter((_, index) => index % 3 === 0);
  const createValue = (key: string, index: number) =>
    Buffer.from((deletedKeys.includes(key) ? secret : "kept").repeat(1 + (index % 40)));
  await storage.write(new Map(keys.map((key, index) => [key, createValue(key, index)])));
  await storage.write(new Map(deletedKeys.map((key) => [key, undefined])));
  await storage.write(new Map([["video", randomBytes(9_000_000)]]));
  expect(await listFilesWithText(disk.directory, secret)).toContain(
    join(disk.directory, "device.sqlite"),
  );
  await disk.fill();

  await storage.eraseDeleted();

  expect(await listFilesWithText(disk.directory, secret)).toEqual([]);
  await storage.close();
  const reopened = await disk.openStorage();
  expect(await reopened.readRange("0", "z").finally(() => reopened.close())).toHaveLength(401);
});

/** Returns a full disk with a LevelDB store that has no reserve left, and ten orders of 40 kB. */
async function fillLevelStore(context: TestContext, replicaNodeCount: number) {
  const disk = await mountDisk(context);
  const { office, openRep, acme, bolt } = await createTree();
  await commitTransaction(office, (tx) => insertRandomNodes(tx, bolt, replicaNodeCount, 30_000));
  const earlier = await openRep({}, await disk.openLevelStorage());
  for (let index = 0; index < 10; index++) {
    await earlier.transact((tx) => insertRandomNodes(tx, acme, 1, 30_000));
  }
  await earlier.close();
  await disk.fill();
  return disk;
}

test("migrates the outbox on a full disk, in the space of the replica", async (context) => {
  const disk = await fillLevelStore(context, 30);

  const rep = await openDevice({}, await disk.openStorage());

  expect((await rep.sync({ uploadOnly: true })).verdicts).toHaveLength(10);
});

test("keeps a store whose migration does not fit, until there is space", async (context) => {
  const disk = await fillLevelStore(context, 1);

  await expect(disk.openStorage()).rejects.toThrow(/disk is full/);

  await disk.deleteFiller();
  expect(await syncDevice(await openDevice({}, await disk.openStorage()))).toHaveLength(10);
});

test("saves orders while another program keeps taking all free space", async (context) => {
  const disk = await mountDisk(context);
  const { openRep, acme } = await createTree();
  const rep = await openRep({}, await disk.openStorage());

  for (let index = 0; index < 300; index++) {
    await disk.fill();
    await expect(rep.transact((tx) => insertRandomNodes(tx, acme, 1, 750))).resolves.toBeDefined();
  }
});

test.each(["save", "sync"])(
  "keeps a replica whose read fails during one open (%s)",
  async (action) => {
    const { office, openRep, acme, top } = await createTree();
    await commitTransaction(office, (tx) => tx.set(acme, "terms", "net 30"));
    const directory = await createDirectory();
    await (await openRep({}, await DirectoryStorage.open(directory))).close();
    const reopenDevice = async () => openDevice({}, await DirectoryStorage.open(directory));
    const spy = vi
      .spyOn(NativeReplicaFiles.prototype, "open")
      .mockRejectedValue(new SqliteError("disk I/O error", ResultCode.IOERR_READ));
    const rep = await reopenDevice();
    await rep.transact((tx) => tx.add(acme, "total", 5));
    if (action === "sync") {
      expect(await syncDevice(rep)).toEqual(["committed"]);
      expect(listNodes(rep, top)).toHaveLength(3);
    }
    await rep.close();
    spy.mockRestore();

    const restarted = await reopenDevice();

    expect(readField(restarted, acme, "terms")).toBe("net 30");
    expect(readField(restarted, acme, "total")).toBe("5");
    expect(listNodes(restarted, top)).toHaveLength(3);
  },
);

test("downloads the replica again if one of its bytes has changed", async () => {
  const { office, openRep, acme } = await createTree();
  const secret = createSecret();
  await commitTransaction(office, (tx) => tx.set(acme, "terms", secret));
  const directory = await createDirectory();
  const rep = await openRep({}, await DirectoryStorage.open(directory));
  await rep.transact((tx) => tx.add(acme, "total", 5));
  await rep.close();
  const [file = ""] = await listFilesWithText(directory, secret);
  const content = await readFile(file);
  content.write(" ", content.indexOf(secret));
  await writeFile(file, content);

  const restarted = await openDevice({}, await DirectoryStorage.open(directory));

  expect(await syncDevice(restarted)).toEqual(["committed"]);
  expect(readField(restarted, acme, "terms")).toBe(secret);
});
