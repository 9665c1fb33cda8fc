/** Killed and paused nodes, on clusters of this file's own. */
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

test("leaves a paused node once another node reports its failure", async () => {
  const cluster = await startOwnCluster();
  const { openRep, acme } = await createTree(cluster);
  const description = await readFile(join(cluster.directory, "cluster.json"), "utf8");
  const { nodes } = JSON.parse(description) as { nodes: { url: string; pid: number }[] };
  const answers: string[] = [];
  let pausesNode = false;
  let pausedPid: number | undefined;
  const rep = await openRep({
    fetch: async (url, init) => {
      if (pausesNode && pausedPid === undefined) {
        pausedPid = nodes.find((node) => (url as string).startsWith(node.url))?.pid;
        process.kill(pausedPid ?? NaN, "SIGSTOP");
      }
      const response = await fetch(url, init);
      if (pausesNode && (url as string).includes("/peer-failure")) {
        answers.push(await response.clone().text());
      }
      return response;
    },
  });

  pausesNode = true;
  try {
    await commitTransaction(rep, (tx) => tx.add(acme, "total", 1));
  } finally {
    process.kill(pausedPid ?? NaN, "SIGCONT");
  }

  expect(answers).toEqual(["failed\n"]);
});
