import { expect, inject, test } from "vitest";
import { ErrorCode } from "../src/generated/nomadtree/v1/error_pb.js";
import type { Device, SyncStatus } from "../src/index.js";
import { failRequest, FaultyLink, replyWithFrames } from "./faulty-link.js";
import { commitTransaction, createTree, openDevice, readField } from "./fixtures.js";

function recordStates(device: Device) {
  const states: SyncStatus["state"][] = [];
  return { states, stop: device.startAutoSync(({ state }) => states.push(state)) };
}

test("uploads each save, and downloads the changes of others as the subscriptions change", async () => {
  const { office, path, acme, bolt } = await createTree();
  const rep = await openDevice();
  await rep.subscribe([`${path}/acme`]);
  const { states } = recordStates(rep);
  await expect.poll(() => states).toEqual(["online"]);

  const { id } = await rep.transact((tx) => tx.add(acme, "total", 1));
  await expect.poll(() => rep.findVerdict(id)).toMatchObject({ status: "committed" });
  await rep.subscribe([path]);
  await expect.poll(() => readField(rep, bolt, "phone")).toBe("1");
  await commitTransaction(office, (tx) => tx.set(bolt, "phone", "2"));

  await expect.poll(() => readField(rep, bolt, "phone")).toBe("2");
  expect(states).toEqual(["online"]);
});

test("reports an outage and a rejected token, and recovers from both", async () => {
  const { openRep, acme } = await createTree();
  const link = new FaultyLink();
  let token = inject("cluster").token;
  const rep = await openRep({ fetch: link.fetch, token: () => token });
  link.fault = failRequest;
  const { states } = recordStates(rep);
  await rep.transact((tx) => tx.add(acme, "total", 1));
  await expect.poll(() => states).toEqual(["offline"]);

  token = "expired";
  link.fault = (send) => send();
  await expect.poll(() => states).toEqual(["offline", "failed"]);
  token = inject("cluster").token;
  await rep.transact((tx) => tx.add(acme, "total", 1));

  await expect.poll(() => states).toEqual(["offline", "failed", "online"]);
  expect(rep.getPendingTransactions()).toEqual([]);
});

test("reopens a rejected stream once a sync has completed with a new token", async () => {
  const { office, openRep, acme } = await createTree();
  let token = inject("cluster").token;
  let rejectionCount = 0;
  const countRejections: typeof fetch = async (input, init) => {
    const response = await fetch(input, init);
    rejectionCount += response.url.endsWith("/v1/watch") && !response.ok ? 1 : 0;
    return response;
  };
  const rep = await openRep({ fetch: countRejections, token: () => token });
  token = "expired";
  const { states } = recordStates(rep);
  await expect.poll(() => [states, rejectionCount > 0]).toEqual([["failed"], true]);
  token = inject("cluster").token;
  await rep.transact((tx) => tx.add(acme, "total", 1));
  await expect.poll(() => states).toEqual(["failed", "online"]);

  await commitTransaction(office, (tx) => tx.set(acme, "phone", "2"));

  // Without a stream, the next sync is 30 s away.
  await expect.poll(() => readField(rep, acme, "phone"), { timeout: 20_000 }).toBe("2");
});

test("leaves saves to a manual sync once it is stopped", async () => {
  const { openRep, acme } = await createTree();
  const link = new FaultyLink();
  const rep = await openRep(link);
  const { states, stop } = recordStates(rep);
  await expect.poll(() => states).toEqual(["online"]);

  stop();
  await rep.transact((tx) => tx.add(acme, "total", 1));

  expect((await rep.sync({ timeoutMillis: Infinity })).verdicts).toHaveLength(1);
});

test("reports the error of a failure that follows another", async () => {
  const { openRep, acme } = await createTree();
  const link = new FaultyLink();
  const rep = await openRep(link);
  const createFault = (message: string) =>
    replyWithFrames({
      kind: { case: "error", value: { code: ErrorCode.NOT_AUTHORIZED, message } },
    });
  link.fault = createFault("first");
  const statuses: SyncStatus[] = [];
  rep.startAutoSync((status) => statuses.push(status));
  await expect.poll(() => statuses).toHaveLength(1);

  link.fault = createFault("second");
  await rep.transact((tx) => tx.add(acme, "total", 1));

  await expect
    .poll(() => statuses, { timeout: 20_000 })
    .toMatchObject(["first", "second"].map((message) => ({ state: "failed", error: { message } })));
});

test("leaves a node that does not answer the request for a watch stream", async () => {
  const { openRep, office, acme } = await createTree();
  let watchCount = 0;
  const rep = await openRep({
    fetch: (url, init) =>
      (url as string).endsWith("/v1/watch") && watchCount++ === 0
        ? new Promise<Response>(() => undefined)
        : fetch(url, init),
  });
  const { states } = recordStates(rep);
  await expect.poll(() => states).toEqual(["online"]);

  await commitTransaction(office, (tx) => tx.set(acme, "phone", "2"));

  // The timeout is below the 75 s of silence that an open stream may have.
  await expect.poll(() => readField(rep, acme, "phone"), { timeout: 30_000 }).toBe("2");
});
