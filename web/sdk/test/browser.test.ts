/** The IndexedDB storage in Chromium, with several tabs. */
import { randomBytes } from "node:crypto";
import { rm } from "node:fs/promises";
import { join } from "node:path";
import type { BrowserContext } from "playwright-core";
import { afterAll, beforeAll, expect, inject, onTestFinished, test } from "vitest";
import { launchChromium, openPageWithModule } from "../../test-support/chromium.js";
import { createTemporaryDirectory, issueToken, runCommand } from "../../test-support/cluster.js";
import type { NodeId, TransactionId } from "../src/index.js";
import {
  commitTransaction,
  createTree,
  insertRandomNodes,
  listNodes,
  readField,
  syncDevice,
} from "./fixtures.js";
import { createDirectory, createSecret, listFilesWithText } from "./store-files.js";
import type * as pageModule from "./page-module.js";

declare const sdk: typeof pageModule;

const cluster = inject("cluster");
const { urls } = cluster;
let profileDirectory: string;
let context: BrowserContext;

beforeAll(async () => {
  profileDirectory = await createTemporaryDirectory();
  context = await launchChromium(profileDirectory);
});

afterAll(async () => {
  await context.close();
  await rm(profileDirectory, { recursive: true });
});

/** Opens a page with a device on the store that is named after `path`. It calls all nodes, so it needs CORS. */
async function openTab(
  { path, acme }: { path: string; acme: NodeId },
  nodeUrl = urls[0],
  token = cluster.token,
  usesSqlite = true,
) {
  const module = new URL("page-module.ts", import.meta.url);
  const page = await openPageWithModule(context, nodeUrl, module, "sdk");
  onTestFinished(() => page.close());
  const tab = await page.evaluateHandle((values) => sdk.openTab(...values), [
    path,
    { urls, token },
    acme,
    usesSqlite,
  ] as const);
  await tab.evaluate(({ device }, subscription) => device.subscribe([subscription]), path);
  return {
    page,
    tab,
    sync: () => tab.evaluate(({ device }) => device.sync({ timeoutMillis: 200_000 })),
  };
}

test("two tabs share one outbox, and each sees the other's work", async () => {
  const tree = await createTree();
  const tabs = [await openTab(tree), await openTab(tree)];
  await tabs[0]?.sync();

  await Promise.all(
    tabs.map(({ tab }) =>
      tab.evaluate(async ({ device, addOne }) => {
        const syncs = [];
        for (let index = 0; index < 20; index++) {
          await addOne();
          if (index % 5 === 4) {
            syncs.push(device.sync({ timeoutMillis: 200_000 }));
          }
        }
        await Promise.all(syncs);
      }),
    ),
  );

  for (const { tab } of tabs) {
    const readState = () =>
      tab.evaluate(({ device, total }) => [total, device.getPendingTransactions().length]);
    await expect.poll(readState).toEqual(["40", 0]);
    expect(await tab.evaluate(({ verdictCount }) => verdictCount)).toBe(40);
  }
  await syncDevice(tree.office);
  expect(readField(tree.office, tree.acme, "total")).toBe("40");
});

test("a tab follows the downloads of another, whose former pages are deleted", async () => {
  const tree = await createTree();
  const { office, bolt, path } = tree;
  await commitTransaction(office, (tx) => insertRandomNodes(tx, bolt, 600, 1500));
  const [syncing, following] = [await openTab(tree), await openTab(tree)];
  await syncing.sync();
  const measureValues = () => syncing.page.evaluate((name) => sdk.measureReplicaValues(name), path);
  const countBytes = async () => (await measureValues()).reduce((sum, [, size]) => sum + size, 0);
  const formerByteCount = await countBytes();

  for (let round = 0; round < 24; round++) {
    await commitTransaction(office, (tx) => {
      const children = tx.snapshot.getChildren(bolt);
      children.slice(0, round === 20 ? 450 : 3).forEach(({ id }) => tx.delete(id));
      children.slice(-3).forEach(({ id }) => tx.set(id, "text", `round ${round}`));
      tx.add(tree.acme, "total", 1);
    });
    await syncing.sync();
  }

  await expect.poll(() => following.tab.evaluate(({ total }) => total)).toBe("24");
  for (const { tab } of [syncing, following, await openTab(tree)]) {
    const texts = await tab.evaluate(
      ({ device }, id) =>
        device.read((reader) => reader.getChildren(id).map((node) => node.getText("text"))),
      bolt,
    );
    expect(texts).toEqual(
      listNodes(office, bolt)
        .slice(1)
        .map((node) => node.getText("text")),
    );
  }
  expect((await measureValues()).length).toBeLessThan(20);
  expect(await countBytes()).toBeLessThan(formerByteCount / 2);
});

test("moves the replica of a tab without SQLite into a file, and needs no download", async () => {
  const tree = await createTree();
  const module = new URL("page-module.ts", import.meta.url);
  const page = await openPageWithModule(context, urls[0], module, "sdk");
  onTestFinished(() => page.close());
  await page.evaluate(
    async ([path, options, acme]) => {
      const device = await sdk.Device.open(await sdk.IndexedDbStorage.open(path), options);
      await device.subscribe([path]);
      await device.sync();
      await device.transact((tx) => tx.add(acme, "total", 5));
      await device.close();
    },
    [tree.path, cluster, tree.acme] as const,
  );

  const { tab } = await openTab(tree);

  expect(await tab.evaluate(({ total }) => total)).toBe("5");
  const values = await page.evaluate((name) => sdk.measureReplicaValues(name), tree.path);
  expect(values.map(([key]) => key.split("/")[1])).toEqual(["map", "segment"]);
});

test("saves with a damaged replica, and downloads that again", async () => {
  const tree = await createTree();
  await commitTransaction(tree.office, (tx) => insertRandomNodes(tx, tree.bolt, 300));
  const earlier = await openTab(tree);
  await earlier.sync();
  await earlier.page.evaluate((name) => sdk.corruptReplicaPages(name), tree.path);
  await earlier.page.close();
  const module = new URL("page-module.ts", import.meta.url);
  const page = await openPageWithModule(context, urls[0], module, "sdk");
  onTestFinished(() => page.close());
  const device = await page.evaluateHandle(
    async ([name, options]) => sdk.Device.open(await sdk.openStorage(name), options),
    [tree.path, cluster] as const,
  );
  const countChildren = () =>
    device.evaluate(
      (opened, id) => opened.read((reader) => reader.getChildren(id).length),
      tree.bolt,
    );

  await expect(countChildren()).rejects.toThrow(/cannot read the replica: .*wrong checksum/);

  await device.evaluate((opened, id) => opened.transact((tx) => tx.insert(id, "new")), tree.bolt);
  expect(await device.evaluate((opened) => opened.sync())).toMatchObject({ isComplete: true });
  expect(await countChildren()).toBe(301);
});

test("a tab without a token gets the subject that saved last, in any tab", async () => {
  const tree = await createTree();
  const openAs = async (name: string) =>
    openTab(tree, urls[0], await issueToken(cluster, name + tree.path, "--write", tree.path));
  const ana = await openAs("ana");
  await openAs("ben");
  await ana.tab.evaluate(({ addOne }) => addOne());

  const { tab } = await openTab(tree, urls[0], "");

  expect(await tab.evaluate(({ device }) => device.getSubject())).toBe(`ana${tree.path}`);
});

test("a listener that opens a dialog blocks no other tab", async () => {
  const tree = await createTree();
  const [blocked, active] = [await openTab(tree), await openTab(tree)];
  const dialogOpening = blocked.page.waitForEvent("dialog");
  await blocked.tab.evaluate(({ device, addOne }) => {
    const removeListener = device.addVerdictListener(({ status }) => {
      removeListener();
      alert(status);
    });
    void addOne().then(() => device.sync());
  });
  const dialog = await dialogOpening;

  await active.tab.evaluate(({ addOne }) => addOne());

  expect(await active.sync()).toMatchObject({ isComplete: true, pendingCount: 0 });
  await dialog.accept();
});

test("seven devices with automatic sync on one store leave connections to one node", async () => {
  const tree = await createTree();
  const { page, tab } = await openTab(tree);
  const options = { urls: urls.slice(0, 1), token: cluster.token };
  await page.evaluate(
    async (values) => {
      for (let index = 0; index < 7; index++) {
        const { device } = await sdk.openTab(...values);
        await new Promise((resolve) => device.startAutoSync(resolve));
      }
    },
    [tree.path, options, tree.acme] as const,
  );

  await tab.evaluate(({ addOne }) => addOne());
  await expect.poll(() => tab.evaluate(({ verdictCount }) => verdictCount)).toBe(1);
  await commitTransaction(tree.office, (tx) => tx.add(tree.acme, "total", 1));
  await expect.poll(() => tab.evaluate(({ total }) => total)).toBe("2");
});

test("automatic sync downloads the replica again after another tab has reset it", async () => {
  const tree = await createTree();
  const [syncing, resetting] = [await openTab(tree), await openTab(tree)];
  await syncing.tab.evaluate(({ device }) => void device.startAutoSync());
  await commitTransaction(tree.office, (tx) => tx.add(tree.acme, "total", 1));
  await expect.poll(() => resetting.tab.evaluate(({ total }) => total)).toBe("1");

  await resetting.tab.evaluate(({ device }) => device.resetCache());

  await expect.poll(() => resetting.tab.evaluate(({ total }) => total)).toBe("1");
});

// Its lock cannot be taken, because the tab could still overwrite chunks when it resumes.
test.fails("a tab that is suspended while it holds the state lock blocks no other", async () => {
  const tree = await createTree();
  const [suspended, active] = [await openTab(tree), await openTab(tree)];
  const dialogOpening = suspended.page.waitForEvent("dialog");
  await suspended.tab.evaluate(
    ({ storage }) => void storage.runLocked("state", () => Promise.resolve("").then(alert)),
  );
  const dialog = await dialogOpening;
  const saving = active.tab.evaluate(({ addOne }) => addOne());

  const id = await Promise.race([saving, new Promise((resolve) => setTimeout(resolve, 6000))]);

  await dialog.accept();
  await saving;
  expect(id).toBeDefined();
});

test("a tab that closes while it saves and syncs loses nothing that was saved", async () => {
  const tree = await createTree();
  const [closing, remaining] = [await openTab(tree), await openTab(tree)];
  await closing.sync();
  const savedIds: string[] = [];
  await closing.page.exposeFunction("reportSaved", (id: string) => savedIds.push(id));
  await closing.tab.evaluate(({ device, addOne }) => {
    const { reportSaved } = globalThis as unknown as { reportSaved: (id: string) => void };
    const repeat = (action: () => Promise<unknown>) => void action().then(() => repeat(action));
    repeat(() => addOne().then(reportSaved));
    repeat(() => device.sync());
  });
  await expect.poll(() => savedIds.length).toBeGreaterThan(30);

  await closing.page.close();

  expect(await remaining.sync()).toMatchObject({ isComplete: true, pendingCount: 0 });
  const statuses = await remaining.tab.evaluate(
    ({ device }, ids) => Promise.all(ids.map(async (id) => (await device.findVerdict(id))?.status)),
    savedIds as TransactionId[],
  );
  expect(new Set(statuses)).toEqual(new Set(["committed"]));
  const orderCount = (await tree.office.server.readSubtree(tree.acme)).length - 1;
  expect(await remaining.tab.evaluate(({ total }) => total)).toBe(String(orderCount));
});

test("a tab that is suspended during a sync blocks no other, and resumes correctly", async () => {
  const tree = await createTree();
  const [suspended, active] = [await openTab(tree), await openTab(tree)];
  await suspended.sync();
  await suspended.tab.evaluate(({ addOne }) => addOne());
  const devTools = await context.newCDPSession(suspended.page);
  await devTools.send("Debugger.enable");
  await devTools.send("DOMDebugger.setXHRBreakpoint", { url: "/v1/sync" });
  const pause = new Promise((resolve) => devTools.once("Debugger.paused", resolve));
  const interruptedSync = suspended.sync();
  await pause;

  await active.tab.evaluate(({ addOne }) => addOne());
  const result = await active.tab.evaluate(({ device }) => device.sync({ timeoutMillis: 50_000 }));
  await devTools.detach();

  expect(result).toMatchObject({ isComplete: true, pendingCount: 0 });
  expect(await interruptedSync).toMatchObject({ isComplete: true, pendingCount: 0 });
  for (const { tab } of [suspended, active]) {
    expect(await tab.evaluate(({ total }) => total)).toBe("2");
  }
});

test("writes with strict durability, and keeps the outbox when the browser restarts", async () => {
  const tree = await createTree();
  const { tab, sync } = await openTab(tree);
  await sync();

  const durabilities = await tab.evaluate(async ({ addOne }) => {
    const seen = new Set<string>();
    const put = Reflect.get(IDBObjectStore.prototype, "put");
    IDBObjectStore.prototype.put = function (...values) {
      seen.add(this.transaction.durability);
      return put.apply(this, values);
    };
    await addOne();
    return [...seen];
  });
  await context.close();
  context = await launchChromium(profileDirectory);

  expect(durabilities).toEqual(["strict"]);
  const restarted = await openTab(tree);
  expect(await restarted.tab.evaluate(({ total }) => total)).toBe("1");
  expect((await restarted.sync()).verdicts).toMatchObject([{ status: "committed" }]);
});

/** Uses another origin than the other tests, because Chromium caches the free space of one. */
async function limitQuota(nodeIndex: 1 | 2, quotaSize: number, target = context): Promise<string> {
  const origin = urls[nodeIndex] ?? "";
  const devTools = await target.newCDPSession(await target.newPage());
  await devTools.send("Storage.overrideQuotaForOrigin", { origin, quotaSize });
  return origin;
}

test("reports a transaction that exceeds the quota, and saves nothing of it", async () => {
  const tree = await createTree();
  const { tab, sync } = await openTab(tree, await limitQuota(1, 5_800_000));
  await sync();

  const saving = tab.evaluate(
    ({ device }, [account, text]) =>
      device.transact((tx) => {
        for (let index = 0; index < 10; index++) {
          tx.insert(account, "", { text });
        }
        tx.add(account, "total", 1);
      }),
    [tree.acme, randomBytes(600_000).toString("base64")] as const,
  );

  await expect(saving).rejects.toThrow(/storage quota is exceeded/);
  await tab.evaluate(({ addOne }) => addOne());
  expect((await sync()).verdicts).toHaveLength(1);
  expect(await tab.evaluate(({ total }) => total)).toBe("1");
});

test("saves orders after a download or other data has filled the quota, also in a new tab", async () => {
  const tree = await createTree();
  const large = await createTree();
  await commitTransaction(large.office, (tx) => insertRandomNodes(tx, large.top, 70, 100_000));
  const origin = await limitQuota(2, 6_800_000);
  const first = await openTab(tree, origin);
  await first.sync();
  await first.tab.evaluate(({ device }, paths) => device.subscribe(paths), [tree.path, large.path]);
  await expect(first.sync()).rejects.toThrow(/storage quota is exceeded/);
  await first.page.evaluate(() => sdk.fillQuota());
  await first.tab.evaluate(({ addOne }) => addOne());
  await first.page.close();

  const { page, tab, sync } = await openTab(tree, origin);
  await page.evaluate(() => sdk.fillQuota());
  await tab.evaluate(async ({ addOne }, text) => {
    for (let index = 0; index < 200; index++) {
      await addOne(text);
    }
  }, randomBytes(750).toString("base64"));
  expect(await tab.evaluate(({ total }) => total)).toBe("201");
  await page.evaluate(() => sdk.fillQuota());
  await tab.evaluate(({ device }) => device.resetCache());

  await page.evaluate(() => sdk.deleteFiller());
  expect((await sync()).verdicts).toHaveLength(201);
  expect(await tab.evaluate(({ total }) => total)).toBe("201");
});

/** Opens a storage whose quota of 8 MB is full. */
async function openFullStorage() {
  // The other tests have used the quotas of this profile's origins.
  const ownContext = await launchChromium(await createDirectory());
  onTestFinished(() => ownContext.close());
  const origin = await limitQuota(1, 8_000_000, ownContext);
  const module = new URL("page-module.ts", import.meta.url);
  const page = await openPageWithModule(ownContext, origin, module, "sdk");
  const storage = await page.evaluateHandle(() => sdk.IndexedDbStorage.open("verdicts"));
  await page.evaluate(() => sdk.fillQuota());
  return {
    writeRecords: (
      kind: "entry" | "verdict",
      length: number,
      byteCount: number,
      pendingCount = 0,
    ) =>
      storage.evaluate(
        (opened, write) => {
          const createRecord = () =>
            [
              `${write.kind}/${crypto.randomUUID()}`,
              crypto.getRandomValues(new Uint8Array(write.byteCount)),
            ] as const;
          const batch = new Map(Array.from({ length: write.length }, createRecord));
          const options = { isSave: write.kind === "entry", pendingCount: write.pendingCount };
          return opened.write(batch, { key: "state", value: undefined }, options);
        },
        { kind, length, byteCount, pendingCount },
      ),
    countVerdictRecords: () =>
      storage.evaluate(async (opened) => (await opened.readRange("verdict/", "verdict0")).length),
  };
}

test("stores large batches of verdicts after saves have used nearly all of the reserve", async () => {
  const { writeRecords, countVerdictRecords } = await openFullStorage();
  for (let index = 0; index < 72; index++) {
    await writeRecords("entry", 1, 1 << 16);
  }

  for (let index = 0; index < 3; index++) {
    await writeRecords("verdict", 1600, 8);
  }

  expect(await countVerdictRecords()).toBe(4800);
});

test("stores the verdicts of many small saves that have used the reserve", async () => {
  const { writeRecords, countVerdictRecords } = await openFullStorage();
  let savedCount = 0;
  const saveUntilFull = async () => {
    for (; ; savedCount += 500) {
      await writeRecords("entry", 500, 100, savedCount + 500);
    }
  };
  await expect(saveUntilFull()).rejects.toThrow(/QuotaExceededError/);
  expect(savedCount).toBeGreaterThan(5000);

  // Each verdict has two records.
  for (let verdictCount = 0; verdictCount < savedCount; verdictCount += 500) {
    await writeRecords("verdict", 1000, 8);
  }

  expect(await countVerdictRecords()).toBe(2 * savedCount);
});

// In a new profile, LevelDB has no tables yet, and its compaction drops no deleted value.
test("erases a small download from the files of a new profile", async () => {
  const directory = await createDirectory();
  const ownContext = await launchChromium(directory);
  onTestFinished(() => ownContext.close());
  const module = new URL("page-module.ts", import.meta.url);
  const page = await openPageWithModule(ownContext, urls[0], module, "sdk");
  const secret = createSecret();
  const cache = await page.evaluateHandle(async (text) => {
    const replica = (await sdk.IndexedDbStorage.open("erased")).getCache("replica");
    await replica.write(new Map([["0", new TextEncoder().encode(text)]]));
    return replica;
  }, secret);
  const listFiles = () => listFilesWithText(join(directory, "Default", "IndexedDB"), secret);
  expect(await listFiles()).not.toEqual([]);

  await cache.evaluate((replica) => replica.erase());

  await expect.poll(listFiles, { timeout: 30_000 }).toEqual([]);
});

test.for(
  [true, false].flatMap((usesSqlite) =>
    ["resetCache", "a revocation"].map((cause) => ({ cause, usesSqlite })),
  ),
)(
  "$cause erases the replica from the browser's files (SQLite: $usesSqlite)",
  async ({ cause, usesSqlite }) => {
    const tree = await createTree();
    const secret = createSecret();
    await commitTransaction(tree.office, (tx) => tx.set(tree.bolt, "terms", secret));
    const subject = `ana${tree.path}`;
    const token = await issueToken(cluster, subject, "--write", tree.path);
    const { page, tab, sync } = await openTab(tree, urls[0], token, usesSqlite);
    await sync();
    // The pages are encrypted with a key in the records, which this one encrypts.
    const [seed = []] = await page.evaluate((name) => sdk.listKeySeeds(name), tree.path);
    const listFiles = async () => {
      const directory = join(profileDirectory, "Default", "IndexedDB");
      const searches = [secret, Buffer.from(seed)].map((text) =>
        listFilesWithText(directory, text),
      );
      return (await Promise.all(searches)).flat();
    };
    expect(await listFiles()).not.toEqual([]);

    if (cause === "resetCache") {
      await tab.evaluate(({ device }) => device.resetCache());
    } else {
      await runCommand("devices", "revoke", subject, "--cluster", cluster.directory);
      await expect(sync()).rejects.toThrow(/revoked/);
    }

    expect(await tab.evaluate(({ total }) => total)).toBeUndefined();
    // The browser rewrites its files in the background.
    await expect.poll(listFiles, { timeout: 30_000 }).toEqual([]);
  },
);

test("queued work in a shared store commits only as the subject that made it", async () => {
  const tree = await createTree();
  const openTabAs = async (name: string) =>
    openTab(tree, urls[0], await issueToken(cluster, name + tree.path, "--write", tree.path));
  const ana = await openTabAs("ana");
  await ana.sync();
  const anasOrder = await ana.tab.evaluate(({ addOne }) => addOne());
  await ana.page.close();

  const ben = await openTabAs("ben");
  expect((await ben.sync()).verdicts).toEqual([]);
  expect(await ben.tab.evaluate(({ total }) => total)).toBe("0");

  const { verdicts } = await (await openTabAs("ana")).sync();
  expect(verdicts).toMatchObject([{ transaction: anasOrder, status: "committed" }]);
  const result = await tree.office.server.findTransactions({ id: anasOrder }).next();
  expect(result.value).toMatchObject({ author: `ana${tree.path}` });
});

test("continues as a new store after the browser has cleared the site's data", async () => {
  const tree = await createTree();
  const { page, tab, sync } = await openTab(tree);
  await tab.evaluate(({ addOne }) => addOne());
  await sync();

  const devTools = await context.newCDPSession(page);
  await devTools.send("Storage.clearDataForOrigin", { origin: urls[0], storageTypes: "indexeddb" });

  const subscribe = () => tab.evaluate(({ device }, path) => device.subscribe([path]), tree.path);
  await expect.poll(subscribe).toBeUndefined();
  expect(await tab.evaluate(({ total }) => total)).toBeUndefined();
  await tab.evaluate(({ addOne }) => addOne());
  expect((await sync()).verdicts).toMatchObject([{ status: "committed" }]);
  expect(await tab.evaluate(({ total }) => total)).toBe("2");
});

test("rejects a write whose precondition is stale", async () => {
  const { tab } = await openTab(await createTree());

  const writing = tab.evaluate(({ storage }) =>
    storage.write(new Map([["state", undefined]]), { key: "state", value: Uint8Array.of(1) }),
  );

  await expect(writing).rejects.toThrow(/changed without the lock/);
  expect(
    await tab.evaluate(async ({ storage }) => (await storage.read("state"))?.length),
  ).toBeGreaterThan(0);
});
