/** Queries on a running cluster. `ChildQueryTest` has the same for the Java SDK. */
import { randomInt, randomUUID } from "node:crypto";
import { existsSync, readFileSync } from "node:fs";
import { readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { create, toBinary } from "@bufbuild/protobuf";
import { parse } from "lossless-json";
import { expect, onTestFinished, test } from "vitest";
import { createTemporaryDirectory } from "../../test-support/cluster.js";
import {
  Decimal,
  type ChildQuery,
  type Device,
  type NodeId,
  type TransactionBuilder,
  type TreeNode,
  type Value,
} from "../src/index.js";
import { DirectoryStorage } from "../src/node.js";
import { StoredIndexesSchema } from "../src/generated/nomadtree/web/store_pb.js";
import type { DeviceStore } from "../src/store/device-store.js";
import { readIndexes } from "../src/store/stored-indexes.js";
import { commitTransaction, createTree, openDevice, syncDevice } from "./fixtures.js";

const json = readFileSync(new URL("../../../conformance/queries.json", import.meta.url), "utf8");
const vectors = parse(json, null, (digits) => Decimal.from(digits)) as {
  children: Record<string, Record<string, Value>>;
  queries: { query: ChildQuery; names: string }[];
};

function readAllPages(device: Device, parent: NodeId, query: ChildQuery): TreeNode[] {
  const { nodes, next } = device.read((reader) => reader.queryChildren(parent, query));
  return next === undefined
    ? nodes
    : [...nodes, ...readAllPages(device, parent, { ...query, after: next })];
}

function insertProducts(tx: TransactionBuilder, parent: NodeId, count: number): void {
  for (let index = 0; index < count; index++) {
    tx.insert(parent, randomUUID(), { price: (index * 37) % 101, sale: index % 2 === 0 });
  }
}

test("returns the results of the vectors for pending and for downloaded nodes", async () => {
  const { office, acme, openRep } = await createTree();
  const checkVectors = (device: Device) => {
    expect(vectors.queries).not.toEqual([]);
    for (const { query, names } of vectors.queries) {
      for (const limit of [1, 3, 100]) {
        const nodes = readAllPages(device, acme, { ...query, limit });
        expect(nodes.map(({ name }) => name).join(" "), JSON.stringify(query)).toBe(names);
      }
    }
  };
  await office.transact((tx) =>
    Object.entries(vectors.children).forEach(([name, fields]) => tx.insert(acme, name, fields)),
  );
  checkVectors(office);
  await syncDevice(office);
  checkVectors(await openRep());
});

test("an index follows local changes, downloads, a reset, restarts and a damaged record", async () => {
  const { office, acme: products, bolt: archive, openRep } = await createTree();
  await commitTransaction(office, (tx) => insertProducts(tx, products, 600));
  const directory = await createTemporaryDirectory();
  onTestFinished(() => rm(directory, { recursive: true }));
  let rep = await openRep({}, await DirectoryStorage.open(directory));
  const reopenRep = async (changeFiles?: () => Promise<void>) => {
    await rep.close();
    await changeFiles?.();
    rep = await openDevice({}, await DirectoryStorage.open(directory));
  };
  const changeProducts = (tx: TransactionBuilder) => {
    tx.snapshot
      .queryChildren(archive, { limit: 2 })
      .nodes.forEach(({ id }) => tx.move(id, products));
    const children = tx.snapshot.getChildren(products);
    const changes: ((id: NodeId) => void)[] = [
      (id) => tx.delete(id),
      (id) => tx.move(id, archive),
      (id) => tx.rename(id, randomUUID()),
      (id) => tx.add(id, "price", -60),
      (id) => tx.set(id, "sale", null),
    ];
    for (const change of [...changes, ...changes]) {
      children.splice(randomInt(children.length), 1).forEach(({ id }) => change(id));
    }
    insertProducts(tx, products, 3);
  };
  const checkAgainstScan = () => {
    const children = rep.read((reader) => reader.getChildren(products));
    const getPrice = (node: TreeNode) => Number(node.getDecimal("price"));
    expect(readAllPages(rep, products, { orderBy: "price", descending: true })).toEqual(
      children.toSorted((a, b) => getPrice(b) - getPrice(a) || (a.id < b.id ? 1 : -1)),
    );
    expect(readAllPages(rep, products, { search: "7a", searchFields: [] })).toEqual(
      readAllPages(rep, products, { search: "7a" }),
    );
    expect(readAllPages(rep, products, { search: "7a" })).toEqual(
      children.filter(({ name }) => name.includes("7a")),
    );
    expect(readAllPages(rep, products, { orderBy: "sale", max: null }).length).toBe(
      children.filter((node) => node.getBoolean("sale") === null).length,
    );
  };
  for (let round = 0; round < 8; round++) {
    checkAgainstScan();
    await rep.transact(changeProducts);
    checkAgainstScan();
    await syncDevice(rep);
    await syncDevice(office);
    await commitTransaction(office, changeProducts);
    if (round === 3) {
      await rep.resetCache();
    }
    await syncDevice(rep);
    // This download changes none of the three indexes, so their stored form is older than it.
    await commitTransaction(office, (tx) =>
      tx.add(tx.snapshot.getChildren(products)[0]?.id ?? products, "stock", 1),
    );
    await syncDevice(rep);
    if (round % 2 === 1) {
      await reopenRep();
    }
  }
  checkAgainstScan();

  // A crash between a download and the write of the indexes leaves their former record.
  await reopenRep();
  const indexFile = join(directory, "replica", "indexes");
  const formerRecord = await readFile(indexFile);
  await commitTransaction(office, changeProducts);
  await syncDevice(rep);
  expect(await readFile(indexFile)).not.toEqual(formerRecord);
  for (const record of [formerRecord, formerRecord.subarray(0, 1000)]) {
    await reopenRep(() => writeFile(indexFile, record));
    checkAgainstScan();
  }
  await rep.resetCache();
  expect(existsSync(indexFile)).toBe(false);
});

test("a live query reports each different page, and a cursor outlives its node", async () => {
  const { office, acme, openRep } = await createTree();
  await commitTransaction(office, (tx) => insertProducts(tx, acme, 300));
  const rep = await openRep();
  const query = { orderBy: "price", descending: true, limit: 1 };
  const prices: string[] = [];
  rep.watch(
    (reader) => String(reader.queryChildren(acme, query).nodes[0]?.getDecimal("price")),
    (price) => prices.push(price),
  );

  const wine = await commitTransaction(office, (tx) => tx.insert(acme, "wine", { price: 500 }));
  await syncDevice(rep);
  const after = rep.read((reader) => reader.queryChildren(acme, query).next);
  await rep.transact((tx) => tx.insert(acme, "salt", { price: 1 }));
  await rep.transact((tx) => tx.delete(wine));

  expect(prices).toEqual(["100", "500", "100"]);
  const readPage = (page: ChildQuery) => rep.read((reader) => reader.queryChildren(acme, page));
  expect(readPage({ ...query, after })).toEqual(readPage(query));
  expect(() => readPage({ after: "page-2" })).toThrow("not the next of a page");
  expect(() => readPage({ limit: 0 })).toThrow("limit 0");
  expect(() => readPage({ min: 1, max: "z" })).toThrow("different types");
});

test.for([
  { foldingVersion: 1, isUsed: false },
  { foldingVersion: 2, isUsed: true },
])("stored indexes of folding version $foldingVersion are used: $isUsed", async (parameters) => {
  const chunkLog = { generation: 7n, appliedEndIndex: 3n };
  const stored = create(StoredIndexesSchema, {
    ...chunkLog,
    foldingVersion: parameters.foldingVersion,
  });
  const cache = { readRecord: () => Promise.resolve(toBinary(StoredIndexesSchema, stored)) };

  const indexes = await readIndexes({ cache, chunkLog } as unknown as DeviceStore);

  expect(indexes !== undefined).toBe(parameters.isUsed);
});
