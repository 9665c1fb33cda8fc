import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { expect, onTestFinished, test } from "vitest";
import { WatchFrameSchema } from "../src/generated/nomadtree/v1/watch_pb.js";
import { isNodeReachable, sendRequest, type Call } from "../src/sync/connection.js";

const PROTOBUF_TYPE = "application/x-protobuf";
const CLOSE_TIMEOUT = { timeout: 10_000 };

/** Starts a server that sends at most a reply's headers, and collects garbage until the test ends. */
async function startStalledServer(status?: number, contentType = PROTOBUF_TYPE) {
  setFlagsFromString("--expose-gc");
  const collectionTimer = setInterval(runInNewContext("gc") as () => void, 100);
  let closedCount = 0;
  const server = createServer((_, response) => {
    response.on("close", () => closedCount++);
    if (status) {
      response.writeHead(status, { "Content-Type": contentType }).flushHeaders();
    }
  }).listen(0, "127.0.0.1");
  onTestFinished(() => {
    clearInterval(collectionTimer);
    server.closeAllConnections();
    server.close();
  });
  await once(server, "listening");
  const call: Call = {
    url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    token: "token",
    tokenNumber: 0,
    uploadMillis: 0,
    getRemainingMillis: () => Infinity,
    fetch,
    signal: new AbortController().signal,
    idleTimeoutMillis: 3000,
  };
  return { call, getClosedCount: () => closedCount };
}

test.for([
  { reply: "no reply", status: undefined, contentType: PROTOBUF_TYPE },
  { reply: "a stream", status: 200, contentType: PROTOBUF_TYPE },
  { reply: "an error", status: 503, contentType: PROTOBUF_TYPE },
  { reply: "a proxy's page", status: 502, contentType: "text/html" },
])("a failed request closes its connection, with $reply", async ({ status, contentType }) => {
  const { call, getClosedCount } = await startStalledServer(status, contentType);

  const reply = sendRequest(call, "/v1/watch", new Uint8Array(), WatchFrameSchema);

  await expect(reply).rejects.toMatchObject({ code: "UNAVAILABLE" });
  await expect.poll(getClosedCount, CLOSE_TIMEOUT).toBe(1);
});

test("a probe that times out in the reply's body closes its connection", async () => {
  const { call, getClosedCount } = await startStalledServer(200);

  expect(await isNodeReachable(call)).toBe(false);

  await expect.poll(getClosedCount, CLOSE_TIMEOUT).toBe(1);
});
