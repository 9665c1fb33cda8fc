/** The migration of a LevelDB store: whole, after a kill, and as far as its files are readable. */
import { spawn } from "node:child_process";
import { once } from "node:events";
import {
  cpSync,
  readdirSync,
  readFileSync,
  renameSync,
  rmSync,
  statSync,
  writeFileSync,
} from "node:fs";
import { link, rename, rm } from "node:fs/promises";
import { join } from "node:path";
import { afterEach, expect, test, vi } from "vitest";
import { DirectoryStorage } from "../src/node.js";
import { NodeSqlite } from "../src/store/node/node-sqlite.js";
import {
  createStorage,
  failPages,
  healDisk,
  LONG_TEXT,
  readTexts,
  writeValue,
} from "./failing-disk.js";
import { openDevice, readField } from "./fixtures.js";
import { LevelStorage } from "./level-storage.js";
import { createDirectory, createReleaseStore, listFilesWithText } from "./store-files.js";

vi.mock("node:fs/promises", { spy: true });
afterEach(healDisk);

function listLogs(directory: string): string[] {
  const names = readdirSync(directory).filter((name) => name.endsWith(".log"));
  return names.map((name) => join(directory, name));
}

function getTablePath(directory: string): string {
  return join(directory, readdirSync(directory).find((name) => name.endsWith(".ldb")) ?? "");
}

function createLevelStore(directory: string): Promise<LevelStorage> {
  return createStorage(() => LevelStorage.open(directory));
}

test.for(["0.2.0", "0.3.0"])(
  "opens the store of release %s after a kill at any step",
  async (release) => {
    const directory = await createReleaseStore(release);
    const copiesDirectory = await createDirectory();
    const copyFiles = () =>
      cpSync(directory, join(copiesDirectory, String(readdirSync(copiesDirectory).length)), {
        recursive: true,
        filter: (path) => !path.endsWith("reserve"),
      });
    const actual = await vi.importActual<{ rename: typeof rename; rm: typeof rm }>(
      "node:fs/promises",
    );
    vi.mocked(rename).mockImplementation(
      (...values) => (copyFiles(), actual.rename(...values).then(copyFiles)),
    );
    vi.mocked(rm).mockImplementation(
      (...values) => (copyFiles(), actual.rm(...values).then(copyFiles)),
    );
    const execute = Reflect.get(NodeSqlite.prototype, "execute");
    vi.spyOn(NodeSqlite.prototype, "execute").mockImplementation(function (this: NodeSqlite, sql) {
      copyFiles();
      execute.call(this, sql);
    });
    await (await openDevice({ token: "" }, await DirectoryStorage.open(directory))).close();
    vi.mocked(rename).mockReset();
    vi.mocked(rm).mockReset();
    healDisk();

    expect(readdirSync(copiesDirectory).length).toBeGreaterThan(20);
    for (const name of readdirSync(copiesDirectory)) {
      const copy = join(copiesDirectory, name);
      const device = await openDevice({ token: "" }, await DirectoryStorage.open(copy));
      expect(readField(device, "/acme", "total")).toBe("111");
      expect(device.getPendingTransactions()).toHaveLength(1);
      expect(device.getRefusals()).toHaveLength(1);
      await device.close();
      expect(readdirSync(copy).join()).not.toMatch(/\.log|\.ldb|MANIFEST/);
      expect(readdirSync(join(copy, "replica")).join()).toMatch(/nodes-\w+\.sqlite$/);
      await rm(copy, { recursive: true });
    }
  },
);

test("migrates no store that LevelDB has open, and LevelDB opens none afterwards", async () => {
  const directory = await createDirectory();
  await (await createLevelStore(directory)).close();
  const script = `const [, path] = process.argv;
    new (require("classic-level").ClassicLevel)(path).open().then(() => console.log("open"));
    process.stdin.resume();`;
  const earlierSdk = spawn(process.execPath, ["-e", script, directory]);
  await once(earlierSdk.stdout, "data");

  await expect(DirectoryStorage.open(directory)).rejects.toThrow(/another device has it open/);

  earlierSdk.stdin.end();
  await once(earlierSdk, "exit");
  await (await DirectoryStorage.open(directory)).close();
  await expect(LevelStorage.open(directory)).rejects.toThrow(/failed to open/);
  const storage = await DirectoryStorage.open(directory);
  expect(await readTexts(storage).finally(() => storage.close())).toEqual(["new", LONG_TEXT]);
});

test("keeps a log that LevelDB has deleted unread, during an interrupted open", async () => {
  const directory = await createDirectory();
  await (await createLevelStore(directory)).close();
  listLogs(directory).forEach((log) => renameSync(log, `${log}.recovering`));

  const storage = await DirectoryStorage.open(directory);

  expect(await readTexts(storage).finally(() => storage.close())).toEqual(["new", LONG_TEXT]);
});

test("keeps the orders of a log that was missing during the migration", async () => {
  const directory = await createDirectory();
  const earlier = await LevelStorage.open(directory);
  await writeValue(earlier, "entry/0000000000000001", "order");
  await earlier.close();
  const [log = ""] = listLogs(directory);
  const content = readFileSync(log);
  rmSync(log);
  await (await DirectoryStorage.open(directory)).close();
  writeFileSync(log, content);

  const storage = await DirectoryStorage.open(directory);

  const records = await storage.readReplacedRecords().finally(() => storage.close());
  expect(records.map(({ key }) => key)).toEqual(["entry/0000000000000001"]);
});

test("opens with the writes of the log if a table cannot be read", async () => {
  const directory = await createDirectory();
  await (await createLevelStore(directory)).close();
  await failPages(getTablePath(directory), () => true);

  const storage = await DirectoryStorage.open(directory);

  expect(await readTexts(storage)).toEqual(["new", LONG_TEXT]);
  await storage.close();
});

test.each([false, true])("loses only the write in a bad sector (last: %s)", async (isLast) => {
  const directory = await createDirectory();
  const earlier = await createLevelStore(directory);
  if (!isLast) {
    await writeValue(earlier, "d", "later");
  }
  await earlier.close();
  const [log = ""] = listLogs(directory);
  const original = readFileSync(log);
  await link(log, `${log}.recovering`);
  await failPages(log, (pageIndex) => pageIndex === 1);

  const storage = await DirectoryStorage.open(directory);

  expect(await readTexts(storage)).toEqual(isLast ? ["new"] : ["new", "later"]);
  expect(storage.hasLostLastWrite).toBe(isLast);
  expect(readFileSync(`${log}.unreadable`).equals(original)).toBe(true);
  await storage.eraseDeleted();
  expect(readdirSync(directory).join()).not.toContain("unreadable");
  await storage.close();
});

test("erases a replaced file that has the downloaded data of format 1", async () => {
  const directory = await createDirectory();
  const earlier = await createLevelStore(directory);
  await writeValue(earlier, "chunk/0000000000000000", "downloaded");
  await earlier.close();
  await failPages(listLogs(directory)[0] ?? "", (pageIndex) => pageIndex === 1);
  const storage = await DirectoryStorage.open(directory);
  expect(readdirSync(directory).join()).toContain("unreadable");

  await storage.eraseDeleted();

  expect(readdirSync(directory).join()).not.toContain("unreadable");
  await storage.close();
});

// Page 8 has the header of the record's second fragment.
test.for([1, 8])(
  "erases a replaced file whose only chunk of format 1 has bad page %i",
  async (badIndex) => {
    const directory = await createDirectory();
    const earlier = await LevelStorage.open(directory);
    await writeValue(earlier, "chunk/0000000000000000", "downloaded".repeat(2000 * badIndex));
    await earlier.close();
    await failPages(listLogs(directory)[0] ?? "", (pageIndex) => pageIndex === badIndex);
    const storage = await DirectoryStorage.open(directory);

    await storage.eraseDeleted().finally(() => storage.close());

    expect(readdirSync(directory).join()).not.toContain("unreadable");
    healDisk();
    expect(await listFilesWithText(directory, "downloaded")).toEqual([]);
  },
);

test.for(["log", "table"])(
  "erases the chunks of format 1 and keeps the entries, whichever page of a %s fails",
  async (location) => {
    const chunks = new Map([0, 1, 2].map((index) => [`chunk/${index}`, `secret-${index}`]));
    const entries = new Map(
      [0, 1, 2].map((index) => [`entry/${index}`, `order${index}`.repeat(700)]),
    );
    for (let badIndex = 0, pageCount = 1; badIndex < pageCount; badIndex++) {
      const directory = await createDirectory();
      const earlier = await LevelStorage.open(directory);
      for (const [key, secret] of chunks) {
        const entryKey = key.replace("chunk", "entry");
        await writeValue(earlier, key, secret.repeat(1100));
        await writeValue(earlier, entryKey, entries.get(entryKey));
      }
      await earlier.close();
      if (location === "table") {
        await (await LevelStorage.open(directory)).close();
      }
      const path = location === "table" ? getTablePath(directory) : (listLogs(directory)[0] ?? "");
      pageCount = Math.ceil(statSync(path).size / 4096);
      await failPages(path, (pageIndex) => pageIndex === badIndex);
      const damaged = await DirectoryStorage.open(directory);
      await damaged.write(new Map([...chunks.keys()].map((key) => [key, undefined])));

      await damaged.eraseDeleted().finally(() => damaged.close());

      healDisk();
      // Only the chunk in the bad page can remain until that page is readable.
      const searches = [...chunks.values()].map((secret) => listFilesWithText(directory, secret));
      expect((await Promise.all(searches)).flat().length).toBeLessThanOrEqual(1);
      const storage = await DirectoryStorage.open(directory);
      const records = await storage.readReplacedRecords().finally(() => storage.close());
      const texts = records.map(({ key, value }) => [key, Buffer.from(value).toString()] as const);
      expect(new Map(texts)).toEqual(entries);
      expect(await listFilesWithText(directory, "secret-")).toEqual([]);
      expect(readdirSync(directory).join()).not.toMatch(/unreadable|erasure/);
    }
  },
);

// Without its first page, the record can be an order.
test("reports an erasure that an unreadable page delays, and completes a forced one", async () => {
  const directory = await createDirectory();
  const earlier = await LevelStorage.open(directory);
  await writeValue(earlier, "chunk/0000000000000000", "downloaded".repeat(2000));
  await earlier.close();
  await failPages(listLogs(directory)[0] ?? "", (pageIndex) => pageIndex === 0);
  const device = await openDevice({}, await DirectoryStorage.open(directory));
  await device.resetCache();
  expect(await device.hasPendingErasure()).toBe(true);

  await device.resetCache({ force: true });

  expect(await device.hasPendingErasure()).toBe(false);
  healDisk();
  expect(await listFilesWithText(directory, "downloaded")).toEqual([]);
});

test("keeps the unreadable entry of a replaced file that has a chunk of format 1", async () => {
  const directory = await createDirectory();
  const earlier = await LevelStorage.open(directory);
  await writeValue(earlier, "chunk/0000000000000000", "downloaded");
  await writeValue(earlier, "entry/0000000000000001", "order".repeat(4000));
  await earlier.close();
  await failPages(listLogs(directory)[0] ?? "", (pageIndex) => pageIndex === 1);
  const storage = await DirectoryStorage.open(directory);

  await storage.eraseDeleted();

  healDisk();
  const records = await storage.readReplacedRecords().finally(() => storage.close());
  expect(records.map(({ key }) => key)).toContain("entry/0000000000000001");
});

test("keeps the records of a table that follow a bad sector", async () => {
  const directory = await createDirectory();
  const texts = Array.from({ length: 20 }, (_, index) => String(index + 10).repeat(1000));
  const earlier = await LevelStorage.open(directory);
  await earlier.write(new Map(texts.map((text) => [`k${text.slice(0, 2)}`, Buffer.from(text)])));
  await earlier.compact();
  await earlier.close();
  await failPages(getTablePath(directory), (pageIndex) => pageIndex === 1);

  const storage = await DirectoryStorage.open(directory);

  const intactIndexes = (await readTexts(storage)).map((text) => texts.indexOf(text));
  expect([...texts.keys()].filter((index) => !intactIndexes.includes(index))).toEqual([2, 3, 4]);
  await storage.close();
});

test("opens with the writes of the log if a small table has two bad sectors", async () => {
  const directory = await createDirectory();
  const earlier = await LevelStorage.open(directory);
  await writeValue(earlier, "a", "long".repeat(5000));
  await earlier.compact();
  await writeValue(earlier, "b", "intact");
  await earlier.close();
  await failPages(getTablePath(directory), (pageIndex) => pageIndex === 1 || pageIndex === 2);

  const storage = await DirectoryStorage.open(directory);

  expect(await readTexts(storage).finally(() => storage.close())).toContain("intact");
});

test("opens once most pages of a log have failed for over ten minutes", async () => {
  const directory = await createDirectory();
  await (await createLevelStore(directory)).close();
  await failPages(listLogs(directory)[0] ?? "", (pageIndex) => pageIndex > 0);
  for (let attempt = 0; attempt < 2; attempt++) {
    await expect(DirectoryStorage.open(directory)).rejects.toThrow(/9 of the 10 pages/);
  }
  writeFileSync(join(directory, "read-outage"), String(Date.now() - 11 * 60_000));

  const storage = await DirectoryStorage.open(directory);

  expect(await readTexts(storage).finally(() => storage.close())).toEqual(["new"]);
  expect(readdirSync(directory)).not.toContain("read-outage");
});

test.each([
  ["all pages fail", () => true, /10 of the 10 pages/],
  ["a page fails once", vi.fn(() => false).mockReturnValueOnce(true), /intermittently/],
])("keeps a log if %s", async (_, isBad, expectedMessage) => {
  const directory = await createDirectory();
  await (await createLevelStore(directory)).close();
  await failPages(listLogs(directory)[0] ?? "", isBad);

  await expect(DirectoryStorage.open(directory)).rejects.toThrow(expectedMessage);

  healDisk();
  const storage = await DirectoryStorage.open(directory);
  expect(await readTexts(storage)).toEqual(["new", LONG_TEXT]);
  await storage.close();
});

test("does not repeat an old log that a refused open has linked", async () => {
  const directory = await createDirectory();
  const owner = await createLevelStore(directory);
  for (const log of listLogs(directory)) {
    await link(log, `${log}.recovering`);
  }
  await owner.compact();
  await writeValue(owner, "a", "newest");
  await owner.compact();
  await owner.close();

  const storage = await DirectoryStorage.open(directory);

  expect(await readTexts(storage)).toEqual(["newest", LONG_TEXT]);
  await storage.close();
});
