/** Chromium keeps each large value in a file. Those files are missing for a time. */
import { randomBytes } from "node:crypto";
import { cp, readdir, rename } from "node:fs/promises";
import { join } from "node:path";
import type { Page } from "playwright-core";
import { expect, inject, test } from "vitest";
import { launchChromium, openPageWithModule } from "../../test-support/chromium.js";
import { createTree, readField, syncDevice } from "./fixtures.js";
import type * as pageModule from "./page-module.js";
import { createDirectory } from "./store-files.js";

declare const sdk: typeof pageModule;

const LARGE_TEXT = randomBytes(90_000).toString("base64");

async function createProfile() {
  const [directory, hidden] = [await createDirectory(), await createDirectory()];
  const databases = join(directory, "Default", "IndexedDB");
  const tree = await createTree();
  const runBrowser = async <T>(action: (page: Page) => Promise<T>) => {
    const context = await launchChromium(directory);
    try {
      const module = new URL("page-module.ts", import.meta.url);
      return await action(
        await openPageWithModule(context, inject("cluster").urls[0], module, "sdk"),
      );
    } finally {
      await context.close();
    }
  };
  const openTab = (page: Page) =>
    page.evaluateHandle((values) => sdk.openTab(...values), [
      tree.path,
      inject("cluster"),
      tree.acme,
    ] as const);
  return {
    ...tree,
    runBrowser,
    openTab,
    hideFiles: async () => {
      for (const name of (await readdir(databases)).filter((each) => each.endsWith(".blob"))) {
        await rename(join(databases, name), join(hidden, name));
      }
    },
    restoreFiles: () => cp(hidden, databases, { recursive: true }),
    /** Uploads all work, retries what has been recovered, and returns the account's total. */
    uploadAll: async () => {
      await runBrowser(async (page) =>
        (await openTab(page)).evaluate(async ({ device }) => {
          await device.sync({ timeoutMillis: 200_000 });
          for (const { transaction } of device.getRefusals()) {
            if (transaction.operations.length > 0) {
              await device.retry(transaction.id);
            }
          }
          await device.sync({ timeoutMillis: 200_000 });
          await device.uploadAttachments({ timeoutMillis: 200_000 });
        }),
      );
      await syncDevice(tree.office);
      return readField(tree.office, tree.acme, "total");
    },
  };
}

test("keeps a small order, a large one and a photo through an open and a reset", async () => {
  const profile = await createProfile();
  const { office, acme, runBrowser, openTab } = profile;
  const { result: photo } = await runBrowser(async (page) =>
    (await openTab(page)).evaluate(
      async ({ device, addOne }, [id, text]) => {
        await addOne();
        await addOne(text);
        return device.transact((tx) => tx.attach(id, "photo", new TextEncoder().encode(text)));
      },
      [acme, LARGE_TEXT] as const,
    ),
  );
  await profile.hideFiles();

  const state = await runBrowser(async (page) =>
    (await openTab(page)).evaluate(async ({ device, addOne }) => {
      await addOne();
      await device.resetCache();
      const pending = device.getPendingTransactions();
      return [pending.map(({ metadata }) => metadata.label), await device.hasPendingErasure()];
    }),
  );

  expect(state).toEqual([["", "damaged", "", ""], true]);
  await profile.restoreFiles();
  expect(await profile.uploadAll()).toBe("3");
  expect(Buffer.from(await office.readAttachment(photo)).toString()).toBe(LARGE_TEXT);
});

test.for([0, 11])(
  "keeps the orders if no copy of the key is readable for %i minutes",
  async (minutes) => {
    const profile = await createProfile();
    const { runBrowser, openTab } = profile;
    await runBrowser(async (page) => {
      await (await openTab(page)).evaluate(({ addOne }) => addOne().then(() => addOne()));
      await page.evaluate(() => sdk.deleteKeyFiles());
    });
    await profile.hideFiles();

    await runBrowser(async (page) => {
      await expect(openTab(page)).rejects.toThrow(/cannot read the key/);
      if (minutes > 0) {
        await page.clock.setSystemTime(Date.now() + minutes * 60_000);
        await (await openTab(page)).evaluate(({ addOne }) => addOne());
      }
    });

    await profile.restoreFiles();
    expect(await profile.uploadAll()).toBe(minutes > 0 ? "3" : "2");
  },
);

test("uploads the photos of a committed and of a pending order once their key returns", async () => {
  const profile = await createProfile();
  const { office, acme, runBrowser, openTab } = profile;
  const photos = await runBrowser(async (page) => {
    const attached = await (
      await openTab(page)
    ).evaluate(async ({ device }, id) => {
      const attach = async (field: string) =>
        (
          await device.transact((tx) =>
            tx.attach(tx.insert(id, "", {}), field, new TextEncoder().encode(field)),
          )
        ).result;
      const committed = await attach("committed");
      await device.sync({ timeoutMillis: 200_000 });
      return [committed, await attach("pending")];
    }, acme);
    await page.evaluate(() => sdk.deleteKeyFiles());
    return attached;
  });
  await profile.hideFiles();
  await runBrowser(async (page) => {
    await expect(openTab(page)).rejects.toThrow(/cannot read the key/);
    await page.clock.setSystemTime(Date.now() + 11 * 60_000);
    await (await openTab(page)).evaluate(({ addOne }) => addOne());
  });

  await profile.restoreFiles();
  await profile.uploadAll();

  for (const photo of photos) {
    expect(Buffer.from(await office.readAttachment(photo)).toString()).toBe(photo.field);
  }
});

// About one read in 250 fails before its transaction has an error.
test("each read of a missing file reports that cause", async () => {
  const { runBrowser, hideFiles } = await createProfile();
  await runBrowser((page) =>
    page.evaluate(
      (text) =>
        new sdk.IndexedDbCache("large").write(new Map([["0", new TextEncoder().encode(text)]])),
      LARGE_TEXT,
    ),
  );
  await hideFiles();

  const names = await runBrowser((page) =>
    page.evaluate(async () => {
      const cache = new sdk.IndexedDbCache("large");
      const found = new Set<string>();
      for (let index = 0; index < 1500; index++) {
        await cache.readRange("0", "1").catch((error: unknown) => found.add((error as Error).name));
      }
      return [...found];
    }),
  );

  expect(names).toEqual(["NotReadableError"]);
});

test("a migration keeps the earlier database until its large values are readable", async () => {
  const { runBrowser, hideFiles, restoreFiles } = await createProfile();
  const records = { "entry/1": btoa("small"), "entry/2": LARGE_TEXT };
  await runBrowser((page) =>
    page.evaluate((values) => sdk.writePlainRecords("old", values), records),
  );
  const measureRecords = (page: Page) =>
    page.evaluate(async () => {
      const storage = await sdk.IndexedDbStorage.open("old");
      const replaced = (await storage.readReplacedRecords()).map(({ value }) => value);
      return [await storage.readRange("a", "z"), replaced].map((values) =>
        values.map(({ length }) => length),
      );
    });
  await hideFiles();
  expect(await runBrowser(measureRecords)).toEqual([[5], []]);

  await restoreFiles();

  expect(await runBrowser(measureRecords)).toEqual([[5], [90_000]]);
});
