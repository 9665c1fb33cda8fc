/** Work that waits after a restore. Its verdicts are substituted, because they need a restore. */
import type { Device, Refusal, ResolvedRefusal } from "@nomadtree/sdk";
import { expect, test, vi } from "vitest";
import { createTree, syncDevice } from "../../sdk/test/fixtures.js";
import { Repair } from "../src/components/repair.js";
import { listCurrentNotices, NOTICES_NAME, recordNotices, type Notice } from "../src/notices.js";
import { addNote } from "../src/sales.js";

const { storedState, session } = vi.hoisted(() => {
  const session: { device?: Device } = {};
  return { storedState: new Map<string, unknown>(), session };
});
vi.mock("../src/stored-state.js", () => ({
  readStoredState: (_: string, name: string) => storedState.get(name),
  writeStoredState: (_: string, name: string, value: unknown) => storedState.set(name, value),
}));
vi.mock("../src/hooks.js", () => ({ useSession: () => session }));

test("waiting work of a closed account offers no other account", async () => {
  const { office: device, acme } = await createTree();
  session.device = device;
  await device.transact((tx) => addNote(tx, acme, "Visit", "ana", "1"));
  const verdict = {
    status: "invalid",
    guardFailure: "NODE_ENDED",
    error: { code: "BASE_LOST" },
    waiting: {},
  };
  const failure = { transaction: device.getPendingTransactions().at(-1), verdict } as Refusal;

  const card = Repair({ failure, accounts: [], isDisabled: false });

  expect(card.props).toMatchObject({ reason: expect.stringContaining("restored") as string });
  expect(card.props).not.toHaveProperty("accounts");
});

test.for([
  { status: "hold", expectedTexts: ["The order is on hold: the account had too little credit."] },
  { status: "open", expectedTexts: [] },
])("the server's retry of an order announces only a shortage: $status", async (parameters) => {
  const { office: device, acme } = await createTree();
  storedState.clear();
  const addResolutionListener = vi.spyOn(device, "addResolutionListener");
  recordNotices(device, "ana");
  await device.transact((tx) => {
    tx.setMetadata("order", "1");
    tx.insert(tx.ensure(acme, "orders"), "1", { total: 5, status: parameters.status });
  });
  const transaction = device.getPendingTransactions().at(-1);
  await syncDevice(device);

  const resolvedBy = { author: "ana", commitTimestamp: device.getWatermark() };
  addResolutionListener.mock.calls[0]?.[0]({
    transaction,
    resolvedBy,
    dismissed: false,
  } as ResolvedRefusal);

  const notices = storedState.get(NOTICES_NAME) as Notice[];
  expect(notices).toHaveLength(parameters.expectedTexts.length);
  expect(listCurrentNotices(device, notices, []).map(({ text }) => text)).toEqual(
    parameters.expectedTexts,
  );
});
