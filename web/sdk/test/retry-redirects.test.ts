/** Which nodes a retry uses after redirects and skipped inserts. */
import { expect, inject, test } from "vitest";
import { ServerClient } from "../src/index.js";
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

test.for(["device", "office", "pending", "administrator"])(
  "a dependent that a retry left out inherits its redirect: %s",
  async (variant) => {
    const { office, openRep, acme } = await createTree();
    let [closed, bolt, cole] = [acme, acme, acme];
    await commitTransaction(office, (tx) => {
      closed = tx.insert(acme, "closed", { stock: 5 });
      bolt = tx.insert(acme, "bolt", { stock: 5 });
      cole = tx.insert(acme, "cole");
    });
    const rep = await openRep();
    const order = await rep.transact((tx) => {
      tx.add(closed, "stock", -5, { min: 0 });
      return tx.insert(tx.ensure(closed, "orders"), "order");
    });
    const refund = await rep.transact((tx) => {
      tx.insert(order.result, "line");
      tx.add(closed, "stock", -1, { min: -1 });
      tx.expectEquals(bolt, "stock", 5);
      tx.insert(tx.ensure(closed, "orders"), "refund");
    });
    await commitTransaction(office, (tx) => tx.set(closed, "stock", 0));
    expect(await syncDevice(rep)).toEqual(["refused", "refused"]);
    await syncDevice(office);
    const redirects = new Map([[closed, bolt]]);
    const retrier = variant === "office" ? office : rep;
    expect(await retrier.retry(order.id, { redirects }, rep.getRefusals())).toHaveLength(1);
    if (variant !== "pending") {
      await syncDevice(retrier);
      await syncDevice(rep);
      await syncDevice(office);
    }

    // The second redirect also has to replace the inherited one of the ensured node.
    const amendments = {
      replacements: new Map([[2, null]]),
      redirects: new Map([[bolt, cole]]),
    };
    if (variant === "administrator") {
      const refusals = await new ServerClient(inject("cluster")).findRefusals({ id: refund.id });
      await office.retry(refund.id, amendments, refusals);
      expect(await syncDevice(office)).toEqual(["committed"]);
    } else {
      await rep.retry(refund.id, amendments);
    }

    expect(await syncDevice(rep)).not.toContain("refused");
    rep.read((reader) => {
      expect(reader.getNode(cole).getDecimal("stock")?.toString()).toBe("-1");
      const orders = reader.getChildren(cole).flatMap(({ id }) => reader.getChildren(id));
      expect(orders.map(({ name }) => name)).toEqual(["refund"]);
    });
  },
);

test("a dependent of two retries gets the redirect that its verdict does not lead to", async () => {
  const { office, openRep, acme } = await createTree();
  let [closed, bolt] = [acme, acme];
  await commitTransaction(office, (tx) => {
    closed = tx.insert(acme, "closed", { hold: false });
    bolt = tx.insert(acme, "bolt", { hold: false });
  });
  const rep = await openRep();
  const queueOrder = () =>
    rep.transact((tx) => {
      tx.expectEquals(closed, "hold", false);
      return tx.insert(closed, "");
    });
  const [first, second] = [await queueOrder(), await queueOrder()];
  const refund = await rep.transact((tx) => {
    tx.insert(first.result, "line");
    tx.insert(second.result, "line");
    tx.add(closed, "refund", 7);
  });
  await commitTransaction(office, (tx) => tx.set(closed, "hold", true));
  expect(await syncDevice(rep)).toEqual(["refused", "refused", "refused"]);
  await rep.retry(second.id, { redirects: new Map([[closed, bolt]]) });
  expect(await syncDevice(rep)).toEqual(["committed"]);

  expect(await rep.retry(first.id, { replacements: new Map([[0, null]]) })).toHaveLength(1);
  await rep.retry(refund.id);

  expect(await syncDevice(rep)).toEqual(["committed", "committed"]);
  expect(rep.read((reader) => reader.getNode(bolt).getDecimal("refund")?.toString())).toBe("7");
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
