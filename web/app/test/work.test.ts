import type { Refusal } from "@nomadtree/sdk";
import { expect, test, vi } from "vitest";
import { createTree } from "../../sdk/test/fixtures.js";
import { addNote } from "../src/sales.js";
import { listFailedWork } from "../src/work.js";

test.for([
  { code: "PARTLY_LOST", expectedCount: 1 },
  { code: "NOT_AUTHORIZED", expectedCount: 0 },
])("lists $expectedCount $code refusal whose node is committed", async (parameters) => {
  const { code, expectedCount } = parameters;
  const { office: device, acme } = await createTree();
  await device.transact((tx) => addNote(tx, acme, "Visit", "ana", "1"));
  const transaction = device.getPendingTransactions().at(-1);
  await device.sync({ timeoutMillis: Infinity });
  // The verdict is substituted, because PARTLY_LOST needs a forced rejoin.
  const refusal = { transaction, verdict: { status: "invalid", error: { code } } } as Refusal;
  vi.spyOn(device, "getRefusals").mockReturnValue([refusal]);
  expect(listFailedWork(device)).toHaveLength(expectedCount);
});
