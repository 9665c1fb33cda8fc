/** The replica in a SQLite file: it equals one in memory, also after kills and damage. */
import { cpSync } from "node:fs";
import { readdir, readFile, stat, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { create, toBinary } from "@bufbuild/protobuf";
import { hexToBytes } from "@noble/hashes/utils.js";
import { assert, expect, test, vi } from "vitest";
import { ChangesSchema } from "../src/generated/nomadtree/v1/tree_pb.js";
import type { Device, NodeId } from "../src/index.js";
import { DirectoryStorage } from "../src/node.js";
import { DeviceStore } from "../src/store/device-store.js";
import { MemoryReplica } from "../src/store/memory-replica.js";
import { commitDownload, loadReplica, rewriteReplica } from "../src/store/replica-store.js";
import { NodeTable } from "../src/store/sqlite/node-table.js";
import { cutReply, FaultyLink } from "./faulty-link.js";
import {
  commitTransaction,
  createTree,
  insertRandomNodes,
  listNodes,
  openDevice,
  readField,
  syncDevice,
} from "./fixtures.js";
import {
  createDirectory,
  createReleaseStore,
  createSecret,
  listFilesWithText,
} from "./store-files.js";

async function createSetup() {
  const tree = await createTree();
  const directory = await createDirectory();
  const storage = await DirectoryStorage.open(directory);
  const link = new FaultyLink();
  const reopenRep = async (path = directory) => openDevice({}, await DirectoryStorage.open(path));
  return { ...tree, directory, storage, link, reopenRep, rep: await tree.openRep(link, storage) };
}

/** Copies `directory` before and after each write of `storage`, as a kill would leave it. */
function recordKills(storage: DirectoryStorage, directory: string): string[] {
  const copies: string[] = [];
  const copyFiles = async () => {
    copies.push(await createDirectory());
    cpSync(directory, copies.at(-1) ?? "", {
      recursive: true,
      filter: (path) => !path.endsWith("reserve"),
    });
  };
  const write = storage.write.bind(storage);
  storage.write = (...parameters) => copyFiles().then(() => write(...parameters).then(copyFiles));
  return copies;
}

test("reads and updates the replica of release 0.4.0 in place", async () => {
  const directory = await createReleaseStore("0.4.0");
  const device = await openDevice({ token: "" }, await DirectoryStorage.open(directory));
  const acme = device.read((reader) => reader.getNode("/acme"));
  expect(listNodes(device, "/acme").map(({ name }) => name)).toEqual(["acme", "contact"]);
  expect(readField(device, "/acme", "total")).toBe("11");
  await device.transact((tx) => tx.add(tx.resolve("/acme"), "total", 100));
  await device.close();

  const storage = await DirectoryStorage.open(directory);
  const store = await DeviceStore.load(storage, "");
  const loaded = (await loadReplica(store, new MemoryReplica(), undefined)).apply();
  assert(typeof loaded !== "string");
  const [contact] = loaded.replica.getChildren(acme.id);
  const changes = create(ChangesSchema, { removed: [hexToBytes(contact?.id ?? "")] });
  const bytes = toBinary(ChangesSchema, changes);
  // A zstd frame with one uncompressed block.
  const header = [0x28, 0xb5, 0x2f, 0xfd, 0x20, bytes.length, (bytes.length << 3) | 1, 0, 0];
  const content = Uint8Array.of(...header, ...bytes);
  await commitDownload(store, loaded.replica, [content], {}, (replica) => replica.close?.());
  await storage.close();

  const restarted = await openDevice({ token: "" }, await DirectoryStorage.open(directory));
  expect(listNodes(restarted, "/acme")).toHaveLength(1);
  expect(readField(restarted, "/acme", "total")).toBe("111");
});

test("follows renames, moves and deletes, and reads no node when it opens", async () => {
  const { office, rep, reopenRep, path, top, acme, bolt } = await createSetup();
  const ids = await commitTransaction(office, (tx) => {
    const [left, right] = [tx.insert(acme, "\ufeffleft"), tx.insert(acme, "right")];
    const group = tx.insert(bolt, "group");
    insertRandomNodes(tx, tx.insert(group, "deleted"), 20);
    return { left, right, group, kept: tx.insert(group, "kept"), unnamed: tx.insert(acme, "") };
  });
  await syncDevice(rep);
  const childCounts: number[] = [];
  rep.watch(
    (reader) => reader.getChildren(acme).length,
    (count) => childCounts.push(count),
  );

  await commitTransaction(office, (tx) => {
    tx.rename(ids.left, "swapped");
    tx.rename(ids.right, "\ufeffleft");
    tx.rename(ids.left, "right");
    tx.move(ids.kept, acme);
    tx.delete(ids.group);
  });
  await syncDevice(rep);
  await rep.close();
  const reads = vi.spyOn(NodeTable.prototype, "findNode");
  const restarted = await reopenRep();

  expect(reads).not.toHaveBeenCalled();
  expect(childCounts).toEqual([3, 4]);
  expect(listNodes(restarted, top)).toEqual(listNodes(office, top));
  const findChild = (device: Device, name: string): NodeId | undefined =>
    device.read((reader) => reader.findNode(`${path}/acme/${name}`)?.id);
  expect(["\ufeffleft", "right", "left"].map((name) => findChild(restarted, name))).toEqual([
    ids.right,
    ids.left,
    undefined,
  ]);
});

test.for(["delta", "whole scope"])("is consistent after a kill in a %s download", async (kind) => {
  const { office, rep, storage, directory, link, reopenRep, top, acme, bolt } = await createSetup();
  await commitTransaction(office, (tx) => insertRandomNodes(tx, bolt, 300));
  await rep.transact((tx) => tx.add(acme, "total", 5));
  const formerWatermark = rep.getWatermark();
  const copies = recordKills(storage, directory);
  link.fault =
    kind === "delta"
      ? cutReply(12_000)
      : (send, request) => send({ ...request, cursor: new Uint8Array() });

  await syncDevice(rep);

  expect(copies.length).toBeGreaterThanOrEqual(4);
  for (const copy of copies) {
    const restarted = await reopenRep(copy);
    expect(readField(restarted, acme, "total")).toBe("5");
    const isApplied = restarted.getWatermark() !== formerWatermark;
    expect(listNodes(restarted, bolt)).toHaveLength(isApplied ? 301 : 1);
    await syncDevice(restarted);
    expect(listNodes(restarted, top)).toEqual(listNodes(rep, top));
  }
});

test("shows an update whose state was not written only together with that state", async () => {
  const { office, rep, storage, reopenRep, acme } = await createSetup();
  await commitTransaction(office, (tx) => tx.add(acme, "total", 1));
  const formerWatermark = rep.getWatermark();
  const write = vi.spyOn(storage, "write").mockRejectedValue(new Error("the disk has failed"));
  await expect(rep.sync()).rejects.toThrow(/the disk has failed/);
  expect([readField(rep, acme, "total"), rep.getWatermark()]).toEqual(["0", formerWatermark]);
  write.mockRestore();

  await rep.transact((tx) => tx.add(acme, "total", 5));

  await rep.close();
  const restarted = await reopenRep();
  expect(readField(restarted, acme, "total")).toBe("6");
  expect(restarted.getWatermark()).not.toBe(formerWatermark);
});

test("fails the read of a damaged node, and then saves and downloads again", async () => {
  const { office, rep, directory, reopenRep, acme } = await createSetup();
  const secret = createSecret();
  await commitTransaction(office, (tx) => tx.set(acme, "terms", secret));
  await syncDevice(rep);
  await rep.close();
  const [file = ""] = await listFilesWithText(directory, secret);
  const content = await readFile(file);
  content.write(" ", content.indexOf(secret));
  await writeFile(file, content);
  const restarted = await reopenRep();

  expect(() => readField(restarted, acme, "terms")).toThrow(/cannot read the replica/);

  await restarted.transact((tx) => tx.add(acme, "total", 5));
  expect(await syncDevice(restarted)).toEqual(["committed"]);
  expect(readField(restarted, acme, "terms")).toBe(secret);
});

test("bases no download and no rewrite on the empty replica that replaces a failed one", async () => {
  const { storage } = await createSetup();
  const store = await DeviceStore.load(storage, "");
  const onCommit = vi.fn();

  const committing = commitDownload(store, new MemoryReplica(), [], {}, onCommit);
  const rewriting = rewriteReplica(store, new MemoryReplica(), onCommit);

  await expect(rewriting).rejects.toMatchObject({ code: "STORE_FAILED" });
  await expect(committing).rejects.toMatchObject({ code: "CURSOR_INVALID" });
  expect(onCommit).not.toHaveBeenCalled();
});

test("returns the space of a removed subscription", async () => {
  const { office, rep, directory, bolt, path } = await createSetup();
  await commitTransaction(office, (tx) => insertRandomNodes(tx, bolt, 2000, 500));
  await syncDevice(rep);
  const countBytes = async () => {
    const names = await readdir(join(directory, "replica"));
    const files = await Promise.all(names.map((name) => stat(join(directory, "replica", name))));
    return files.reduce((sum, { size }) => sum + size, 0);
  };
  expect(await countBytes()).toBeGreaterThan(1_000_000);

  await rep.subscribe([`${path}/acme`]);
  await syncDevice(rep);

  expect(await countBytes()).toBeLessThan(100_000);
});
