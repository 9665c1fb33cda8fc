/** Slow links, proxies, queues and outages between a device and the real cluster. */
import { create } from "@bufbuild/protobuf";
import { sizeDelimitedEncode } from "@bufbuild/protobuf/wire";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { connect, createServer, type AddressInfo } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { expect, inject, onTestFinished, test } from "vitest";
import { SyncFrameSchema } from "../src/generated/nomadtree/v1/api_pb.js";
import { ErrorCode } from "../src/generated/nomadtree/v1/error_pb.js";
import { MemoryStorage, type Device, type NodeId } from "../src/index.js";
import { FaultyLink, replyWithFrames } from "./faulty-link.js";
import { createTree, openDevice, syncDevice } from "./fixtures.js";

const SEGMENT_BYTES = 1400;

/** Starts a TCP proxy of the first node, which uploads at 64 kbit/s once `isSlow` is set. */
async function startShapedLink() {
  const nodeUrl = new URL(inject("cluster").urls[0]);
  const server = createServer((device) => {
    const node = connect(Number(nodeUrl.port), nodeUrl.hostname);
    const closeBoth = () => [device, node].forEach((socket) => socket.destroy());
    node.on("error", closeBoth).pipe(device);
    const forwardBytes = async () => {
      for await (const part of device as AsyncIterable<Buffer>) {
        for (let offset = 0; offset < part.length; offset += SEGMENT_BYTES) {
          const segment = part.subarray(offset, offset + SEGMENT_BYTES);
          await sleep(link.isSlow ? segment.length / 8 : 0);
          node.write(segment);
        }
      }
    };
    void forwardBytes().then(closeBoth, closeBoth);
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  onTestFinished(() => void server.close());
  const link = {
    isSlow: false,
    urls: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`],
  };
  return link;
}

async function queueOrders(device: Device, account: NodeId, count: number, byteCount: number) {
  for (let index = 0; index < count; index++) {
    const text = randomBytes(byteCount / 2).toString("hex");
    await device.transact((tx) => tx.insert(account, "", { text }));
  }
}

test("commits a large transaction at 64 kbit/s with what it learned before a restart", async () => {
  const { openRep, acme } = await createTree();
  const shaped = await startShapedLink();
  const storage = new MemoryStorage();
  const rep = await openRep({ urls: shaped.urls }, storage);
  await queueOrders(rep, acme, 1, 100_000);
  shaped.isSlow = true;
  expect((await rep.sync({ timeoutMillis: 5000 })).verdicts).toEqual([]);
  await rep.close();

  const link = new FaultyLink();
  const restarted = await openDevice({ urls: shaped.urls, fetch: link.fetch }, storage);

  expect(await syncDevice(restarted)).toEqual(["committed"]);
  expect(link.requests).toHaveLength(1);
});

test("commits a transaction that takes longer than the timeout of each sync", async () => {
  const { openRep, acme } = await createTree();
  const link = new FaultyLink();
  const rep = await openRep(link);
  await queueOrders(rep, acme, 1, 100_000);
  link.fault = (send, { transactions }) =>
    transactions.length > 0 ? new Promise(() => undefined) : send();

  const countNamed = async () => {
    await rep.sync({ timeoutMillis: 4000 });
    return link.requests.filter(({ transactionDigest }) => transactionDigest.length > 0).length;
  };

  await expect.poll(countNamed).toBeGreaterThan(0);

  await syncDevice(rep);
});

test("divides an upload that a proxy rejects, and names the limit for one transaction", async () => {
  const { openRep, acme } = await createTree();
  const rep = await openRep({
    fetch: async (url, init) =>
      (init?.body as Uint8Array).length > 256 << 10
        ? new Response("<h1>Too large</h1>", { status: 413 })
        : fetch(url, init),
  });
  await queueOrders(rep, acme, 40, 50_000);

  expect(await syncDevice(rep)).toEqual(Array(40).fill("committed"));

  await queueOrders(rep, acme, 1, 300_000);
  await queueOrders(rep, acme, 1, 100);
  expect(await syncDevice(rep)).toEqual(["invalid", "committed"]);
  expect(rep.getRefusals()).toMatchObject([
    {
      transaction: { operations: [{ op: "insert" }] },
      verdict: {
        error: {
          code: "LIMIT_EXCEEDED",
          message: expect.stringMatching(/size limit of a proxy/) as unknown,
        },
      },
    },
  ]);
});

test("reports a proxy that rejects the headers, and keeps the outbox", async () => {
  const { openRep, acme } = await createTree();
  let isRejecting = false;
  const rep = await openRep({
    fetch: async (url, init) =>
      isRejecting ? new Response("<h1>Header too large</h1>", { status: 400 }) : fetch(url, init),
  });
  await queueOrders(rep, acme, 1, 50_000);
  isRejecting = true;

  await expect(rep.sync()).rejects.toThrow(/header limit/);

  isRejecting = false;
  expect(await syncDevice(rep)).toEqual(["committed"]);
});

test("uploads the outbox in one request after an outage, which ends during a probe", async () => {
  const { openRep, acme } = await createTree();
  const link = new FaultyLink();
  let remainingFailureCount = 0;
  const rep = await openRep({
    fetch: async (url, init) => {
      const isDown = remainingFailureCount > 0;
      remainingFailureCount -= isDown && init?.method === "POST" ? 1 : 0;
      return isDown ? Promise.reject(new TypeError("no route")) : link.fetch(url, init);
    },
  });
  await queueOrders(rep, acme, 20, 1000);
  // Probes follow the second and the fifth failure.
  remainingFailureCount = 5;

  expect(await syncDevice(rep)).toHaveLength(20);
  expect(link.requests.at(-1)?.transactions).toHaveLength(20);
});

test("backs off after a connection that was closed while it waited for its handshake", async () => {
  const { openRep } = await createTree();
  const link = new FaultyLink();
  const rep = await openRep(link);
  let resetMillis = 0;
  link.nextFaults.push(async () => {
    await sleep(600);
    resetMillis = performance.now();
    throw new TypeError("connection reset");
  });

  await syncDevice(rep);

  // The backoff is at least half of five times the wait.
  expect(performance.now() - resetMillis).toBeGreaterThan(1400);
});

test("waits for as long as a queue status announces", async () => {
  const { openRep } = await createTree();
  const link = new FaultyLink();
  const rep = await openRep(link);
  const status = create(SyncFrameSchema, {
    kind: { case: "verdicts", value: {} },
    queued: { position: 6000, nextFrameMillis: 60_000 },
  });
  link.requests.length = 0;
  link.nextFaults.push(async (send) => {
    const response = await send();
    const body = new ReadableStream({
      start: async (controller) => {
        controller.enqueue(sizeDelimitedEncode(SyncFrameSchema, status));
        await sleep(3500);
        controller.enqueue(new Uint8Array(await response.arrayBuffer()));
        controller.close();
      },
    });
    return new Response(body, response);
  });

  await syncDevice(rep);

  expect(link.requests).toHaveLength(1);
  expect(link.requests[0]?.timeoutMillis).toBeGreaterThan(0);
});

test("does not queue again in the last 2 s of its timeout", async () => {
  const link = new FaultyLink();
  const rep = await (await createTree()).openRep(link);
  link.requests.length = 0;
  link.fault = replyWithFrames(
    { kind: { case: "verdicts", value: {} }, queued: { position: 6000 } },
    { kind: { case: "error", value: { code: ErrorCode.OVERLOADED, message: "it was queued" } } },
  );

  expect((await rep.sync({ timeoutMillis: 1900 })).lastFailure).toContain("it was queued");
  expect(link.requests).toHaveLength(1);
});

test("syncs although one node rejects the token", async () => {
  let rejectingUrl: unknown;
  const rep = await openDevice({
    fetch: (url, init) => {
      const { origin } = new URL(url as string);
      rejectingUrl ??= origin;
      const headers = new Headers(init?.headers);
      if (origin === rejectingUrl) {
        headers.set("Authorization", "Bearer expired");
      }
      return fetch(url, { ...init, headers });
    },
  });

  expect(await rep.sync({ timeoutMillis: 200_000 })).toMatchObject({ isComplete: true });
});

test("syncs at the leader of its home shard after a restart", async () => {
  const { openRep } = await createTree();
  const storage = new MemoryStorage();
  await (await openRep({}, storage)).close();
  const hosts = new Set<string>();
  const recordHost: typeof fetch = (input, init) => {
    const url = new URL(input instanceof Request ? input.url : input);
    // A slow sync also asks another node whether its own has failed.
    if (url.pathname !== "/peer-failure") {
      hosts.add(url.host);
    }
    return fetch(input, init);
  };

  // Without the hint, each device would start at a random node.
  for (let count = 0; count < 12; count++) {
    const rep = await openDevice({ fetch: recordHost }, storage);
    await syncDevice(rep);
    await rep.close();
  }
  expect(inject("cluster").urls.length).toBeGreaterThan(1);
  expect(hosts.size).toBe(1);
});
