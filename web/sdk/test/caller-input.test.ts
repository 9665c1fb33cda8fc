/** Names, paths and tokens as callers really supply them. */
import { expect, inject, test } from "vitest";
import { getEnsuredId } from "../src/model/ids.js";
import { commitTransaction, createTree, listNodes, openDevice, syncDevice } from "./fixtures.js";

const NFC = "K\u00f6ln";
const NFD = "Ko\u0308ln";

test("accepts a token with the newline of its file", async () => {
  const { openRep, acme } = await createTree();

  const rep = await openRep({ token: `${inject("cluster").token}\n` });

  expect(rep.read((reader) => reader.getNode(acme).name)).toBe("acme");
});

test("normalizes new names, paths and subscriptions", async () => {
  const { office, path, top, acme } = await createTree();
  await commitTransaction(office, (tx) => {
    const ensured = tx.ensure(acme, NFD);
    tx.insert(ensured, "excluded");
    tx.rename(acme, NFD);
    expect(tx.ensure(acme, NFC)).toBe(ensured);
    expect(tx.resolve(`${path}/${NFD}/${NFD}`)).toBe(ensured);
    expect(() => tx.insert(top, NFD)).toThrow(expect.objectContaining({ failure: "NAME_TAKEN" }));
  });
  const rep = await openDevice();

  await rep.subscribe([{ path: `${path}/${NFD}`, excludedPaths: [`${path}/${NFD}/${NFD}`] }]);
  await syncDevice(rep);

  expect(listNodes(rep, acme).map(({ name }) => name)).toEqual([NFC, NFC]);
});

test("rejects a new sibling of a stored NFD name", async () => {
  const { office, acme } = await createTree();
  await commitTransaction(office, (tx) => tx.append({ op: "ensure", parent: acme, name: NFD }));

  await expect(commitTransaction(office, (tx) => tx.ensure(acme, NFC))).rejects.toThrow(
    /another Unicode form/,
  );
});

test("keeps a stored NFD name reachable, also through a merge", async () => {
  const { office, path, acme, bolt } = await createTree();
  // The wire form is what earlier releases queued.
  const stored = await commitTransaction(office, (tx) =>
    tx.append({ op: "ensure", parent: acme, name: NFD }),
  );
  const rep = await openDevice();
  await rep.subscribe([`${path}/acme/${NFD}`]);
  await syncDevice(rep);

  expect(rep.read((reader) => reader.getNode(`${path}/acme/${NFD}`).id)).toBe(stored);
  expect(await commitTransaction(rep, (tx) => tx.ensure(acme, NFD))).toBe(stored);
  await syncDevice(office);
  await commitTransaction(office, (tx) => tx.mergeWithChildren(acme, bolt));
  expect(listNodes(office, bolt).map(({ name }) => name)).toEqual(["bolt", NFD]);
});

test("skips a merge in the view if its copy would form a cycle", async () => {
  const { office, acme, bolt } = await createTree();

  await office.transact((tx) => {
    tx.insert(tx.ensure(acme, "archive"), "4711");
    tx.move(bolt, getEnsuredId(bolt, "archive"));
    tx.mergeWithChildren(acme, bolt);
  });

  expect(listNodes(office, acme).map(({ name }) => name)).toContain("4711");
});
