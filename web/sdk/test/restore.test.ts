/** Devices after a restore, on clusters of this file's own. */
import { expect, test } from "vitest";
import { runCommand } from "../../test-support/cluster.js";
import type { Device, ResolvedRefusal } from "../src/index.js";
import { FaultyLink } from "./faulty-link.js";
import {
  commitTransaction,
  createTree,
  listNodes,
  readField,
  startOwnCluster,
  syncDevice,
} from "./fixtures.js";
import { createDirectory } from "./store-files.js";

async function createRestorableTree() {
  let cluster = await startOwnCluster("--nodes", "1");
  const { directory, token } = cluster;
  const backup = await createDirectory();
  return {
    ...(await createTree({ urls: () => cluster.urls, token })),
    createBackup: () => runCommand("backup", backup, "--cluster", directory),
    restoreBackup: async () => {
      cluster = await startOwnCluster("--nodes", "1", "--for-restore", "--keys-from", directory);
      await runCommand("restore", backup, "--cluster", cluster.directory);
    },
  };
}

/** Syncs until the server's retries have left `count` refusals. */
async function waitForRefusalCount(device: Device, count: number): Promise<void> {
  const countRefusals = () => syncDevice(device).then(() => device.getRefusals().length);
  await expect.poll(countRefusals).toBe(count);
  // A sync can report a retry that committed after it had chosen its watermark.
  await syncDevice(device);
}

test("resends only the lost work, once, and downloads only changes from a cursor below the cut", async () => {
  const { office, openRep, top, acme, bolt, createBackup, restoreBackup } =
    await createRestorableTree();
  const link = new FaultyLink();
  const [rep, uploader] = [await openRep(), await openRep(link)];
  await commitTransaction(uploader, (tx) => tx.add(acme, "total", 1));
  await createBackup();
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

  await restoreBackup();

  expect(await syncDevice(office)).toEqual(["committed"]);
  expect(await syncDevice(rep)).toEqual(["committed", "invalid", "committed", "committed"]);
  link.requests.length = 0;
  expect(await syncDevice(uploader)).toEqual(["committed"]);
  expect(link.requests.flatMap(({ transactions }) => transactions)).toHaveLength(1);
  expect(link.requests.filter(({ cursor }) => cursor.length === 0)).toEqual([]);
  await syncDevice(rep);
  expect(readField(uploader, acme, "total")).toBe("11111");
  expect(readField(uploader, bolt, "phone")).toBe("rep");
  expect(listNodes(uploader, top)).toEqual(listNodes(rep, top));
  expect(rep.getRefusals()).toEqual([]);
});

test("waiting work commits by the server's retry, or by a person who applies or skips it", async () => {
  const { office, openRep, top, acme, bolt, createBackup, restoreBackup } =
    await createRestorableTree();
  await createBackup();
  const account = await commitTransaction(office, (tx) => tx.insert(top, "cord"));
  const rep = await openRep();
  const order = await commitTransaction(rep, (tx) => tx.insert(account, "4711"));
  const skipped = await rep.transact((tx) => {
    tx.insert(acme, "4712");
    tx.add(acme, "total", -5);
  });
  const applied = await rep.transact((tx) => tx.add(bolt, "total", -7));
  await syncDevice(rep);
  // This device never returns. It leaves the totals as in the backup, so that the sets can commit.
  await commitTransaction(await openRep(), (tx) => {
    tx.add(acme, "total", 5);
    tx.add(bolt, "total", 7);
  });
  const stocker = await openRep();
  await commitTransaction(stocker, (tx) => {
    tx.set(acme, "total", 40);
    tx.set(bolt, "total", 40);
  });
  await restoreBackup();
  await syncDevice(stocker);
  const resolved: ResolvedRefusal[] = [];
  rep.addResolutionListener((each) => resolved.push(each));

  expect(await syncDevice(rep)).toEqual(["invalid", "invalid", "invalid"]);
  await syncDevice(office);

  await waitForRefusalCount(rep, 2);
  expect(resolved).toMatchObject([{ dismissed: false }]);
  expect(rep.read((reader) => reader.getChildren(account))).toMatchObject([{ id: order }]);
  expect(rep.getRefusals().map(({ verdict }) => verdict.waiting?.conflictingIndexes)).toEqual([
    [1],
    [0],
  ]);
  const refusal = { code: "AMENDMENT_REFUSED" };
  await expect(rep.retry(applied.id, { redirects: new Map([[bolt, acme]]) })).rejects.toMatchObject(
    refusal,
  );
  await expect(
    rep.retry(applied.id, { append: (tx) => tx.add(acme, "total", 1) }),
  ).rejects.toMatchObject(refusal);

  await rep.retry(skipped.id, { replacements: new Map([[1, null]]) });
  const conflicts = rep.previewRetry(applied.id);
  expect(conflicts).toMatchObject([{ operationIndex: 0, failure: "SUCCESSOR_CONFLICT" }]);
  await rep.retry(applied.id, { consent: conflicts.flatMap((each) => each.consentToken ?? []) });

  expect(await syncDevice(rep)).toEqual(["committed", "committed"]);
  expect(readField(rep, acme, "total")).toBe("40");
  expect(readField(rep, bolt, "total")).toBe("33");
  expect(rep.read((reader) => reader.getChildren(acme))).toMatchObject([{ name: "4712" }]);
});
