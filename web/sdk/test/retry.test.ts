/** What conformance/repair.json cannot express about retries. */
import { create, toBinary } from "@bufbuild/protobuf";
import { expect, inject, test } from "vitest";
import { SyncRequestSchema } from "../src/generated/nomadtree/v1/api_pb.js";
import type { TransactionBuilder } from "../src/index.js";
import { hashLosses } from "../src/model/observed-hash.js";
import { MAX_TRANSACTION_BYTES, PROTOCOL_VERSION } from "../src/model/limits.js";
import { encodeNodeId } from "../src/wire/value-codec.js";
import { FaultyLink } from "./faulty-link.js";
import { commitTransaction, createTree, syncDevice } from "./fixtures.js";

test("rejects an asynchronous amendment, and queues nothing", async () => {
  const { office, openRep, acme } = await createTree();
  const rep = await openRep();
  const { id } = await rep.transact((tx) => tx.set(acme, "phone", "rep"));
  await commitTransaction(office, (tx) => tx.set(acme, "phone", "office"));
  expect(await syncDevice(rep)).toEqual(["refused"]);
  const setPhone = async (tx: TransactionBuilder) =>
    tx.set(acme, "phone", await Promise.resolve("late"));

  for (const amendments of [{ replacements: new Map([[0, setPhone]]) }, { append: setPhone }]) {
    await expect(rep.retry(id, amendments)).rejects.toMatchObject({ code: "MALFORMED" });
  }

  expect(await syncDevice(rep)).toEqual([]);
});

test("keeps the pinned timestamp of a consented reference", async () => {
  const { office, openRep, acme } = await createTree();
  const rep = await openRep();
  const { id, base } = await rep.transact((tx) =>
    tx.set(acme, "source", { ref: acme, pinned: true }),
  );
  await commitTransaction(office, (tx) => tx.set(acme, "source", "office"));
  expect(await syncDevice(rep)).toEqual(["refused"]);

  const [retry] = await rep.retry(id);

  expect(retry?.base).not.toBe(base);
  expect(retry?.operations[1]).toMatchObject({ value: { pinnedTimestamp: base } });
});

test("needs consent for a delete whose hash lacks a pinned timestamp", async () => {
  const { office, openRep, acme } = await createTree();
  const product = { ref: acme, pinned: true };
  let node = acme;
  await commitTransaction(office, (tx) => (node = tx.insert(acme, "line", { product })));
  const rep = await openRep();
  const { id } = await rep.transact((tx) => {
    tx.set(acme, "phone", "rep");
    tx.delete(node);
  });
  await commitTransaction(office, (tx) => tx.set(acme, "phone", "office"));
  expect(await syncDevice(rep)).toEqual(["refused"]);
  const fields = new Map([["product", product]]);
  const observedHash = hashLosses([
    { node, losesPosition: true, parent: acme, name: "line", fields },
  ]);
  const refusals = rep.getRefusals().map(({ transaction, verdict }) => {
    const operations = transaction.operations.map((operation) =>
      operation.op === "delete" ? { ...operation, observedHash } : operation,
    );
    return { transaction: { ...transaction, operations }, verdict };
  });

  expect(rep.previewRetry(id, {}, refusals)).toMatchObject([{ operationIndex: 1 }]);
});

test("lists no dismissal that another resolution preceded", async () => {
  const { office, openRep, acme } = await createTree();
  const rep = await openRep();
  const { id } = await rep.transact((tx) => tx.set(acme, "phone", "rep"));
  await commitTransaction(office, (tx) => tx.set(acme, "phone", "office"));
  expect(await syncDevice(rep)).toEqual(["refused"]);
  await office.dismiss(id, await office.server.findRefusals({ id }));
  await syncDevice(office);

  await rep.dismiss(id);

  expect(await syncDevice(rep)).toEqual(["refused"]);
  expect(rep.getRefusals()).toEqual([]);
});

test("retries a transaction of almost the maximum size", async () => {
  const { office, openRep, acme } = await createTree();
  const rep = await openRep();
  const { id } = await rep.transact((tx) => {
    tx.add(acme, "total", -1, { min: -1 });
    for (let index = 0; index < 1000; index++) {
      tx.insert(acme, "", { text: "x".repeat(Math.floor(MAX_TRANSACTION_BYTES / 1000) - 60) });
    }
  });
  await commitTransaction(office, (tx) => tx.set(acme, "total", -1));
  expect(await syncDevice(rep)).toEqual(["refused"]);
  await commitTransaction(office, (tx) => tx.set(acme, "total", 0));
  await syncDevice(rep);

  await rep.retry(id);

  expect(await syncDevice(rep)).toEqual(["committed"]);
});

test("shows the fallback of a retry as the current view decides it", async () => {
  const { office, openRep, acme, bolt } = await createTree();
  await commitTransaction(office, (tx) => tx.set(bolt, "total", 1));
  const rep = await openRep();
  const { id } = await rep.transact((tx) => {
    const node = tx.insert(acme, "order");
    tx.add(bolt, "total", -1, { min: 0, otherwise: [{ node, field: "hold", value: true }] });
  });
  await commitTransaction(office, (tx) => {
    tx.set(bolt, "total", 0);
    tx.insert(acme, "order");
  });
  expect(await syncDevice(rep)).toEqual(["refused"]);

  const [retry] = await rep.retry(id, { redirects: new Map([[acme, bolt]]) });

  expect(retry?.fallbackIndexes).toEqual([2]);
  expect(rep.read((reader) => reader.getNode(bolt).getDecimal("total")?.toString())).toBe("0");
});

test("previews the operations on a deleted account", async () => {
  const { office, openRep, acme, bolt } = await createTree();
  const rep = await openRep();
  const { id } = await rep.transact((tx) => {
    tx.insert(acme, "4711", {});
    tx.set(bolt, "last", { ref: acme, pinned: true });
    tx.add(acme, "total", 1);
  });
  await commitTransaction(office, (tx) => tx.delete(acme));
  await syncDevice(rep);

  expect(rep.previewRetry(id)).toMatchObject([{ operationIndex: 0 }, { operationIndex: 2 }]);
  await rep.retry(id, { redirects: new Map([[acme, bolt]]) });
  expect(await syncDevice(rep)).toEqual(["committed"]);
});

test("previews a delete of the target of a carried reference", async () => {
  const { office, openRep, acme, bolt } = await createTree();
  const rep = await openRep();
  const { id } = await rep.transact((tx) => tx.delete(acme));
  await commitTransaction(office, (tx) => tx.set(bolt, "buyer", { ref: acme, pinned: false }));
  await syncDevice(rep);

  const consent = rep.previewRetry(id).flatMap(({ consentToken }) => consentToken ?? []);

  expect(consent).toHaveLength(1);
  await rep.retry(id, { consent });
  expect(await syncDevice(rep)).toEqual(["committed"]);
});

test("consents to an overwrite that SDK 0.1.0 has made behind an otherwise", async () => {
  const { office, openRep, acme } = await createTree();
  const rep = await openRep();
  const { id } = await rep.transact((tx) => {
    const node = tx.insert(acme, "4711", {});
    tx.set(acme, "stock", 20);
    tx.add(acme, "stock", -1, { min: 0, otherwise: [{ node, field: "hold", value: true }] });
  });
  await commitTransaction(office, (tx) => tx.set(acme, "stock", 4));
  await syncDevice(rep);
  const refusals = rep.getRefusals().map(({ transaction, verdict }) => {
    const operations = [0, 2, 1].flatMap((index) => transaction.operations[index] ?? []);
    return { transaction: { ...transaction, operations }, verdict };
  });
  const consent = rep.previewRetry(id, {}, refusals).flatMap((each) => each.consentToken ?? []);

  await rep.retry(id, { consent }, refusals);

  expect(await syncDevice(rep)).toEqual(["committed"]);
});

test.each(["reopened", "stale"])(
  "retries an order with an uncarried reference target if its parent is %s",
  async (variant) => {
    const { office, openRep, acme, bolt } = await createTree();
    const { bolt: payer } = await createTree();
    const { result: orders } = await office.transact((tx) => tx.ensure(acme, "orders"));
    await syncDevice(office);
    const rep = await openRep();
    const parent = variant === "reopened" ? orders : acme;
    const { id } = await rep.transact((tx) =>
      tx.insert(parent, "4711", { payer: { ref: payer, pinned: false } }),
    );
    await commitTransaction(office, (tx) => tx.delete(parent));
    await rep.sync({ uploadOnly: true });
    if (variant === "reopened") {
      await commitTransaction(office, (tx) => tx.ensure(acme, "orders"));
      await syncDevice(rep);
    }

    await rep.retry(id, { redirects: new Map(variant === "stale" ? [[acme, bolt]] : []) });

    expect(await syncDevice(rep)).toEqual(["committed"]);
  },
);

test("does not mark the resolve of an amendment as replayed in a later retry", async () => {
  const { office, openRep, acme } = await createTree();
  const rep = await openRep();
  const { id } = await rep.transact((tx) => tx.set(acme, "phone", "rep"));
  const other = await rep.transact((tx) => tx.set(acme, "fax", "rep"));
  await commitTransaction(office, (tx) => tx.set(acme, "phone", "office"));
  await commitTransaction(office, (tx) => tx.set(acme, "fax", "office"));
  expect(await syncDevice(rep)).toEqual(["refused", "refused"]);
  const resolveOtherWork = (tx: TransactionBuilder): void => {
    tx.append({ op: "resolve", transaction: other.id, dismissed: false });
    tx.set(acme, "phone", "rep");
  };
  await rep.retry(id, { replacements: new Map([[0, resolveOtherWork]]) });
  await commitTransaction(office, (tx) => tx.set(acme, "phone", "changed"));
  expect(await syncDevice(rep)).toEqual(["refused"]);

  const [retry] = await rep.retry(id);

  expect(retry?.operations.map((each) => each.isReplayed ?? false)).toEqual([true, false, false]);
  expect(await syncDevice(rep)).toEqual(["committed"]);
});

test("retries under new IDs once another store has taken that of the order", async () => {
  const { office, openRep, acme, path } = await createTree();
  const link = new FaultyLink();
  const rep = await openRep({ fetch: link.fetch });
  const order = await rep.transact((tx) => tx.insert(acme, "order"));
  await rep.transact((tx) => tx.insert(order.result, "line"));
  const namesake = await commitTransaction(office, (tx) => tx.insert(acme, "order"));
  expect(await syncDevice(rep)).toEqual(["refused", "refused"]);
  await commitTransaction(office, (tx) => tx.delete(namesake));
  const nonce = link.requests.flatMap(({ transactions }) => transactions)[0]?.id?.nonce ?? 0n;
  const insert = { case: "insert", value: { parent: encodeNodeId(acme), name: "note" } } as const;
  const request = create(SyncRequestSchema, {
    protocolVersion: PROTOCOL_VERSION,
    homeKey: nonce,
    skipDownload: true,
    transactions: [{ id: { homeKey: nonce, nonce }, operations: [{ kind: insert }] }],
  });
  const { urls, token } = inject("cluster");
  const response = await fetch(`${urls[0]}/v1/sync`, {
    method: "POST",
    headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/x-protobuf" },
    body: toBinary(SyncRequestSchema, request),
  });
  await response.arrayBuffer();
  await syncDevice(rep);

  await rep.retry(order.id);
  expect(await syncDevice(rep)).toEqual(["invalid", "invalid"]);
  await rep.retry(order.id);

  expect(await syncDevice(rep)).toEqual(["committed", "committed"]);
  expect(rep.read((reader) => reader.findNode(`${path}/acme/order/line`))).toBeDefined();
});
