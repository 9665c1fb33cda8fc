import { randomBytes, randomUUID } from "node:crypto";
import { expect, inject, onTestFinished } from "vitest";
import { deleteCluster, startCluster } from "../../test-support/cluster.js";
import {
  Decimal,
  Device,
  MemoryStorage,
  ROOT_ID,
  type ClientOptions,
  type NodeAddress,
  type NodeId,
  type Storage,
  type TreeNode,
  type TreeReader,
  type TransactionBuilder,
} from "../src/index.js";

export async function startOwnCluster(...options: string[]) {
  const cluster = await startCluster("--shards", "1", ...options);
  onTestFinished(() => deleteCluster(cluster));
  return cluster;
}

/** Opens a device of the administrator on the shared cluster, until the test ends. */
export async function openDevice(
  options: Partial<ClientOptions> = {},
  storage: Storage = new MemoryStorage(),
): Promise<Device> {
  const device = await Device.open(storage, { ...inject("cluster"), ...options });
  onTestFinished(() => device.close());
  return device;
}

/** Completes a sync, and returns the statuses of its verdicts. */
export async function syncDevice(device: Device): Promise<string[]> {
  const result = await device.sync({ timeoutMillis: 200_000 });
  expect(result).toMatchObject({ isComplete: true, pendingCount: 0 });
  return result.verdicts.map((verdict) => verdict.status);
}

export async function commitTransaction<T>(
  device: Device,
  body: (tx: TransactionBuilder) => T,
): Promise<T> {
  const { result } = await device.transact(body);
  expect(await syncDevice(device)).toEqual(["committed"]);
  return result;
}

/** Creates a subtree for one test, with the accounts `acme` and `bolt`. */
export async function createTree(options: Partial<ClientOptions> = {}) {
  const name = randomUUID();
  const path = `/${name}` as const;
  const office = await openDevice(options);
  await office.subscribe([path]);
  const nodes = await commitTransaction(office, (tx) => {
    const top = tx.insert(ROOT_ID, name, {}, "spread");
    const insertAccount = (account: string) =>
      tx.insert(top, account, { total: 0, phone: "1" }, "spread");
    return { top, acme: insertAccount("acme"), bolt: insertAccount("bolt") };
  });
  return {
    path,
    office,
    ...nodes,
    /** Opens a device that has synced the subtree. */
    openRep: async (repOptions: Partial<ClientOptions> = {}, storage?: Storage) => {
      const rep = await openDevice({ ...options, ...repOptions }, storage);
      await rep.subscribe([path]);
      await syncDevice(rep);
      return rep;
    },
  };
}

export function readField(device: Device, node: NodeAddress, field: string): string | undefined {
  const value = device.read((reader) => reader.findNode(node)?.getValue(field));
  return value instanceof Decimal || typeof value === "string" ? value.toString() : undefined;
}

/** Returns the local view of a subtree, in pre-order. */
export function listNodes(device: Device, top: NodeAddress) {
  const list = (reader: TreeReader, address: NodeAddress): TreeNode[] => [
    reader.getNode(address),
    ...reader.getChildren(address).flatMap((child) => list(reader, child.id)),
  ];
  return device.read((reader) => list(reader, top));
}

/** Inserts nodes that do not compress: by default about 100 bytes each. */
export function insertRandomNodes(
  tx: TransactionBuilder,
  parent: NodeId,
  count: number,
  byteCount = 64,
): void {
  for (let index = 0; index < count; index++) {
    tx.insert(parent, randomUUID(), { text: randomBytes(byteCount).toString("base64") });
  }
}
