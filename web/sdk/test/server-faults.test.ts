/** A killed node and a restored backup, on clusters of this file's own. */
import { readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { createTemporaryDirectory, runCommand } from "../../test-support/cluster.js";
import { cutReply, FaultyLink } from "./faulty-link.js";
import {
  commitTransaction,
  createTree,
  insertRandomNodes,
  listNodes,
  readField,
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

test("resends the acknowledged work that a restore has lost, and applies each order once", async () => {
  let cluster = await startOwnCluster("--nodes", "1");
  const { office, openRep, top, acme, bolt } = await createTree({
    urls: () => cluster.urls,
    token: cluster.token,
  });
  const [rep, uploader] = [await openRep(), await openRep()];
  const backup = await createTemporaryDirectory();
  onTestFinished(() => rm(backup, { recursive: true }));
  await commitTransaction(rep, (tx) => tx.add(acme, "total", 1));
  await runCommand("backup", backup, "--cluster", cluster.directory);

  await commitTransaction(rep, (tx) => tx.add(acme, "total", 10));
  const refused = await rep.transact((tx) => {
    tx.set(bolt, "phone", "rep");
    tx.add(acme, "total", 100);
  });
  await commitTransaction(office, (tx) => tx.set(bolt, "phone", "office"));
  expect(await syncDevice(rep)).toEqual(["refused"]);
  await rep.retry(refused.id);
  await syncDevice(rep);
  await rep.transact((tx) => tx.add(acme, "total", 1000));
  await uploader.transact((tx) => tx.add(acme, "total", 10_000));
  await uploader.sync({ uploadOnly: true, timeoutMillis: Infinity });
  const account = await commitTransaction(office, (tx) => tx.insert(top, "cord", { phone: "1" }));
  const early = await openRep();
  const order = await commitTransaction(early, (tx) => {
    tx.set(bolt, "phone", "early");
    return tx.insert(account, "4711");
  });
  await syncDevice(office);
  await commitTransaction(office, (tx) => tx.set(bolt, "phone", "last"));
  await commitTransaction(early, (tx) => tx.set(account, "phone", "early"));

  cluster = await startOwnCluster(
    "--nodes",
    "1",
    "--for-restore",
    "--keys-from",
    cluster.directory,
  );
  await runCommand("restore", backup, "--cluster", cluster.directory);

  expect(await syncDevice(early)).toEqual(["invalid", "invalid"]);
  const resent: unknown[] = [];
  uploader.addCommitListener(({ transaction }) => resent.push(...transaction.operations));
  expect(await syncDevice(uploader)).toEqual(["committed"]);
  expect(resent).toMatchObject([{ node: acme, field: "total" }]);
  // The retry overwrote the office's edit, so that has no effect when it is resent.
  expect(await syncDevice(rep)).toEqual(["committed", "invalid", "committed", "committed"]);
  await syncDevice(office);
  await syncDevice(rep);
  expect(readField(rep, acme, "total")).toBe("11111");
  expect(readField(rep, bolt, "phone")).toBe("last");

  // An automatic retry consents to nothing.
  await commitTransaction(office, (tx) => tx.set(account, "phone", "office"));
  expect(await syncDevice(early)).toEqual(["committed", "invalid"]);
  expect(early.read((reader) => reader.getChildren(account))).toMatchObject([{ id: order }]);
  expect(early.getRefusals()).toMatchObject([{ verdict: { error: { code: "BASE_LOST" } } }]);
  expect(readField(early, account, "phone")).toBe("office");

  await syncDevice(rep);
  await syncDevice(office);
  expect(rep.getRefusals()).toEqual([]);
  expect(listNodes(office, top)).toEqual(listNodes(rep, top));
});

test("repeats the dismissal, and the retry that had committed, once their refusals are back", async () => {
  let cluster = await startOwnCluster("--nodes", "1");
  const { office, openRep, acme, bolt } = await createTree({
    urls: () => cluster.urls,
    token: cluster.token,
  });
  const rep = await openRep();
  const backup = await createTemporaryDirectory();
  onTestFinished(() => rm(backup, { recursive: true }));
  await runCommand("backup", backup, "--cluster", cluster.directory);
  const { id } = await rep.transact((tx) => {
    tx.add(acme, "total", 5);
    tx.set(bolt, "phone", "rep");
  });
  await commitTransaction(office, (tx) => tx.set(bolt, "phone", "office"));
  expect(await syncDevice(rep)).toEqual(["refused"]);
  const refusals = rep.getRefusals();
  await office.retry(id, { replacements: new Map([[1, null]]) }, refusals);
  expect(await syncDevice(office)).toEqual(["committed"]);
  await office.retry(id, { replacements: new Map([[0, null]]) }, refusals);
  expect(await syncDevice(office)).toEqual(["refused"]);
  const dismissed = await rep.transact((tx) => tx.set(acme, "phone", "rep"));
  await commitTransaction(office, (tx) => tx.set(acme, "phone", "office"));
  expect(await syncDevice(rep)).toEqual(["refused"]);
  await office.dismiss(dismissed.id, rep.getRefusals());
  expect(await syncDevice(office)).toEqual(["committed"]);

  cluster = await startOwnCluster(
    "--nodes",
    "1",
    "--for-restore",
    "--keys-from",
    cluster.directory,
  );
  await runCommand("restore", backup, "--cluster", cluster.directory);
  await syncDevice(office);
  expect(office.getRefusals()).toHaveLength(1);
  for (const device of [rep, office, rep]) {
    await syncDevice(device);
  }

  expect(rep.getRefusals()).toEqual([]);
  expect(readField(office, acme, "total")).toBe("5");
  expect(readField(office, bolt, "phone")).toBe("office");
});

test("retries waiting work after its interval in an idle cluster", async () => {
  let cluster = await startOwnCluster("--nodes", "1");
  const { office, openRep, acme, bolt } = await createTree({
    urls: () => cluster.urls,
    token: cluster.token,
  });
  const backup = await createTemporaryDirectory();
  onTestFinished(() => rm(backup, { recursive: true }));
  await runCommand("backup", backup, "--cluster", cluster.directory);
  const { result: account } = await office.transact((tx) => tx.insert(acme, "branch", {}));
  await syncDevice(office);
  const rep = await openRep();
  await rep.transact((tx) => tx.insert(account, "4711", {}));
  await commitTransaction(office, (tx) => tx.mergeWithChildren(account, bolt));
  cluster = await startOwnCluster(
    "--nodes",
    "1",
    "--for-restore",
    "--keys-from",
    cluster.directory,
  );
  await runCommand("restore", backup, "--cluster", cluster.directory);
  for (let syncCount = 0; syncCount < 8; syncCount++) {
    await new Promise((resolve) => setTimeout(resolve, 500));
    await syncDevice(rep);
  }

  await syncDevice(office);

  await expect
    .poll(() => syncDevice(rep), { timeout: 30_000, interval: 500 })
    .toEqual(["committed"]);
});

test("resends work that names an ended node, or is superseded, as soon as its missing node arrives", async () => {
  let cluster = await startOwnCluster("--nodes", "1");
  const { office, openRep, acme, bolt } = await createTree({
    urls: () => cluster.urls,
    token: cluster.token,
  });
  const [warehouse, rep] = [await openRep(), await openRep()];
  const backup = await createTemporaryDirectory();
  onTestFinished(() => rm(backup, { recursive: true }));
  await runCommand("backup", backup, "--cluster", cluster.directory);
  const { result: account } = await warehouse.transact((tx) => tx.insert(acme, "cole", {}));
  await syncDevice(warehouse);
  await syncDevice(rep);
  await commitTransaction(rep, (tx) => {
    tx.rename(bolt, "buyer");
    tx.insert(account, "4711", {});
  });
  await commitTransaction(rep, (tx) => tx.rename(account, "coal"));
  await syncDevice(warehouse);
  await commitTransaction(warehouse, (tx) => tx.rename(account, "kohl"));
  await syncDevice(office);
  await commitTransaction(office, (tx) => tx.rename(bolt, "former"));
  await commitTransaction(office, (tx) => tx.delete(bolt));

  cluster = await startOwnCluster(
    "--nodes",
    "1",
    "--for-restore",
    "--keys-from",
    cluster.directory,
  );
  await runCommand("restore", backup, "--cluster", cluster.directory);
  await syncDevice(office);
  // The interval after the eighth attempt is the time since the first.
  for (let syncCount = 0; syncCount < 8; syncCount++) {
    await new Promise((resolve) => setTimeout(resolve, 250));
    expect(await syncDevice(rep)).toEqual(["invalid", "invalid"]);
  }
  await syncDevice(warehouse);

  expect(await syncDevice(rep)).toEqual(["committed", "committed"]);
  expect(rep.getRefusals()).toEqual([]);
});

test.each([false, true])(
  "leaves the refund of a redirected order to a person after a restore (other device: %s)",
  async (isOtherDevice) => {
    let cluster = await startOwnCluster("--nodes", "1");
    const { office, openRep, acme, bolt } = await createTree({
      urls: () => cluster.urls,
      token: cluster.token,
    });
    await commitTransaction(office, (tx) => tx.add(bolt, "credit", 50));
    const backup = await createTemporaryDirectory();
    onTestFinished(() => rm(backup, { recursive: true }));
    await runCommand("backup", backup, "--cluster", cluster.directory);
    await commitTransaction(office, (tx) => tx.add(acme, "credit", 50));
    const rep = await openRep();
    const order = await rep.transact((tx) => {
      tx.add(acme, "credit", -50, { min: 0 });
      return tx.insert(acme, "4711", {});
    });
    const author = isOtherDevice ? await openRep() : rep;
    if (isOtherDevice) {
      await syncDevice(rep);
      await syncDevice(author);
    }
    const refund = await author.transact((tx) => {
      tx.set(order.result, "status", "void");
      tx.add(acme, "credit", 50);
    });
    cluster = await startOwnCluster(
      "--nodes",
      "1",
      "--for-restore",
      "--keys-from",
      cluster.directory,
    );
    await runCommand("restore", backup, "--cluster", cluster.directory);
    await syncDevice(rep);

    await rep.retry(order.id, { redirects: new Map([[acme, bolt]]) });

    expect(await syncDevice(rep)).toEqual(["committed"]);
    await syncDevice(author);
    expect(await syncDevice(author)).toEqual([]);
    await author.retry(refund.id);
    await syncDevice(author);
    expect(readField(author, bolt, "credit")).toBe("50");
  },
);
