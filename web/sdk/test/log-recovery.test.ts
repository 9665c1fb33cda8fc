/** LevelDB deletes a log that it cannot open. The storage must still have each of its writes. */
import {
  cpSync,
  readdirSync,
  readFileSync,
  rmSync,
  statSync,
  symlinkSync,
  utimesSync,
  writeFileSync,
} from "node:fs";
import { link, open, readFile, truncate } from "node:fs/promises";
import { join } from "node:path";
import { ClassicLevel } from "classic-level";
import { afterEach, expect, inject, test, vi } from "vitest";
import { issueToken, runCommand } from "../../test-support/cluster.js";
import { SaveOutcomeUnknownError, type ClientOptions } from "../src/index.js";
import { DirectoryStorage } from "../src/node.js";
import { encodeTransactionId } from "../src/wire/value-codec.js";
import {
  createTree,
  listNodes,
  openDevice,
  readField,
  startOwnCluster,
  syncDevice,
} from "./fixtures.js";
import { createDirectory, listFilesWithText } from "./store-files.js";

vi.mock("node:fs", { spy: true });
vi.mock("node:fs/promises", { spy: true });
afterEach(() => {
  vi.restoreAllMocks();
  vi.mocked(readFile).mockReset();
  vi.mocked(truncate).mockReset();
  vi.mocked(open).mockReset();
});

function listLogs(directory: string): string[] {
  const names = readdirSync(directory).filter((name) => name.endsWith(".log"));
  return names.map((name) => join(directory, name));
}

function getTablePath(directory: string): string {
  return join(directory, readdirSync(directory).find((name) => name.endsWith(".ldb")) ?? "");
}

/** LevelDB's next open fails to open the logs. With `isInterrupted`, nothing runs after it. */
function failNextLogOpen(isInterrupted = false): void {
  const spy = vi.spyOn(ClassicLevel.prototype, "open");
  spy.mockImplementation(async function (this: ClassicLevel) {
    spy.mockRestore();
    for (const log of listLogs(this.location)) {
      rmSync(log);
      symlinkSync("missing", log);
    }
    await this.open();
    if (isInterrupted) {
      await this.close();
      throw new Error("interrupted");
    }
  });
}

function writeValue(storage: DirectoryStorage, key: string, text?: string): Promise<void> {
  return storage.write(new Map([[key, text === undefined ? undefined : Buffer.from(text)]]));
}

async function readTexts(storage: DirectoryStorage): Promise<string[]> {
  return (await storage.readRange("a", "z")).map((value) => Buffer.from(value).toString());
}

const LONG_TEXT = "long".repeat(10_000);

/** Its log replaces one value of a table, deletes another, and adds one that spans two blocks. */
async function createStorage(directory: string): Promise<DirectoryStorage> {
  const earlier = await DirectoryStorage.open(directory);
  await writeValue(earlier, "a", "old");
  await writeValue(earlier, "b", "deleted");
  await earlier.close();
  const storage = await DirectoryStorage.open(directory);
  await writeValue(storage, "a", "new");
  await writeValue(storage, "b");
  await writeValue(storage, "c", LONG_TEXT);
  return storage;
}

test.each([false, true])("keeps a log that fails to open (interrupted: %s)", async (interrupts) => {
  const directory = await createDirectory();
  await (await createStorage(directory)).close();

  failNextLogOpen(interrupts);
  if (interrupts) {
    await expect(DirectoryStorage.open(directory)).rejects.toThrow(/interrupted/);
  }
  const storage = await DirectoryStorage.open(directory);

  expect(await readTexts(storage)).toEqual(["new", LONG_TEXT]);
  await storage.close();
});

test("keeps a log that fails to open after a failed call, beside concurrent calls", async () => {
  const storage = await createStorage(await createDirectory());
  vi.spyOn(ClassicLevel.prototype, "batch").mockRejectedValueOnce(new Error("failed write"));
  await expect(writeValue(storage, "d", "lost")).rejects.toThrow(/failed write/);

  failNextLogOpen();
  await Promise.all([writeValue(storage, "a", "newest"), readTexts(storage)]);

  expect(await readTexts(storage)).toEqual(["newest", LONG_TEXT]);
  await storage.close();
});

/** The next write reaches the log, and then fails. */
function failNextSync(): void {
  const spy = vi.spyOn(ClassicLevel.prototype, "batch");
  spy.mockImplementation(async function (this: ClassicLevel, ...parameters: unknown[]) {
    spy.mockRestore();
    await this.batch(...(parameters as [[], object]));
    throw new Error("failed sync");
  } as never);
}

test.each([false, true])("discards a write whose sync fails (restart: %s)", async (restarts) => {
  const directory = await createDirectory();
  let storage = await createStorage(directory);
  failNextSync();

  await expect(writeValue(storage, "d", "rejected")).rejects.toThrow(/failed sync/);

  if (restarts) {
    await storage.close();
    storage = await DirectoryStorage.open(directory);
  }
  expect(await readTexts(storage)).toEqual(["new", LONG_TEXT]);
  await storage.close();
});

test.each([false, true])(
  "discards a failed write after an outage (restart: %s)",
  async (restarts) => {
    const directory = await createDirectory();
    let storage = await createStorage(directory);
    failNextSync();
    const failure = new Error("failed truncation");
    vi.mocked(truncate).mockRejectedValueOnce(failure).mockRejectedValueOnce(failure);

    await expect(writeValue(storage, "d", "rejected")).rejects.toThrow(/failed sync/);
    await expect(readTexts(storage)).rejects.toThrow(/failed truncation/);

    if (restarts) {
      await storage.close();
      storage = await DirectoryStorage.open(directory);
    }
    expect(await readTexts(storage)).toEqual(["new", LONG_TEXT]);
    await storage.close();
  },
);

// The disk then holds the same bytes as after a write that has succeeded.
test("reports the ID of a failed save that the disk refuses to undo", async () => {
  const { openRep, acme } = await createTree();
  const directory = await createDirectory();
  const earlier = await openRep({}, await DirectoryStorage.open(directory));
  const addOne = () => earlier.transact((tx) => tx.add(acme, "total", 1)).catch((e: unknown) => e);
  failNextSync();
  expect(await addOne()).toMatchObject({ name: "NomadtreeError", code: "STORE_FAILED" });
  expect(await syncDevice(earlier)).toEqual([]);
  failNextSync();
  vi.mocked(truncate).mockRejectedValue(new Error("failed truncation"));

  const error = await addOne();

  await earlier.close();
  vi.mocked(truncate).mockReset();
  const rep = await openDevice({}, await DirectoryStorage.open(directory));
  expect(error).toBeInstanceOf(SaveOutcomeUnknownError);
  expect(error).toMatchObject({ transactionIds: rep.getPendingTransactions().map(({ id }) => id) });
});

test("a repeated close keeps the equal write of the next storage", async () => {
  const directory = await createDirectory();
  const earlier = await createStorage(directory);
  vi.spyOn(ClassicLevel.prototype, "batch").mockRejectedValueOnce(new Error("failed write"));
  failReads(".log", () => true);
  await expect(writeValue(earlier, "d", "repeated")).rejects.toThrow(/failed write/);
  await earlier.close();
  vi.mocked(readFile).mockReset();
  const next = await DirectoryStorage.open(directory);
  await writeValue(next, "d", "repeated");

  await earlier.close();

  await next.close();
  const storage = await DirectoryStorage.open(directory);
  expect(await storage.read("d").finally(() => storage.close())).toBeDefined();
});

test("keeps a write that is equal to a later, failed one", async () => {
  const storage = await createStorage(await createDirectory());
  vi.spyOn(ClassicLevel.prototype, "batch").mockRejectedValueOnce(new Error("failed write"));

  await expect(writeValue(storage, "c", LONG_TEXT)).rejects.toThrow(/failed write/);

  expect(await readTexts(storage)).toEqual(["new", LONG_TEXT]);
  await storage.close();
});

const IO_ERROR = Object.assign(new Error("i/o error"), { code: "EIO" });

/** Reads of the files whose path has `namePart` fail, while `isFailing` returns true. */
function failReads(namePart: string, isFailing: () => boolean): void {
  vi.mocked(readFile).mockImplementation(((path: string) =>
    path.includes(namePart) && isFailing()
      ? Promise.reject(IO_ERROR)
      : new Promise((resolve) => resolve(readFileSync(path)))) as typeof readFile);
}

test("keeps a log that fails to open after a failed read of the manifest", async () => {
  const directory = await createDirectory();
  await (await createStorage(directory)).close();
  let readCount = 0;
  // The first read is that of the repair.
  failReads("MANIFEST", () => ++readCount === 2);
  failNextLogOpen();

  const storage = await DirectoryStorage.open(directory).catch(() =>
    DirectoryStorage.open(directory),
  );

  expect(await readTexts(storage)).toEqual(["new", LONG_TEXT]);
  await storage.close();
});

test("opens with the writes of the log if a table cannot be read", async () => {
  const directory = await createDirectory();
  await (await createStorage(directory)).close();
  await failPages(getTablePath(directory), () => true);

  const storage = await DirectoryStorage.open(directory);

  expect(await readTexts(storage)).toEqual(["new", LONG_TEXT]);
  await storage.close();
});

/** Under any name of the file at `path`, `readFile` fails or stops early, and each page that `isBad` fails. */
async function failPages(path: string, isBad: (pageIndex: number) => boolean): Promise<void> {
  const actual = await vi.importActual<{ open: typeof open }>("node:fs/promises");
  const { ino, size } = statSync(path);
  vi.mocked(readFile).mockImplementation(((name: string) => {
    const content = readFileSync(name);
    if (statSync(name).ino !== ino) {
      return Promise.resolve(content);
    }
    return size > 4096 ? Promise.resolve(content.subarray(0, 4096)) : Promise.reject(IO_ERROR);
  }) as typeof readFile);
  vi.mocked(open).mockImplementation(async (name, flags) => {
    const file = await actual.open(name, flags);
    const read = file.read.bind(file);
    if (statSync(name).ino === ino) {
      file.read = ((buffer: Buffer, offset: number, length: number, position: number) =>
        isBad(position / 4096)
          ? Promise.reject(IO_ERROR)
          : read(buffer, offset, length, position)) as typeof read;
    }
    return file;
  });
}

test.each([false, true])("loses only the write in a bad sector (last: %s)", async (isLast) => {
  const directory = await createDirectory();
  const earlier = await createStorage(directory);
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
  const earlier = await createStorage(directory);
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
    const earlier = await DirectoryStorage.open(directory);
    await writeValue(earlier, "chunk/0000000000000000", "downloaded".repeat(2000 * badIndex));
    await earlier.close();
    await failPages(listLogs(directory)[0] ?? "", (pageIndex) => pageIndex === badIndex);
    const storage = await DirectoryStorage.open(directory);

    await storage.eraseDeleted().finally(() => storage.close());

    expect(readdirSync(directory).join()).not.toContain("unreadable");
    vi.mocked(readFile).mockReset();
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
      const earlier = await DirectoryStorage.open(directory);
      for (const [key, secret] of chunks) {
        const entryKey = key.replace("chunk", "entry");
        await writeValue(earlier, key, secret.repeat(1100));
        await writeValue(earlier, entryKey, entries.get(entryKey));
      }
      await earlier.close();
      if (location === "table") {
        await (await DirectoryStorage.open(directory)).close();
      }
      const path = location === "table" ? getTablePath(directory) : (listLogs(directory)[0] ?? "");
      pageCount = Math.ceil(statSync(path).size / 4096);
      await failPages(path, (pageIndex) => pageIndex === badIndex);
      // The second name keeps the failing inode from being reused.
      await link(path, join(await createDirectory(), "original"));
      const damaged = await DirectoryStorage.open(directory);
      await damaged.write(new Map([...chunks.keys()].map((key) => [key, undefined])));

      await damaged.eraseDeleted().finally(() => damaged.close());

      vi.mocked(readFile).mockReset();
      vi.mocked(open).mockReset();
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
  const earlier = await DirectoryStorage.open(directory);
  await writeValue(earlier, "chunk/0000000000000000", "downloaded".repeat(2000));
  await earlier.close();
  await failPages(listLogs(directory)[0] ?? "", (pageIndex) => pageIndex === 0);
  const device = await openDevice({}, await DirectoryStorage.open(directory));
  await device.resetCache();
  expect(await device.hasPendingErasure()).toBe(true);

  await device.resetCache({ force: true });

  expect(await device.hasPendingErasure()).toBe(false);
  vi.mocked(readFile).mockReset();
  expect(await listFilesWithText(directory, "downloaded")).toEqual([]);
});

test("keeps the unreadable entry of a replaced file that has a chunk of format 1", async () => {
  const directory = await createDirectory();
  const earlier = await DirectoryStorage.open(directory);
  await writeValue(earlier, "chunk/0000000000000000", "downloaded");
  await writeValue(earlier, "entry/0000000000000001", "order".repeat(4000));
  await earlier.close();
  await failPages(listLogs(directory)[0] ?? "", (pageIndex) => pageIndex === 1);
  const storage = await DirectoryStorage.open(directory);

  await storage.eraseDeleted();

  vi.mocked(readFile).mockReset();
  vi.mocked(open).mockReset();
  const records = await storage.readReplacedRecords().finally(() => storage.close());
  expect(records.map(({ key }) => key)).toContain("entry/0000000000000001");
});

test("keeps the records of a table that follow a bad sector", async () => {
  const directory = await createDirectory();
  const texts = Array.from({ length: 20 }, (_, index) => String(index + 10).repeat(1000));
  const earlier = await DirectoryStorage.open(directory);
  await earlier.write(new Map(texts.map((text) => [`k${text.slice(0, 2)}`, Buffer.from(text)])));
  await earlier.eraseDeleted();
  await earlier.close();
  await failPages(getTablePath(directory), (pageIndex) => pageIndex === 1);

  const storage = await DirectoryStorage.open(directory);

  const intactIndexes = (await readTexts(storage)).map((text) => texts.indexOf(text));
  expect([...texts.keys()].filter((index) => !intactIndexes.includes(index))).toEqual([2, 3, 4]);
  await storage.close();
});

test("opens with the writes of the log if a small table has two bad sectors", async () => {
  const directory = await createDirectory();
  const earlier = await DirectoryStorage.open(directory);
  await writeValue(earlier, "a", "long".repeat(5000));
  await earlier.eraseDeleted();
  await writeValue(earlier, "b", "intact");
  await earlier.close();
  await failPages(getTablePath(directory), (pageIndex) => pageIndex === 1 || pageIndex === 2);

  const storage = await DirectoryStorage.open(directory);

  expect(await readTexts(storage).finally(() => storage.close())).toContain("intact");
});

test("opens once most pages of a log have failed for over ten minutes", async () => {
  const directory = await createDirectory();
  await (await createStorage(directory)).close();
  await failPages(listLogs(directory)[0] ?? "", (pageIndex) => pageIndex > 0);
  for (let attempt = 0; attempt < 2; attempt++) {
    await expect(DirectoryStorage.open(directory)).rejects.toThrow(/9 of the 10 pages/);
  }
  const outageStart = new Date(Date.now() - 11 * 60_000);
  utimesSync(join(directory, "read-outage"), outageStart, outageStart);

  const storage = await DirectoryStorage.open(directory);

  expect(await readTexts(storage).finally(() => storage.close())).toEqual(["new"]);
  expect(readdirSync(directory)).not.toContain("read-outage");
});

// At the end of the log, the state is lost too, and the next save takes a lost sequence number.
test.for([
  { location: "log", syncTime: "never" },
  { location: "log", syncTime: "during" },
  { location: "table", syncTime: "during" },
  { location: "end of the log", syncTime: "never" },
  { location: "end of the log", syncTime: "during" },
  { location: "end of the log", syncTime: "before" },
])(
  "recovers the orders of pages that fail during one open ($location, sync: $syncTime)",
  async ({ location, syncTime }) => {
    const { openRep, acme } = await createTree();
    const directory = await createDirectory();
    const reopenDevice = async () => openDevice({}, await DirectoryStorage.open(directory));
    let rep = await openRep({}, await DirectoryStorage.open(directory));
    const saveOrder = (name: string) =>
      rep.transact((tx) => {
        tx.insert(tx.insert(acme, name), "line", { note: "x".repeat(600) });
        tx.add(acme, "total", 1);
      });
    for (let index = 0; index < 20; index++) {
      await saveOrder(`order-${index}`);
    }
    await rep.close();
    if (syncTime === "before") {
      // The store lacks the verdicts, as after a lost reply.
      const copy = await createDirectory();
      cpSync(directory, copy, { recursive: true });
      await syncDevice(await openDevice({}, await DirectoryStorage.open(copy)));
    }
    if (location === "table") {
      await (await DirectoryStorage.open(directory)).close();
    }
    const path = location === "table" ? getTablePath(directory) : (listLogs(directory)[0] ?? "");
    const pageCount = Math.ceil(statSync(path).size / 4096);
    await failPages(path, (index) =>
      location === "end of the log" ? index >= pageCount - 2 : index === 1,
    );
    rep = await reopenDevice();
    expect(Number(readField(rep, acme, "total"))).toBeLessThan(19);
    await saveOrder("later");
    if (syncTime === "during") {
      await syncDevice(rep);
      await rep.resetCache();
    }
    await rep.close();
    vi.mocked(readFile).mockReset();
    vi.mocked(open).mockReset();

    // The retries follow a restart, and the last round must recover nothing again.
    for (const retries of [false, true, true]) {
      rep = await reopenDevice();
      await syncDevice(rep);
      for (const { transaction } of retries ? rep.getRefusals() : []) {
        if (transaction.operations.length > 0) {
          await rep.retry(transaction.id);
        }
      }
      expect(await syncDevice(rep)).not.toContain("refused");
      await rep.close();
    }

    rep = await reopenDevice();
    await saveOrder("last");
    expect(await syncDevice(rep)).toEqual(["committed"]);
    expect(readField(rep, acme, "total")).toBe("22");
    expect(listNodes(rep, acme)).toHaveLength(1 + 2 * 22);
    expect(rep.getRefusals().flatMap(({ transaction }) => transaction.operations)).toEqual([]);
  },
);

test.for(["all records", "all records that have the home key"])(
  "learns that a recovered order had committed, after the loss of %s",
  async (loss) => {
    const { acme } = await createTree();
    const [directory, copy] = await Promise.all([createDirectory(), createDirectory()]);
    const reopenDevice = async () => openDevice({}, await DirectoryStorage.open(directory));
    if (loss !== "all records") {
      await (await reopenDevice()).close();
    }
    const author = await reopenDevice();
    const { id } = await author.transact((tx) => tx.add(acme, "total", 1));
    await author.close();
    // The store lacks the verdict, as after a lost reply.
    cpSync(directory, copy, { recursive: true });
    await syncDevice(await openDevice({}, await DirectoryStorage.open(copy)));
    await failPages(listLogs(directory)[0] ?? "", () => true);
    await (await reopenDevice()).close();
    vi.mocked(readFile).mockReset();
    vi.mocked(open).mockReset();

    const rep = await reopenDevice();
    await syncDevice(rep);

    expect(rep.getRefusals().flatMap(({ transaction }) => transaction.operations)).toEqual([]);
    expect(await rep.findVerdict(id)).toMatchObject({ status: "committed" });
  },
);

// A full disk leaves the copy missing, and a kill leaves it empty or outdated.
test.for(["missing", "empty", "outdated"])(
  "an open rewrites a copy of the identity that is %s",
  async (damage) => {
    const { acme } = await createTree();
    const directory = await createDirectory();
    const copyPath = join(directory, "copies", "identity");
    const reopenDevice = async () => openDevice({}, await DirectoryStorage.open(directory));
    await (await reopenDevice()).close();
    const outdatedCopy = readFileSync(copyPath);
    const author = await reopenDevice();
    const { id } = await author.transact((tx) => tx.add(acme, "total", 1));
    await author.close();
    if (damage === "missing") {
      rmSync(copyPath);
    } else {
      writeFileSync(copyPath, damage === "empty" ? "" : outdatedCopy);
    }

    await (await reopenDevice()).close();

    for (const name of readdirSync(directory).filter((each) => /\.(ldb|log)$/.test(each))) {
      rmSync(join(directory, name));
    }
    const later = await (await reopenDevice()).transact((tx) => tx.add(acme, "total", 1));
    expect(encodeTransactionId(later.id).homeKey).toBe(encodeTransactionId(id).homeKey);
  },
);

// The dismissal of an empty placeholder only acknowledges the loss.
test.for(["rep", "offline rep", "office"])(
  "recovers an order whose placeholder the %s has dismissed",
  async (resolver) => {
    const { openRep, acme, office } = await createTree();
    const directory = await createDirectory();
    const reopenRep = async () => openRep({}, await DirectoryStorage.open(directory));
    let rep = await reopenRep();
    const { id } = await rep.transact((tx) => {
      const order = tx.insert(acme, "order", { note: "x".repeat(10_000) });
      tx.insert(tx.ensure(order, "lines"), "line");
      tx.add(acme, "total", 1);
    });
    await rep.transact((tx) => tx.insert(acme, "later"));
    await rep.close();
    await failPages(listLogs(directory)[0] ?? "", (pageIndex) => pageIndex === 1);
    rep = await reopenRep();
    await (resolver === "office" ? office : rep).dismiss(id, rep.getRefusals());
    if (resolver !== "offline rep") {
      await syncDevice(office);
      await syncDevice(rep);
    }
    expect(rep.getRefusals()).toEqual([]);
    await rep.close();
    vi.mocked(readFile).mockReset();
    vi.mocked(open).mockReset();

    // The second open must not recover it again.
    await (await reopenRep()).close();
    rep = await reopenRep();

    expect(rep.getRefusals().map(({ transaction }) => transaction.operations.length)).toEqual([4]);
    for (const { transaction } of rep.getRefusals()) {
      await rep.retry(transaction.id);
    }
    expect(await syncDevice(rep)).toEqual(["committed"]);
    await rep.close();
    rep = await reopenRep();
    expect(rep.getRefusals()).toEqual([]);
    expect(readField(rep, acme, "total")).toBe("1");
    expect(listNodes(rep, acme)).toHaveLength(5);
  },
);

/** Uploads the empty placeholder of an order that adds 1. Its page is readable at the next open. */
async function uploadPlaceholder(options?: Partial<ClientOptions>) {
  const { openRep, acme, office } = await createTree(options);
  const directory = await createDirectory();
  const reopenRep = async (storeDirectory = directory) =>
    openRep({}, await DirectoryStorage.open(storeDirectory));
  let rep = await reopenRep();
  const { id } = await rep.transact((tx) => {
    tx.insert(acme, "", { note: "x".repeat(10_000) });
    tx.add(acme, "total", 1);
  });
  await rep.transact((tx) => tx.insert(acme, "later"));
  await rep.close();
  await failPages(listLogs(directory)[0] ?? "", (pageIndex) => pageIndex === 1);
  rep = await reopenRep();
  const placeholders = rep.getRefusals();
  await rep.close();
  vi.mocked(readFile).mockReset();
  vi.mocked(open).mockReset();
  const retryOrdersAndReadTotal = async (storeDirectory = directory) => {
    const rep = await reopenRep(storeDirectory);
    await syncDevice(rep);
    for (const { transaction } of rep.getRefusals()) {
      if (transaction.operations.length > 0) {
        await rep.retry(transaction.id);
      }
    }
    await syncDevice(rep);
    const total = readField(rep, acme, "total");
    await rep.close();
    return total;
  };
  return { acme, office, id, placeholders, directory, reopenRep, retryOrdersAndReadTotal };
}

test.for(["empty", "filled", "retried"])(
  "recovers an order once if a restore loses the dismissal of its %s placeholder",
  async (stage) => {
    let cluster = await startOwnCluster("--nodes", "1");
    const { directory, token } = cluster;
    const { id, reopenRep, retryOrdersAndReadTotal } = await uploadPlaceholder({
      urls: () => cluster.urls,
      token,
    });
    const backup = await createDirectory();
    await runCommand("backup", backup, "--cluster", directory);
    if (stage !== "empty") {
      const rep = await reopenRep();
      if (stage === "retried") {
        await rep.retry(id);
      }
      await rep.close();
    }
    await runCommand("transactions", "dismiss", id, "--cluster", directory);
    expect(await retryOrdersAndReadTotal()).toBe("1");

    cluster = await startOwnCluster("--nodes", "1", "--for-restore", "--keys-from", directory);
    await runCommand("restore", backup, "--cluster", cluster.directory);

    expect(await retryOrdersAndReadTotal()).toBe("1");
  },
);

test("keeps a recovered order if the office dismisses its empty placeholder", async () => {
  const { office, id, placeholders, reopenRep } = await uploadPlaceholder();
  await (await reopenRep()).close();
  await office.dismiss(id, placeholders);
  await syncDevice(office);

  const refusals = (await reopenRep()).getRefusals();

  expect(refusals.map(({ transaction }) => transaction.operations.length)).toEqual([2]);
});

test("keeps a recovered order if the office dismisses before its retry is uploaded", async () => {
  const { acme, office, id, placeholders, reopenRep } = await uploadPlaceholder();
  let rep = await reopenRep();
  await rep.retry(id);
  await rep.close();
  await office.dismiss(id, placeholders);
  await syncDevice(office);

  rep = await reopenRep();

  expect(readField(rep, acme, "total")).toBe("1");
});

/** Fills the placeholder of an order that adds 1, on a cluster that the test can restore. */
async function fillPlaceholder() {
  let cluster = await startOwnCluster("--nodes", "1");
  const { directory, token } = cluster;
  const order = await uploadPlaceholder({ urls: () => cluster.urls, token });
  await (await order.reopenRep()).close();
  const backup = await createDirectory();
  return {
    ...order,
    dismissInOffice: () => runCommand("transactions", "dismiss", order.id, "--cluster", directory),
    createBackup: () => runCommand("backup", backup, "--cluster", directory),
    restoreBackup: async () => {
      cluster = await startOwnCluster("--nodes", "1", "--for-restore", "--keys-from", directory);
      await runCommand("restore", backup, "--cluster", cluster.directory);
    },
  };
}

test("keeps a recovered order if a restore follows the office's dismissal", async () => {
  const order = await fillPlaceholder();
  await order.dismissInOffice();
  await order.createBackup();

  await order.restoreBackup();

  expect(await order.retryOrdersAndReadTotal()).toBe("1");
});

test("does not repeat a retry after a restore if a copy has recovered its order", async () => {
  const order = await fillPlaceholder();
  const copyDirectory = await createDirectory();
  cpSync(order.directory, copyDirectory, { recursive: true });
  await order.createBackup();
  const rep = await order.reopenRep();
  await rep.retry(order.id);
  await rep.close();
  await order.dismissInOffice();
  await order.retryOrdersAndReadTotal(copyDirectory);

  await order.restoreBackup();
  await syncDevice(await order.reopenRep(copyDirectory));
  const original = await order.reopenRep();
  await syncDevice(original);

  expect(readField(original, order.acme, "total")).toBe("1");
});

test("does not recover an order again after the rep has dismissed it", async () => {
  const { id, reopenRep } = await uploadPlaceholder();
  const rep = await reopenRep();
  await rep.dismiss(id);
  await syncDevice(rep);
  await rep.close();

  expect((await reopenRep()).getRefusals()).toEqual([]);
});

test("recovers the last orders of another subject than the one that met the failure", async () => {
  const { openRep, acme, path } = await createTree();
  const directory = await createDirectory();
  const issueRepToken = (subject: string) =>
    issueToken(inject("cluster"), subject, "--write", path);
  const [ana, ben] = await Promise.all([issueRepToken("sector-ana"), issueRepToken("sector-ben")]);
  const openAs = async (token: string) =>
    openRep({ token }, await DirectoryStorage.open(directory));
  await (await openAs(ben)).close();
  const author = await openAs(ana);
  const { id } = await author.transact((tx) =>
    tx.insert(acme, "order", { note: "x".repeat(5000) }),
  );
  await author.close();
  await failPages(listLogs(directory)[0] ?? "", (pageIndex) => pageIndex > 0);
  await (await openAs(ben)).close();
  vi.mocked(readFile).mockReset();
  vi.mocked(open).mockReset();

  const refusals = (await openAs(ana)).getRefusals();

  expect(refusals.at(-1)).toMatchObject({ transaction: { id, operations: [{ name: "order" }] } });
});

test.each([
  ["all pages fail", () => true, /10 of the 10 pages/],
  ["a page fails once", vi.fn(() => false).mockReturnValueOnce(true), /intermittently/],
])("keeps a log if %s", async (_, isBad, expectedMessage) => {
  const directory = await createDirectory();
  await (await createStorage(directory)).close();
  await failPages(listLogs(directory)[0] ?? "", isBad);

  await expect(DirectoryStorage.open(directory)).rejects.toThrow(expectedMessage);

  vi.mocked(readFile).mockReset();
  vi.mocked(open).mockReset();
  const storage = await DirectoryStorage.open(directory);
  expect(await readTexts(storage)).toEqual(["new", LONG_TEXT]);
  await storage.close();
});

test("does not repeat an old log that a refused open has linked", async () => {
  const directory = await createDirectory();
  const owner = await createStorage(directory);
  for (const log of listLogs(directory)) {
    await link(log, `${log}.recovering`);
  }
  await owner.eraseDeleted();
  await writeValue(owner, "a", "newest");
  await owner.eraseDeleted();
  await owner.close();

  const storage = await DirectoryStorage.open(directory);

  expect(await readTexts(storage)).toEqual(["newest", LONG_TEXT]);
  await storage.close();
});

test.each([1, 2])("opens again after listing %i of the lock files has failed", async (number) => {
  const directory = await createDirectory();
  await (await createStorage(directory)).close();
  if (number === 2) {
    vi.mocked(readdirSync).mockReturnValueOnce([]);
  }
  vi.mocked(readdirSync).mockImplementationOnce(() => {
    throw new Error("too many open files");
  });
  await expect(DirectoryStorage.open(directory)).rejects.toThrow(/too many open files/);

  const storage = await DirectoryStorage.open(directory);

  expect(await readTexts(storage)).toEqual(["new", LONG_TEXT]);
  await storage.close();
});
