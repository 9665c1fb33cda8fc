/** The server must compute the hash that this SDK gives a delete of many long texts. */
import { test } from "vitest";
import { commitTransaction, createTree } from "./fixtures.js";

test("a delete of 34 MB of texts commits by its hash after an undone change", async () => {
  const { office, openRep, acme } = await createTree();
  for (let index = 0; index < 34; index++) {
    await commitTransaction(office, (tx) => tx.set(acme, `photo${index}`, "x".repeat(1_000_000)));
  }
  const rep = await openRep();
  await commitTransaction(office, (tx) => tx.set(acme, "phone", "2"));
  await commitTransaction(office, (tx) => tx.set(acme, "phone", "1"));
  // The proof from history accepts a reverted field, but no reverted name.
  await commitTransaction(office, (tx) => tx.rename(acme, "other"));
  await commitTransaction(office, (tx) => tx.rename(acme, "acme"));

  await commitTransaction(rep, (tx) => tx.delete(acme));
});
