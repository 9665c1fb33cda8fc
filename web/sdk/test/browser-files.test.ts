/** What Chromium's files hold after an erasure, and after the migration of an earlier store. */
import { randomBytes } from "node:crypto";
import { readFile } from "node:fs/promises";
import { expect, inject, onTestFinished, test } from "vitest";
import { launchChromium, openPageWithModule } from "../../test-support/chromium.js";
import { issueToken, runCommand } from "../../test-support/cluster.js";
import { ROOT_ID } from "../src/index.js";
import { commitTransaction, createTree, startOwnCluster, syncDevice } from "./fixtures.js";
import type * as pageModule from "./page-module.js";
import { createDirectory, createSecret, listFilesWithText } from "./store-files.js";

declare const sdk: typeof pageModule;

async function launchProfile(origin = inject("cluster").urls[0]) {
  const directory = await createDirectory();
  const context = await launchChromium(directory);
  onTestFinished(() => context.close());
  const module = new URL("page-module.ts", import.meta.url);
  return {
    context,
    origin,
    openPage: () => openPageWithModule(context, origin, module, "sdk"),
    listCopies: (texts: readonly (string | Buffer)[]) =>
      Promise.all(texts.map((text) => listFilesWithText(directory, text))),
  };
}

async function readFormat2Records(): Promise<Record<string, string>> {
  const text = await readFile(new URL("store-format-2.json", import.meta.url), "utf8");
  return (JSON.parse(text) as { records: Record<string, string> }).records;
}

async function startErasureCluster() {
  const cluster = await startOwnCluster("--nodes", "1", "--archive", "none");
  const runJsonCommand = async (...options: string[]) =>
    JSON.parse(await runCommand(...options, "--json", "--cluster", cluster.directory)) as {
      id: string;
      pending: { copy: string }[];
    };
  return { cluster, runJsonCommand };
}

test("after an erasure, no file has a value or the key that has encrypted it", async () => {
  const { cluster, runJsonCommand } = await startErasureCluster();
  const { office, acme, path } = await createTree(cluster);
  const { openPage, listCopies } = await launchProfile(cluster.urls[0]);
  const openTab = async () =>
    (await openPage()).evaluateHandle((values) => sdk.openTab(...values), [
      path,
      cluster,
      acme,
    ] as const);
  const [tab, otherTab] = [await openTab(), await openTab()];
  const sync = async () =>
    (await tab.evaluate(({ device }) => device.sync())).verdicts.map(({ status }) => status);
  const setPhone = (phone: string) =>
    tab.evaluate(({ device }, [id, text]) => device.transact((tx) => tx.set(id, "phone", text)), [
      acme,
      phone,
    ] as const);
  const secrets = [createSecret(), createSecret(), createSecret(), createSecret()] as const;
  const [committed, refused, found, late] = secrets;
  await tab.evaluate(({ device }, subscription) => device.subscribe([subscription]), path);
  await sync();
  await setPhone(committed);
  await sync();
  await setPhone(refused);
  await syncDevice(office);
  await commitTransaction(office, (tx) => tx.set(acme, "phone", found));
  expect(await sync()).toEqual(["refused"]);
  await setPhone(late);
  const seeds = await (await openPage()).evaluate((name) => sdk.listKeySeeds(name), path);
  const formerSeeds = seeds.map((seed) => Buffer.from(seed));
  expect(new Set((await listCopies(formerSeeds)).map(({ length }) => length))).toEqual(
    new Set([2]),
  );
  const keys = await (await openPage()).evaluate(() => sdk.readKeyFiles());
  const digests = keys.map((key) => Buffer.from(key));
  expect((await listCopies(digests)).flat()).toHaveLength(1);
  const formerKeys = [...formerSeeds, ...digests];

  const { id } = await runJsonCommand("erase", acme, "--fields", "phone", "--reason", "GDPR-1");
  await expect
    .poll(async () => (await runJsonCommand("erasures", "show", id)).pending[0]?.copy)
    .not.toBe("history");
  expect(await sync()).toEqual(["committed"]);
  await syncDevice(office);

  expect((await runJsonCommand("erasures", "show", id, "--wait")).pending).toEqual([]);
  // The browser deletes files in the background.
  const listAllCopies = async () => (await listCopies([...secrets, ...formerKeys])).flat();
  await expect.poll(listAllCopies, { timeout: 30_000 }).toEqual([]);
  // That tab has loaded the former key.
  await otherTab.evaluate(({ addOne }) => addOne());
  const restarted = await openTab();
  expect(await restarted.evaluate(({ total }) => total)).toBe("1");
  expect(await restarted.evaluate(({ device }) => device.getRefusals().length)).toBe(1);
});

// Firefox keeps a deleted value in a free page, and Chromium until a garbage collection.
test.for([true, false])(
  "stores no download or query in plain text (SQLite: %s)",
  async (usesSqlite) => {
    const { office, acme, path } = await createTree();
    const secret = createSecret().replace(/[^a-z0-9]/g, "x");
    for (let orderCount = 0; orderCount < 3; orderCount++) {
      await commitTransaction(office, (tx) => {
        const order = tx.insert(acme, `order${orderCount}`, { phone: secret });
        Array.from({ length: 3500 }, () => tx.insert(order, "", { phone: secret }));
      });
    }
    const { openPage, listCopies } = await launchProfile();
    const page = await openPage();

    const results = await page.evaluate(
      async (parameters) => {
        const runQueries = async () => {
          const { device } = await sdk.openTab(...parameters);
          await device.subscribe([parameters[0]]);
          await device.sync();
          const result = device.read((reader) => [
            reader.queryTotals(`${parameters[0]}/acme/*/*`, { groupBy: ["phone"] })[0]?.count,
            reader.queryChildren(`${parameters[0]}/acme/order0`, { orderBy: "phone" }).nodes.length,
          ]);
          await device.close();
          return result;
        };
        return [await runQueries(), await runQueries()];
      },
      [path, inject("cluster"), acme, usesSqlite] as const,
    );

    expect(results).toEqual(Array(2).fill([10_500, 100]));
    const keys = (await page.evaluate((name) => sdk.measureReplicaValues(name), path)).join();
    expect([keys.includes("indexes"), keys.includes("totals")]).toEqual([true, usesSqlite]);
    expect((await listCopies([secret])).flat()).toEqual([]);
  },
);

test("an erasure waits for a migrated store until its site data is cleared", async () => {
  const { cluster, runJsonCommand } = await startErasureCluster();
  const { office, acme, path } = await createTree(cluster);
  const { context, origin, openPage, listCopies } = await launchProfile(cluster.urls[0]);
  const page = await openPage();
  const secret = createSecret();
  await page.evaluate((values) => sdk.writePlainRecords(...values), [
    path,
    { former: btoa(secret) },
  ] as const);
  // Chromium keeps the plain records for this cursor.
  await page.evaluate(() => sdk.holdCursor());
  const token = await issueToken(cluster, "rep", "--write", path);
  const tab = await page.evaluateHandle((values) => sdk.openTab(...values), [
    path,
    { urls: cluster.urls, token },
    acme,
  ] as const);
  await tab.evaluate(({ device }, subscription) => device.subscribe([subscription]), path);
  const syncAndListKeys = async () => {
    await tab.evaluate(({ device }) => device.sync());
    return page.evaluate((name) => sdk.listKeySeeds(name), path);
  };
  const formerKeys = await syncAndListKeys();

  const { id } = await runJsonCommand("erase", acme, "--fields", "phone", "--reason", "GDPR-1");
  const listPending = async () =>
    (await runJsonCommand("erasures", "show", id)).pending.map(({ copy }) => copy);
  await expect.poll(listPending).not.toContain("history");
  await syncDevice(office);
  const keys = await syncAndListKeys();

  // The store erases what it can, and only once.
  expect(keys).not.toEqual(formerKeys);
  expect(await syncAndListKeys()).toEqual(keys);
  expect(await listPending()).toContain("devices");
  const devTools = await context.newCDPSession(page);
  await devTools.send("Storage.clearDataForOrigin", { origin, storageTypes: "all" });
  await runCommand("devices", "retire", "rep", "--cluster", cluster.directory);
  expect((await runJsonCommand("erasures", "show", id, "--wait")).pending).toEqual([]);
  expect((await listCopies([secret])).flat()).toEqual([]);
});

test("a store of SDK 0.4.0 can have been migrated, so it reports an unerasable copy", async () => {
  const page = await (await launchProfile()).openPage();

  const results = await page.evaluate(async () => {
    const purgeStore = async () => {
      const storage = await sdk.IndexedDbStorage.open("earlier");
      await storage.tryPurgeFiles().finally(() => storage.close());
      return storage.hasUnerasableCopy;
    };
    const hasNewStoreCopy = await purgeStore();
    await sdk.writeEarlierHeader("earlier");
    return [hasNewStoreCopy, await purgeStore(), await purgeStore()];
  });

  expect(results).toEqual([false, true, true]);
});

test.for([0, 300])("erases the earlier database after %i more records", async (recordCount) => {
  const { openPage, listCopies } = await launchProfile();
  const page = await openPage();
  const secret = createSecret();
  const records = Object.fromEntries(
    Array.from({ length: 1 + recordCount }, (_, index) => [
      `entry/${index}`,
      (index === 0 ? Buffer.from(secret) : randomBytes(50_000)).toString("base64"),
    ]),
  );
  await page.evaluate((values) => sdk.writePlainRecords("old", values), records);
  expect((await listCopies([secret])).flat()).not.toEqual([]);

  const value = await page.evaluate(async () =>
    new TextDecoder().decode(await (await sdk.IndexedDbStorage.open("old")).read("entry/0")),
  );

  expect(value).toBe(secret);
  await expect
    .poll(async () => (await listCopies([secret])).flat(), { timeout: 30_000 })
    .toEqual([]);
  await expect(page.evaluate(() => sdk.writePlainRecords("old", {}))).rejects.toThrow(/version/);
});

test.for(["migration", "purge"])("keeps all records if a %s ends at any step", async (action) => {
  const { openPage } = await launchProfile();
  const records = await readFormat2Records();
  const reader = await openPage();
  for (let stepCount = 0, isComplete = false; !isComplete; stepCount++) {
    const name = `store-${stepCount}`;
    await reader.evaluate((values) => sdk.writePlainRecords(...values), [name, records] as const);
    const killed = await openPage();

    isComplete = await killed.evaluate(
      async ([storeName, count, isPurge]) => {
        const storage = isPurge ? await sdk.IndexedDbStorage.open(storeName) : undefined;
        sdk.failAfterSteps(count);
        const running = storage?.tryPurgeFiles() ?? sdk.IndexedDbStorage.open(storeName);
        // A migration ignores the failure of its last steps, and the reserve follows them.
        return running.then(
          () => isPurge || count > 30,
          () => false,
        );
      },
      [name, stepCount, action === "purge"] as const,
    );

    await killed.close();
    const values = await reader.evaluate(async (storeName) => {
      const storage = await sdk.IndexedDbStorage.open(storeName);
      const isPurged = await storage.tryPurgeFiles();
      const found = await storage.readRange("a", "z").finally(() => storage.close());
      return isPurged && found.map((value) => btoa(String.fromCharCode(...value)));
    }, name);
    expect(values).toEqual(Object.values(records));
  }
});

test("uses an earlier store whose copy exceeds the quota, and migrates it later", async () => {
  const { context, origin, openPage } = await launchProfile();
  const page = await openPage();
  const devTools = await context.newCDPSession(page);
  await devTools.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 3_000_000 });
  const records = { ...(await readFormat2Records()), z: randomBytes(500_000).toString("base64") };
  await page.evaluate((values) => sdk.writePlainRecords("full", values), records);
  await page.evaluate(() => sdk.fillQuota());

  const storage = await page.evaluateHandle(() => sdk.IndexedDbStorage.open("full"));

  const countRecords = () => storage.evaluate(async (s) => (await s.readRange("a", "~")).length);
  expect(await countRecords()).toBe(Object.keys(records).length);
  // Each attempt of the migration raises the version.
  const readVersion = () =>
    page.evaluate(
      async () =>
        (await indexedDB.databases()).find(({ name }) => name === "nomadtree/full")?.version,
    );
  const version = await readVersion();
  await page.evaluate(async () => (await sdk.IndexedDbStorage.open("full")).close());
  expect(await readVersion()).toBe(version);
  expect(await storage.evaluate((opened) => opened.tryPurgeFiles())).toBe(false);
  await devTools.send("Storage.overrideQuotaForOrigin", { origin });
  await page.evaluate(() => sdk.deleteFiller());
  await expect.poll(() => storage.evaluate((opened) => opened.tryPurgeFiles())).toBe(true);
  expect(await countRecords()).toBe(Object.keys(records).length);
});

test.for([
  { lostCopies: ["0"], expectedLabel: "order" },
  { lostCopies: ["0", "1"], expectedLabel: "damaged" },
])("has an entry $expectedLabel after losing copies $lostCopies of its key", async (values) => {
  const page = await (await launchProfile()).openPage();
  const parameters = ["keys", inject("cluster"), ROOT_ID] as const;

  const labels = await page.evaluate(
    async ([tabParameters, lostCopies]) => {
      const earlier = (await sdk.openTab(...tabParameters)).device;
      await earlier.transact((tx) => {
        tx.setMetadata("order", "1");
        tx.insert(tabParameters[2], "");
      });
      await earlier.close();
      await sdk.deleteKeyCopies(lostCopies);
      await sdk.deleteKeyFiles();
      const { device } = await sdk.openTab(...tabParameters);
      return device.getPendingTransactions().map(({ metadata }) => metadata.label);
    },
    [parameters, values.lostCopies] as const,
  );

  expect(labels).toEqual([values.expectedLabel]);
});
