import { expect, test } from "vitest";
import { MemoryStorage, type TransactionId } from "../src/index.js";
import { commitTransaction, createTree, openDevice, syncDevice } from "./fixtures.js";

test("a live query can return a result with a cycle", async () => {
  const { office, acme } = await createTree();
  const phones: unknown[] = [];
  office.watch(
    (reader) => {
      const account = { contact: {}, phone: reader.getNode(acme).getText("phone") };
      account.contact = { account };
      return account;
    },
    ({ phone }) => phones.push(phone),
  );

  await office.transact((tx) => tx.add(acme, "total", 1));
  await office.transact((tx) => tx.set(acme, "phone", "2"));

  expect(phones).toEqual(["1", "2"]);
});

test("a live query reports a change that the application has made to its last result", async () => {
  const { office, acme } = await createTree();
  const phones: unknown[] = [];
  office.watch(
    (reader) => ({ phone: reader.getNode(acme).getText("phone") }),
    (result) => {
      phones.push(result.phone);
      result.phone = "2";
    },
  );

  await office.transact((tx) => tx.set(acme, "phone", "2"));

  expect(phones).toEqual(["1", "2"]);
});

test("a tab hears the verdicts of transactions that it never saw as pending", async () => {
  const { openRep, acme } = await createTree();
  const storage = new MemoryStorage();
  const active = await openRep({}, storage);
  const busy = await openDevice({}, storage);
  const reportedIds: TransactionId[] = [];
  busy.addVerdictListener(({ transaction }) => reportedIds.push(transaction));
  const { id } = await active.transact((tx) => tx.add(acme, "total", 1));
  await syncDevice(active);

  await syncDevice(busy);

  expect(reportedIds).toEqual([id]);
});

test("reports the office's dismissal although the device's retry begins a long upload", async () => {
  const { office, openRep, acme } = await createTree();
  const rep = await openRep();
  const dismissals: boolean[] = [];
  rep.addResolutionListener(({ dismissed }) => dismissals.push(dismissed));
  const { id } = await rep.transact((tx) => tx.set(acme, "phone", "rep"));
  await commitTransaction(office, (tx) => tx.set(acme, "phone", "office"));
  await syncDevice(rep);
  await office.dismiss(id, rep.getRefusals());
  await syncDevice(office);
  await rep.retry(id, { replacements: new Map([[0, null]]) });
  await rep.transact((tx) => {
    for (let index = 0; index < 5000; index++) {
      tx.add(acme, "total", 1);
    }
  });

  await syncDevice(rep);

  expect(dismissals).toEqual([true]);
});
