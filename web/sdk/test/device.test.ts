/** Transactions, typed reads and live queries on a device without a network. */
import { expect, onTestFinished, test, vi } from "vitest";
import {
  createPinnedReference,
  Decimal,
  GuardError,
  ROOT_ID,
  type Device,
  type Query,
  type ValueInput,
} from "../src/index.js";
import { commitTransaction, createTree, openDevice, readField, syncDevice } from "./fixtures.js";

/** Returns the results of a live query, and counts its runs. */
function recordQuery<T>(device: Device, query: Query<T>) {
  const record = { results: [] as unknown[], runCount: 0 };
  const stop = device.watch(
    (reader) => {
      record.runCount++;
      return query(reader);
    },
    (result) => record.results.push(result),
    () => record.results.push("error"),
  );
  return Object.assign(record, { stop });
}

test("returns typed values, and names a field of another type", async () => {
  const device = await openDevice();
  const fields = {
    title: "Acme",
    total: 9007199254740993n,
    hold: false,
    top: createPinnedReference(ROOT_ID),
  };

  const { result: id } = await device.transact((tx) => tx.insert(ROOT_ID, "acme", fields));

  const node = device.read((reader) => reader.getNode(id));
  expect([
    node.getText("title"),
    node.getDecimal("total"),
    node.getBoolean("hold"),
    node.getReference("top"),
    node.getText("fax"),
  ]).toEqual(["Acme", Decimal.from("9007199254740993"), false, ROOT_ID, null]);
  expect(() => node.getDecimal("title")).toThrow(/field "title" .* is "Acme"; expected a decimal/);
});

test.each([0.1 + 0.2, 2 ** 53, undefined, new Date(0), { ref: "1" }])(
  "rejects the value %j",
  async (value) => {
    const device = await openDevice();

    const saving = device.transact((tx) => tx.set(ROOT_ID, "field", value as ValueInput));

    await expect(saving).rejects.toMatchObject({ code: "MALFORMED" });
    expect(device.getPendingTransactions()).toEqual([]);
  },
);

test("rejects an async callback, and a builder that outlives its callback", async () => {
  const device = await openDevice();

  const saving = device.transact(async (tx) => {
    tx.insert(ROOT_ID, "first");
    await Promise.resolve();
    tx.insert(ROOT_ID, "second");
  });
  await expect(saving).rejects.toThrow(/must not be async/);
  const { result: escaped } = await device.transact((tx) => {
    tx.insert(ROOT_ID, "third");
    return tx;
  });

  expect(() => escaped.insert(ROOT_ID, "fourth")).toThrow(/after its callback returned/);
  expect(device.read((reader) => reader.getChildren("/").map(({ name }) => name))).toEqual([
    "third",
  ]);
});

test("continues a transaction after a false guard", async () => {
  const device = await openDevice();

  const { operations } = await device.transact((tx) => {
    const node = tx.insert(ROOT_ID, "stock", { available: 1 });
    expect(() => tx.add(node, "available", -2, { min: 0 })).toThrow(GuardError);
    tx.add(node, "available", -1, { min: 0 });
  });

  expect(operations.map(({ op }) => op)).toEqual(["insert", "add"]);
  expect(readField(device, "/stock", "available")).toBe("0");
});

test("saves concurrent transactions in call order, also when the device is closed at once", async () => {
  const device = await openDevice();

  const saving = ["a", "b", "c"].map((name) => device.transact((tx) => tx.insert(ROOT_ID, name)));
  await device.close();

  const saved = await Promise.all(saving);
  expect(device.getPendingTransactions().map(({ id }) => id)).toEqual(saved.map(({ id }) => id));
  await expect(device.transact((tx) => tx.insert(ROOT_ID, "d"))).rejects.toThrow(/closed/);
});

test("a validated read is refused after a change, and a snapshot read is not", async () => {
  const { office, openRep, top, acme, bolt } = await createTree();
  const rep = await openRep();
  await rep.transact((tx) => tx.set(bolt, "copied", tx.snapshot.getNode(acme).getText("phone")));
  await rep.transact((tx) => tx.set(bolt, "validated", tx.readValidated(acme, "phone")));
  await rep.transact((tx) => tx.set(bolt, "count", tx.readValidatedChildren(top).length));
  await commitTransaction(office, (tx) => {
    tx.set(acme, "phone", "2");
    tx.insert(top, "cord");
  });

  expect(await syncDevice(rep)).toEqual(["committed", "refused", "refused"]);
});

test("a live query follows saves, refusals, downloads and a reset, and reports each result once", async () => {
  const { office, openRep, path, acme } = await createTree();
  const rep = await openRep();
  const phone = recordQuery(rep, (reader) => reader.getNode(`${path}/acme`).getText("phone"));

  await rep.transact((tx) => tx.set(acme, "phone", "rep"));
  await rep.transact((tx) => tx.add(acme, "total", 1));
  await commitTransaction(office, (tx) => tx.set(acme, "phone", "office"));
  await syncDevice(rep);
  await rep.resetCache();
  await syncDevice(rep);
  phone.stop();
  await rep.transact((tx) => tx.set(acme, "phone", "unheard"));

  expect(phone.results).toEqual(["1", "rep", "1", "office", "error", "office"]);
});

test("a live query runs again for its children and ancestors, and not for other subtrees", async () => {
  const { office, openRep, acme, bolt } = await createTree();
  const [orders, notes] = await commitTransaction(
    office,
    (tx) => [tx.ensure(acme, "orders"), tx.ensure(bolt, "notes")] as const,
  );
  const rep = await openRep();
  const names = recordQuery(rep, (reader) => reader.getChildren(orders).map(({ name }) => name));

  await commitTransaction(rep, (tx) => tx.insert(notes, "unrelated"));
  expect(names.runCount).toBe(1);
  const order = await commitTransaction(office, (tx) => tx.insert(orders, "a"));
  await syncDevice(rep);
  await rep.transact((tx) => tx.move(order, notes));
  await rep.transact((tx) => tx.delete(acme));

  expect(names.results).toEqual([[], ["a"], [], "error"]);
});

test("a listener's exception does not make a saved transaction look unsaved", async () => {
  const device = await openDevice();
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  device.addChangeListener(() => {
    throw new Error("a bug in the app");
  });

  await device.transact((tx) => tx.insert(ROOT_ID, "order"));

  expect(() => vi.runAllTimers()).toThrow("a bug in the app");
});

test("inserts the fields of another node", async () => {
  const { office, top, acme } = await createTree();

  const { result } = await office.transact((tx) =>
    tx.insert(top, "copy", tx.snapshot.getNode(acme).fields),
  );

  expect(office.read((reader) => reader.getNode(result).getText("phone"))).toBe("1");
});
