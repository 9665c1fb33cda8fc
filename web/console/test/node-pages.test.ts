import { expect, onTestFinished, test, vi } from "vitest";
import { loadNodePage } from "../src/node-pages.js";

test("joins the parts of a page's last node, and continues after them", async () => {
  const pagesByTarget: Record<string, object> = {
    "/v1/nodes?node=a": {
      nodes: [
        { id: "a", fields: {} },
        { id: "b", fields: { x: 1 }, hasMoreFields: true },
      ],
      nextPageToken: "second",
    },
    "/v1/nodes?pageToken=second&limit=1": {
      nodes: [{ id: "b", fields: { y: 2 }, hasMoreFields: true }],
      nextPageToken: "third",
    },
    "/v1/nodes?pageToken=third&limit=1": {
      nodes: [{ id: "b", fields: { z: 3 } }],
      nextPageToken: "fourth",
    },
  };
  vi.stubGlobal("sessionStorage", { getItem: () => "token" });
  vi.stubGlobal("fetch", (target: string) => Promise.resolve(Response.json(pagesByTarget[target])));
  onTestFinished(() => void vi.unstubAllGlobals());

  expect(await loadNodePage("/v1/nodes?node=a")).toEqual({
    nodes: [
      { id: "a", fields: {} },
      { id: "b", fields: { x: 1, y: 2, z: 3 } },
    ],
    nextPageToken: "fourth",
  });
});
