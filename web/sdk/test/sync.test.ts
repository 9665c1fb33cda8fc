/** Syncs with the real cluster over a link that fails. */
import type { MessageInitShape } from "@bufbuild/protobuf";
import { expect, inject, test } from "vitest";
import { issueToken } from "../../test-support/cluster.js";
import { ErrorCode } from "../src/generated/nomadtree/v1/error_pb.js";
import { VerdictStatus, type VerdictSchema } from "../src/generated/nomadtree/v1/transaction_pb.js";
import { MemoryStorage, type Device } from "../src/index.js";
import { cutReply, failRequest, FaultyLink, replyWithFrames } from "./faulty-link.js";
import {
  commitTransaction,
  createTree,
  insertRandomNodes,
  listNodes,
  openDevice,
  readField,
  syncDevice,
} from "./fixtures.js";

async function createSetup() {
  const tree = await createTree();
  const link = new FaultyLink();
  const storage = new MemoryStorage();
  return { ...tree, link, storage, rep: await tree.openRep(link, storage) };
}

test("applies an addition once if its reply is lost", async () => {
  const { rep, link, acme } = await createSetup();
  await rep.transact((tx) => tx.add(acme, "total", 5));
  link.nextFaults.push(cutReply(0), cutReply(10));

  expect(await syncDevice(rep)).toEqual(["committed"]);

  const uploads = link.requests.filter(({ transactions }) => transactions.length > 0);
  expect(uploads.length).toBeGreaterThanOrEqual(3);
  expect(readField(rep, acme, "total")).toBe("5");
});

test("never shows an addition twice while its verdict is missing", async () => {
  const { rep, link, acme } = await createSetup();
  for (let index = 0; index < 40; index++) {
    await rep.transact((tx) => tx.add(acme, "total", 1));
  }
  const shownTotals = new Set();
  rep.addChangeListener(() => shownTotals.add(readField(rep, acme, "total")));
  // The node commits the whole outbox, and the device then resends it in smaller batches.
  link.nextFaults.push(cutReply(0), cutReply(0));

  await syncDevice(rep);

  expect(link.requests.some(({ transactions }) => transactions.length % 40 > 0)).toBe(true);
  expect(shownTotals).toEqual(new Set(["40"]));
});

test("retries after a connection goes silent, and after a captive portal", async () => {
  const { rep, link, acme } = await createSetup();
  await rep.transact((tx) => tx.add(acme, "total", 5));
  link.nextFaults.push(
    async (send) => new Response(new ReadableStream(), await send()),
    () => new Response("<h1>Welcome</h1>", { headers: { "Content-Type": "text/html" } }),
  );

  expect(await syncDevice(rep)).toEqual(["committed"]);
});

test("reports a timeout or an abort as incomplete, and keeps the outbox", async () => {
  const { rep, link, acme } = await createSetup();
  await rep.transact((tx) => tx.add(acme, "total", 5));
  const controller = new AbortController();
  link.fault = failRequest;
  link.nextFaults.push(failRequest, (send) => {
    controller.abort();
    return send();
  });

  const aborted = await rep.sync({ timeoutMillis: Infinity, signal: controller.signal });
  const timedOut = await rep.sync({ timeoutMillis: 50 });

  expect(aborted.lastFailure).toContain("the network is down");
  expect([aborted, timedOut]).toMatchObject(Array(2).fill({ isComplete: false, pendingCount: 1 }));
});

test("finishes a download and an upload that are longer than the link stays up", async () => {
  const { rep, office, link, top, acme } = await createSetup();
  await commitTransaction(office, (tx) => insertRandomNodes(tx, top, 2000));
  for (let index = 0; index < 40; index++) {
    await rep.transact((tx) => insertRandomNodes(tx, acme, 5));
  }
  link.fault = (send, request) =>
    (request.transactions.length > 10 ? failRequest : cutReply(40_000))(send, request);

  expect(await syncDevice(rep)).toEqual(Array(40).fill("committed"));

  await syncDevice(office);
  expect(link.requests.some(({ resumeToken }) => resumeToken.length > 0)).toBe(true);
  expect(listNodes(rep, top)).toEqual(listNodes(office, top));
});

test("shows nothing of a partial download, and resumes it after a restart", async () => {
  const { rep, office, link, storage, top } = await createSetup();
  const before = listNodes(rep, top);
  await commitTransaction(office, (tx) => insertRandomNodes(tx, top, 2000));
  const controller = new AbortController();
  link.fault = (send, request) => {
    if (request.resumeToken.length > 0) {
      controller.abort();
    }
    return cutReply(40_000)(send, request);
  };
  await rep.sync({ timeoutMillis: Infinity, signal: controller.signal });
  await rep.close();

  const newLink = new FaultyLink();
  const restarted = await openDevice(newLink, storage);
  expect(listNodes(restarted, top)).toEqual(before);
  await syncDevice(restarted);

  expect(newLink.requests[0]?.resumeToken).not.toHaveLength(0);
  expect(listNodes(restarted, top)).toEqual(listNodes(office, top));
});

test("downloads the whole scope if its history is pruned, and resurrects nothing", async () => {
  const { rep, office, link, top, bolt } = await createSetup();
  await commitTransaction(office, (tx) => tx.delete(bolt));
  link.nextFaults.push(
    replyWithFrames({ kind: { case: "error", value: { code: ErrorCode.HISTORY_PRUNED } } }),
  );

  await syncDevice(rep);

  expect(link.requests.at(-1)?.cursor).toHaveLength(0);
  expect(listNodes(rep, top)).toEqual(listNodes(office, top));
});

test("repeats a download without a cursor whose watermark was pruned meanwhile", async () => {
  const { rep, office, link, top } = await createSetup();
  const pruned = replyWithFrames({
    kind: { case: "error", value: { code: ErrorCode.HISTORY_PRUNED } },
  });
  link.nextFaults.push(pruned, pruned);

  await syncDevice(rep);

  expect(link.requests.slice(-2).map(({ cursor }) => cursor.length)).toEqual([0, 0]);
  expect(listNodes(rep, top)).toEqual(listNodes(office, top));
});

/** Gives the first transactions verdicts in place of the node, and then stops the sync. */
async function decideFirst(
  { rep, link }: { rep: Device; link: FaultyLink },
  createVerdicts: (watermark: bigint) => MessageInitShape<typeof VerdictSchema>[],
) {
  link.nextFaults.push((send, request) => {
    const verdicts = createVerdicts(request.minimumWatermark).map((verdict, index) => ({
      ...verdict,
      $typeName: undefined,
      transaction: request.transactions[index]?.id,
      epoch: request.epoch,
    }));
    return replyWithFrames({ kind: { case: "verdicts", value: { verdicts } } }, {})(send, request);
  });
  await expect(rep.sync()).rejects.toMatchObject({ code: "UNSUPPORTED_VERSION" });
}

test("does not show a commit on top of a replica that covers it", async () => {
  const setup = await createSetup();
  await setup.rep.transact((tx) => tx.add(setup.acme, "total", 5));

  await decideFirst(setup, (timestamp) => [{ status: VerdictStatus.COMMITTED, timestamp }]);

  expect(readField(setup.rep, setup.acme, "total")).toBe("0");
});

test("finds a child by name after a pending namesake has ended", async () => {
  const setup = await createSetup();
  const { rep, top, path } = setup;
  const { result: first } = await rep.transact((tx) => tx.insert(top, "core", { phone: "2" }));
  await rep.transact((tx) => tx.delete(first));
  await rep.transact((tx) => tx.delete(tx.insert(top, "core", {})));

  await decideFirst(setup, (watermark) => [
    { status: VerdictStatus.COMMITTED, timestamp: watermark + 1n },
    {
      status: VerdictStatus.INVALID,
      timestamp: watermark + 2n,
      error: { code: ErrorCode.NOT_AUTHORIZED },
    },
  ]);

  expect(readField(rep, `${path}/core`, "phone")).toBe("2");
});

test("keeps a commit that was forwarded below an unknown node when it ensures that node", async () => {
  const { rep, office, acme, bolt, path } = await createSetup();
  await commitTransaction(office, (tx) => tx.merge(acme, tx.ensure(bolt, "orders")));
  await rep.transact((tx) => tx.insert(acme, "4711", { phone: "2" }));
  await rep.sync({ uploadOnly: true });

  await rep.transact((tx) => tx.ensure(bolt, "orders"));

  expect(readField(rep, `${path}/bolt/orders/4711`, "phone")).toBe("2");
});

test("keeps the pinned reference of a commit that a merge forwarded", async () => {
  const { rep, office, acme, bolt } = await createSetup();
  await commitTransaction(office, (tx) => tx.merge(acme, bolt));
  const account = { ref: acme, pinned: true };
  const { result: order } = await rep.transact((tx) => tx.insert(acme, "4711", { account }));

  await rep.sync({ uploadOnly: true });

  expect(rep.read((reader) => reader.getNode(order).getValue("account"))).toMatchObject(account);
});

test("pauses with a clear error at a frame of a newer server, and loses nothing", async () => {
  const { rep, link, acme } = await createSetup();
  await rep.transact((tx) => tx.add(acme, "total", 5));
  link.nextFaults.push(replyWithFrames({}));

  await expect(rep.sync()).rejects.toMatchObject({ code: "UNSUPPORTED_VERSION" });

  expect(await syncDevice(rep)).toEqual(["committed"]);
});

test("discards a corrupt download", async () => {
  const { rep, office, link, acme } = await createSetup();
  await commitTransaction(office, (tx) => tx.set(acme, "phone", "2"));
  link.nextFaults.push(
    replyWithFrames(
      { kind: { case: "chunk", value: new Uint8Array(100).fill(7) } },
      { kind: { case: "resumeToken", value: Uint8Array.of(1) } },
      { kind: { case: "end", value: { watermark: 2n ** 62n, epoch: 1 } } },
    ),
  );

  await syncDevice(rep);

  expect(link.requests.at(-1)?.resumeToken).toHaveLength(0);
  expect(readField(rep, acme, "phone")).toBe("2");
});

test("keeps the outbox through a logout, and renews a rejected token", async () => {
  const { openRep, acme } = await createTree();
  const validToken = inject("cluster").token;
  let tokens: string[] = [];
  const rep = await openRep({ token: () => Promise.resolve(tokens.shift() ?? validToken) });
  await rep.transact((tx) => tx.add(acme, "total", 5));
  await rep.resetCache();

  tokens = Array<string>(3).fill("expired");
  await expect(rep.sync()).rejects.toMatchObject({ code: "UNAUTHENTICATED" });
  tokens = ["expired"];

  expect(await syncDevice(rep)).toEqual(["committed"]);
  expect(readField(rep, acme, "total")).toBe("5");
});

test("commits the orders of a rep who lost the account while offline", async () => {
  const { office, openRep, path, acme, bolt } = await createTree();
  const account = await commitTransaction(office, (tx) => tx.insert(acme, "branch"));
  const token = await issueToken(inject("cluster"), `rep${path}`, "--write", `${path}/acme`);
  const rep = await openRep({ token });
  await rep.transact((tx) => tx.insert(account, "order"));
  await commitTransaction(office, (tx) => tx.move(account, bolt));

  expect(await syncDevice(rep)).toEqual(["committed"]);

  expect(rep.read((reader) => reader.findNode(account))).toBeUndefined();
  expect(await office.server.readSubtree(`${path}/bolt/branch/order`)).toHaveLength(1);
});

test("an edit on top of one made during a download overwrites no hidden value, and holds the pin", async () => {
  const { rep, office, link, acme, bolt } = await createSetup();
  const oldWatermark = rep.getWatermark();
  await commitTransaction(office, (tx) => tx.set(acme, "phone", "office"));
  link.nextFaults.push(async (send) => {
    await rep.transact((tx) => {
      tx.set(acme, "phone", "hides the office's");
      tx.add(acme, "total", 1);
      tx.rename(bolt, "bolt2");
    });
    return send();
  });
  await rep.sync();

  const saved = [
    await rep.transact((tx) => tx.set(acme, "phone", "second")),
    await rep.transact((tx) => tx.rename(acme, "bolt")),
    await rep.transact((tx) => tx.add(acme, "total", 1)),
  ];

  expect(saved.map(({ base }) => base)).toEqual(Array(3).fill(rep.getWatermark()));
  // The first request decides only the transaction that has the old base.
  link.nextFaults.push(async (send, request) => {
    request.transactions.length = 1;
    request.skipDownload = true;
    return send(request);
  });
  expect(await syncDevice(rep)).toEqual(["refused", "refused", "refused", "committed"]);
  expect(link.requests.at(-1)).toMatchObject({
    oldestBase: BigInt(`0x${oldWatermark}`),
    transactions: { length: 3 },
  });
  expect(readField(rep, acme, "phone")).toBe("office");
});

test("rejects an ensure of a name whose downloaded holder a pending ensure hides", async () => {
  const { rep, office, link, acme } = await createSetup();
  await commitTransaction(office, (tx) => tx.insert(acme, "totals", {}));
  link.nextFaults.push(async (send) => {
    await rep.transact((tx) => tx.ensure(acme, "totals"));
    return send();
  });
  await rep.sync();

  await expect(rep.transact((tx) => tx.ensure(acme, "totals"))).rejects.toThrow(
    'already has a child named "totals"',
  );
});

test("shows the predicted outcome of an otherwise until its verdict", async () => {
  const { rep, office, link, acme } = await createSetup();
  await commitTransaction(office, (tx) => tx.add(acme, "total", 5));
  link.nextFaults.push(async (send) => {
    await rep.transact((tx) => {
      const order = tx.insert(acme, "order", { status: "open" });
      const otherwise = [{ node: order, field: "status", value: "hold" }];
      tx.add(acme, "total", -1, { min: 0, otherwise });
    });
    return send();
  });
  const readStatus = () => rep.read((reader) => reader.getChildren(acme)[0]?.getText("status"));

  await rep.sync();
  expect([readField(rep, acme, "total"), readStatus()]).toEqual(["5", "hold"]);

  await syncDevice(rep);
  expect([readField(rep, acme, "total"), readStatus()]).toEqual(["4", "open"]);
});

test("drops a refusal that the office has resolved, which commits once", async () => {
  const { rep, office, acme, bolt } = await createSetup();
  const { id } = await rep.transact((tx) => tx.add(acme, "total", 5));
  await commitTransaction(office, (tx) => tx.delete(acme));
  await syncDevice(rep);
  const amendments = { redirects: new Map([[acme, bolt]]) };

  await office.retry(id, amendments, await office.server.findRefusals({ id }));
  await syncDevice(office);
  await rep.retry(id, amendments);
  await syncDevice(rep);

  expect(rep.getRefusals()).toEqual([]);
  expect(readField(rep, bolt, "total")).toBe("5");
});

test("online requests fail over, and time out with the last failure", async () => {
  const { path, top } = await createTree();
  const urls = ["http://down.invalid", ...inject("cluster").urls];
  let isOffline = false;
  const { server } = await openDevice({
    urls,
    fetch: (url, init) =>
      isOffline || (url as string).includes(".invalid")
        ? Promise.reject(new TypeError("no route"))
        : fetch(url, init),
  });

  expect(await server.resolvePath(path)).toBe(top);
  expect(await server.locate(top)).toBeLessThanOrEqual((await server.getStatus()).shardCount);
  isOffline = true;
  await expect(server.resolvePath(path, { timeoutMillis: 200 })).rejects.toThrow(/no route/);
});

test("an error of the server can be logged as JSON", async () => {
  const device = await openDevice({ token: "invalid" });

  const error = await device.sync().catch((rejection: unknown) => rejection);

  expect(JSON.parse(JSON.stringify(error))).toMatchObject({ code: "UNAUTHENTICATED" });
});

test("sends the pin proof only while it has no cursor", async () => {
  const { openRep } = await createTree();
  const link = new FaultyLink();
  const rep = await openRep({ fetch: link.fetch });
  link.requests.length = 0;

  await rep.resetCache();
  await syncDevice(rep);
  await syncDevice(rep);

  expect(link.requests.map(({ pinProof }) => pinProof.length > 0)).toEqual([true, false]);
});
