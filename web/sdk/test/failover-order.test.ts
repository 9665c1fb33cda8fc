import { expect, test } from "vitest";
import { NomadtreeError } from "../src/model/errors.js";
import { computeStride, createEndpoint, Failover } from "../src/sync/failover.js";
import { createTree } from "./fixtures.js";

/** Returns a device whose current node then answers no request. */
async function openRepOnSilentNode() {
  const { openRep, path } = await createTree();
  const node = { origin: "", isSilent: false, requestCount: 0 };
  const rep = await openRep({
    fetch: (url, init) => {
      const { origin } = new URL(url as string);
      if (node.isSilent && (node.origin ||= origin) === origin) {
        node.requestCount++;
        return new Promise(() => undefined);
      }
      return fetch(url, init);
    },
  });
  await rep.sync();
  node.isSilent = true;
  return { rep, path, node };
}

test("concurrent requests do not return to a silent node", async () => {
  const { rep, path, node } = await openRepOnSilentNode();

  await Promise.all([rep.sync(), rep.server.resolvePath(path), rep.server.resolvePath(path)]);

  expect(node.requestCount).toBe(3);
});

test("a sync with a short timeout leaves a silent node", async () => {
  const { rep, node } = await openRepOnSilentNode();

  expect((await rep.sync({ timeoutMillis: 2000 })).lastFailure).toContain(node.origin);

  expect(await rep.sync()).toMatchObject({ isComplete: true });
  expect(node.requestCount).toBe(1);
});

test("the clients of a failed node go to two others", async () => {
  const nextUrls = await Promise.all(
    Array.from({ length: 64 }, () =>
      new Failover({ ...createEndpoint({ urls: ["a", "b", "c"], token: "t" }), urlIndex: 0 }).run(
        ({ url }) =>
          url === "a"
            ? Promise.reject(new NomadtreeError("UNAVAILABLE", "the node is warming up"))
            : Promise.resolve(url),
        {},
      ),
    ),
  );

  expect(new Set(nextUrls)).toEqual(new Set(["b", "c"]));
});

test.each([3, 9, 12, 24, 48])(
  "tries each of %i nodes, and never two of one zone in succession",
  (nodeCount) => {
    const stride = computeStride(nodeCount);
    const indexes = Array.from({ length: nodeCount }, (_, step) => (step * stride) % nodeCount);

    expect(new Set(indexes).size).toBe(nodeCount);
    for (const index of indexes) {
      const nextIndex = (index + stride) % nodeCount;
      expect(Math.floor((3 * nextIndex) / nodeCount)).not.toBe(Math.floor((3 * index) / nodeCount));
      expect(nextIndex % 3).not.toBe(index % 3);
    }
  },
);
