/** Which nodes a retry uses after redirects and skipped inserts. */
import { expect, test } from "vitest";
import { commitTransaction, createTree, syncDevice } from "./fixtures.js";

test("rejects a second target for a redirected node", async () => {
  const { office, openRep, acme } = await createTree();
  let [closed, bolt, cole] = [acme, acme, acme];
  await commitTransaction(office, (tx) => {
    closed = tx.insert(acme, "closed");
    bolt = tx.insert(acme, "bolt");
    cole = tx.insert(acme, "cole");
  });
  const rep = await openRep();
  const { id } = await rep.transact((tx) => tx.insert(closed, "order"));
  await commitTransaction(office, (tx) => tx.delete(closed));
  expect(await syncDevice(rep)).toEqual(["refused"]);
  await rep.retry(id, { redirects: new Map([[closed, bolt]]) });
  await commitTransaction(office, (tx) => tx.delete(bolt));
  expect(await syncDevice(rep)).toEqual(["refused"]);

  await expect(rep.retry(id, { redirects: new Map([[closed, cole]]) })).rejects.toThrow(bolt);

  await rep.retry(id, { redirects: new Map([[bolt, cole]]) });
  expect(await syncDevice(rep)).toEqual(["committed"]);
});

test("lists a pinned reference to a skipped insert", async () => {
  const { office, openRep, acme } = await createTree();
  const rep = await openRep();
  const { id } = await rep.transact((tx) =>
    tx.insert(acme, "order", { terms: { ref: tx.insert(acme, "terms"), pinned: true } }),
  );
  await commitTransaction(office, (tx) => tx.insert(acme, "terms"));
  expect(await syncDevice(rep)).toEqual(["refused"]);

  expect(rep.previewRetry(id, { replacements: new Map([[0, null]]) })).toMatchObject([
    { operationIndex: 1, failure: "NODE_MISSING" },
  ]);
});
