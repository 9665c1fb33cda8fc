/** Nodes that exceed a page, and trees that exceed the call stack. */
import { expect, inject, test } from "vitest";
import type { NodeId } from "../src/index.js";
import { commitTransaction, createTree, readField } from "./fixtures.js";

test("reads and downloads all fields of a node that arrives in parts", async () => {
  const { office, top, acme, openRep } = await createTree();
  const names = Array.from({ length: 20 }, (_, index) => `photo${index}`);
  const createPhoto = (name: string) => name.padEnd(1_000_000, "x");
  for (const name of names) {
    await commitTransaction(office, (tx) => tx.set(acme, name, createPhoto(name)));
  }

  const nodes = await office.server.readSubtree(acme);
  const rep = await openRep();

  expect(nodes.length).toBe(1);
  expect(names.filter((name) => nodes[0]?.getValue(name) !== createPhoto(name))).toEqual([]);
  expect(names.filter((name) => readField(rep, acme, name) !== createPhoto(name))).toEqual([]);
  await commitTransaction(office, (tx) => tx.delete(top));
});

test("reads a node below thousands of levels", async () => {
  const { path, openRep } = await createTree();
  const { urls, token } = inject("cluster");
  const transact = async (operations: object[]) => {
    const response = await fetch(`${urls[0]}/v1/transact`, {
      method: "POST",
      headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
      body: JSON.stringify({ idempotencyKey: crypto.randomUUID(), operations }),
    });
    return (await response.json()) as { nodes: { n9999: NodeId } };
  };
  const { nodes } = await transact(
    Array.from({ length: 10_000 }, (_, level) => ({
      op: "insert",
      parent: level === 0 ? path : `$n${level - 1}`,
      as: `n${level}`,
      placement: level % 100 === 0 ? "near" : "inherit",
      fields: { level },
    })),
  );

  expect(readField(await openRep(), nodes.n9999, "level")).toBe("9999");
  await transact([{ op: "delete", node: path }]);
});
