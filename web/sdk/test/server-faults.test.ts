/** A killed node, on a cluster of this file's own. */
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { expect, test } from "vitest";
import { cutReply, FaultyLink } from "./faulty-link.js";
import {
  commitTransaction,
  createTree,
  insertRandomNodes,
  listNodes,
  startOwnCluster,
  syncDevice,
} from "./fixtures.js";

test("skips no change if the leader is killed during a download", async () => {
  const cluster = await startOwnCluster();
  const { office, openRep, top } = await createTree(cluster);
  const link = new FaultyLink();
  const rep = await openRep(link);
  await commitTransaction(office, (tx) => insertRandomNodes(tx, top, 2000));
  // A node knows no leader while the leadership moves to the preferred node.
  let leaderNodeId: number | undefined;
  await expect
    .poll(async () => (leaderNodeId = (await office.server.getStatus()).replicas[0]?.leaderNodeId))
    .toBeTruthy();
  const description = await readFile(join(cluster.directory, "cluster.json"), "utf8");
  const { nodes } = JSON.parse(description) as { nodes: { id: number; pid: number }[] };
  const leader = nodes.find(({ id }) => id === leaderNodeId);
  let isKilled = false;
  link.fault = (send, request) => {
    if (leader && !isKilled && request.resumeToken.length > 0) {
      isKilled = process.kill(leader.pid, "SIGKILL");
    }
    return cutReply(40_000)(send, request);
  };

  await syncDevice(rep);

  expect(isKilled).toBe(true);
  expect(listNodes(rep, top)).toEqual(listNodes(office, top));
});
