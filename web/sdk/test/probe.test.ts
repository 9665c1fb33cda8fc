import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { expect, onTestFinished, test } from "vitest";
import { isNodeReachable } from "../src/sync/connection.js";

test("a probe of a silent node times out after a garbage collection", async () => {
  setFlagsFromString("--expose-gc");
  const collectGarbage = runInNewContext("gc") as () => void;
  const server = createServer(() => collectGarbage()).listen(0, "127.0.0.1");
  onTestFinished(() => {
    server.closeAllConnections();
    server.close();
  });
  await once(server, "listening");

  const isReachable = await isNodeReachable({
    url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    token: "",
    tokenNumber: 0,
    uploadMillis: 0,
    getRemainingMillis: () => Infinity,
    fetch,
    signal: new AbortController().signal,
    idleTimeoutMillis: 1000,
  });

  expect(isReachable).toBe(false);
}, 30_000);
