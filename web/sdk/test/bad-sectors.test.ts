/** A store with pages that fail for a time reports their orders, and recovers each once. */
import { cpSync, readdirSync, readFileSync, rmSync, statSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { afterEach, expect, inject, test, vi } from "vitest";
import { issueToken, runCommand } from "../../test-support/cluster.js";
import type { ClientOptions } from "../src/index.js";
import { DirectoryStorage } from "../src/node.js";
import { encodeTransactionId } from "../src/wire/value-codec.js";
import {
  createStorage,
  failPages,
  findPages,
  healDisk,
  LONG_TEXT,
  readTexts,
  writeValue,
} from "./failing-disk.js";
import {
  commitTransaction,
  createTree,
  listNodes,
  openDevice,
  readField,
  startOwnCluster,
  syncDevice,
} from "./fixtures.js";
import { LevelStorage } from "./level-storage.js";
import { createDirectory, listFilesWithText } from "./store-files.js";

vi.mock("node:fs/promises", { spy: true });
afterEach(healDisk);

/** Fails the second page with `text`, which a long value has to itself. */
function failPageWithText(directory: string, text: string): Promise<void> {
  const path = join(directory, "device.sqlite");
  const [, badIndex] = findPages(path, text);
  return failPages(path, (index) => index === badIndex);
}

/** Makes the next open treat a wide failure as bad sectors. */
function expireOutage(directory: string): void {
  writeFileSync(join(directory, "read-outage"), String(Date.now() - 11 * 60_000));
}

test("loses only the record in a bad sector, and keeps that page until it is forced", async () => {
  const directory = await createDirectory();
  const earlier = await createStorage(() => DirectoryStorage.open(directory));
  await writeValue(earlier, "d", "later");
  await earlier.close();
  const original = readFileSync(join(directory, "device.sqlite"));
  await failPageWithText(directory, "longlong");

  const storage = await DirectoryStorage.open(directory);

  expect(await readTexts(storage)).toEqual(["new", "later"]);
  expect(readFileSync(join(directory, "device.sqlite.unreadable")).equals(original)).toBe(true);
  const device = await openDevice({}, storage);
  await device.resetCache();
  expect(await device.hasPendingErasure()).toBe(true);
  await device.resetCache({ force: true });
  expect(await device.hasPendingErasure()).toBe(false);
  healDisk();
  expect(await listFilesWithText(directory, "longlong")).toEqual([]);
});

test.for(["an open", "an erasure"])("keeps a photo in a bad sector through %s", async (event) => {
  const { office, openRep, acme } = await createTree();
  const directory = await createDirectory();
  const reopenDevice = async () => openDevice({}, await DirectoryStorage.open(directory));
  const content = Buffer.from("jpeg".repeat(5000));
  let rep = await openRep({}, await DirectoryStorage.open(directory));
  const photo = await commitTransaction(rep, (tx) => tx.attach(acme, "photo", content));
  await rep.close();
  await failPageWithText(directory, "jpegjpeg");
  rep = await reopenDevice();
  await rep.uploadAttachments();
  expect(rep.getPendingAttachments()).toMatchObject([{ isDamaged: true }]);
  if (event === "an erasure") {
    await rep.resetCache();
  }
  await rep.close();
  healDisk();

  rep = await reopenDevice();

  expect(await rep.uploadAttachments({ timeoutMillis: 200_000 })).toMatchObject({ storedCount: 1 });
  expect(content.equals(await office.readAttachment(photo))).toBe(true);
  expect(await rep.hasPendingErasure()).toBe(false);
});

test("keeps each entry through an erasure, whichever page of the database fails", async () => {
  const entries = new Map(
    [0, 1, 2].map((index) => [`entry/${index}`, `order${index}`.repeat(700)]),
  );
  for (let badIndex = 0, pageCount = 1; badIndex < pageCount; badIndex++) {
    const directory = await createDirectory();
    const earlier = await DirectoryStorage.open(directory);
    for (const [key, text] of entries) {
      await writeValue(earlier, key, text);
    }
    await earlier.close();
    const path = join(directory, "device.sqlite");
    pageCount = statSync(path).size / 4096;
    await failPages(path, (index) => index === badIndex);
    const damaged = await DirectoryStorage.open(directory);

    await damaged.eraseDeleted().finally(() => damaged.close());

    healDisk();
    const storage = await DirectoryStorage.open(directory);
    const records = await storage.readReplacedRecords().finally(() => storage.close());
    const texts = records.map(({ key, value }) => [key, Buffer.from(value).toString()] as const);
    expect(new Map(texts)).toEqual(entries);
    expect(readdirSync(directory).join()).not.toMatch(/unreadable|erasure/);
  }
});

test.each([
  ["all pages fail", () => true, /(\d+) of the \1 pages/],
  ["a page fails once", vi.fn(() => false).mockReturnValueOnce(true), /intermittently/],
])("keeps the database if %s", async (_, isBad, expectedMessage) => {
  const directory = await createDirectory();
  await (await createStorage(() => DirectoryStorage.open(directory))).close();
  await failPages(join(directory, "device.sqlite"), isBad);

  await expect(DirectoryStorage.open(directory)).rejects.toThrow(expectedMessage);

  healDisk();
  const storage = await DirectoryStorage.open(directory);
  expect(await readTexts(storage).finally(() => storage.close())).toEqual(["new", LONG_TEXT]);
  expect(readdirSync(directory)).not.toContain("read-outage");
});

// A log or a table is that of a LevelDB store, whose pages fail during its migration.
// At the end of a log, the state is lost too, and the next save takes a lost sequence number.
test.for([
  { location: "log", syncTime: "never" },
  { location: "log", syncTime: "during" },
  { location: "table", syncTime: "during" },
  { location: "end of the log", syncTime: "never" },
  { location: "end of the log", syncTime: "during" },
  { location: "end of the log", syncTime: "before" },
  { location: "database", syncTime: "never" },
  { location: "database", syncTime: "during" },
  { location: "end of the database", syncTime: "never" },
  { location: "end of the database", syncTime: "during" },
  { location: "end of the database", syncTime: "before" },
])(
  "recovers the orders of pages that fail during one open ($location, sync: $syncTime)",
  async ({ location, syncTime }) => {
    const { openRep, acme } = await createTree();
    const directory = await createDirectory();
    const reopenDevice = async () => openDevice({}, await DirectoryStorage.open(directory));
    const isLevel = !location.includes("database");
    let rep = await openRep({}, await (isLevel ? LevelStorage : DirectoryStorage).open(directory));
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
      await (await LevelStorage.open(directory)).close();
    }
    const suffix = isLevel ? (location === "table" ? ".ldb" : ".log") : ".sqlite";
    const path = join(
      directory,
      readdirSync(directory).find((name) => name.endsWith(suffix)) ?? "",
    );
    const [badIndex] = isLevel ? [1] : findPages(path, "order-6");
    const pageCount = Math.ceil(statSync(path).size / 4096);
    await failPages(path, (index) =>
      location.startsWith("end") ? index >= pageCount - 2 : index === badIndex,
    );
    rep = await reopenDevice();
    expect(Number(readField(rep, acme, "total"))).toBeLessThan(19);
    await saveOrder("later");
    if (syncTime === "during") {
      await syncDevice(rep);
      await rep.resetCache();
    }
    await rep.close();
    healDisk();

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
    const author = await reopenDevice();
    const { id } = await author.transact((tx) => tx.add(acme, "total", 1));
    await author.close();
    // The store lacks the verdict, as after a lost reply.
    cpSync(directory, copy, { recursive: true });
    await syncDevice(await openDevice({}, await DirectoryStorage.open(copy)));
    const path = join(directory, "device.sqlite");
    const entryPages = [...findPages(path, "entry/"), ...findPages(path, "state")];
    await failPages(path, (index) => loss === "all records" || entryPages.includes(index));
    expireOutage(directory);
    await (await reopenDevice()).close();
    healDisk();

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

    rmSync(join(directory, "device.sqlite"));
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
    await failPageWithText(directory, "xxxxxxxx");
    rep = await reopenRep();
    await (resolver === "office" ? office : rep).dismiss(id, rep.getRefusals());
    if (resolver !== "offline rep") {
      await syncDevice(office);
      await syncDevice(rep);
    }
    expect(rep.getRefusals()).toEqual([]);
    await rep.close();
    healDisk();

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
  await failPageWithText(directory, "xxxxxxxx");
  rep = await reopenRep();
  const placeholders = rep.getRefusals();
  await rep.close();
  healDisk();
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
  const file = join(directory, "device.sqlite");
  // They include the subject's state.
  const lastPages = findPages(file, "xxxxxxxx").concat(findPages(file, "sector-ana"));
  await failPages(file, (index) => lastPages.includes(index));
  expireOutage(directory);
  await (await openAs(ben)).close();
  healDisk();

  const refusals = (await openAs(ana)).getRefusals();

  expect(refusals.at(-1)).toMatchObject({ transaction: { id, operations: [{ name: "order" }] } });
});
