import { randomBytes } from "node:crypto";
import { expect, onTestFinished, test, vi } from "vitest";
import { runCommand } from "../../test-support/cluster.js";
import { MemoryStorage, type Attachment, type Device } from "../src/index.js";
import { DirectoryStorage } from "../src/node.js";
import { NodeSqlite } from "../src/store/node/node-sqlite.js";
import { FaultyLink, replyWithFrames } from "./faulty-link.js";
import { commitTransaction, createTree, startOwnCluster, syncDevice } from "./fixtures.js";
import { createDirectory, createSecret, listFilesWithText } from "./store-files.js";

const PHOTO = randomBytes(700_000);
const OPTIONS = { timeoutMillis: 200_000 };

async function expectContent(device: Device, attachment: Attachment | null, content = PHOTO) {
  expect(content.equals(await device.readAttachment(attachment ?? "", OPTIONS))).toBe(true);
}

/** Returns a `fetch` that passes each upload of a part through `intercept`. */
function interceptUploads(
  intercept: (byteCount: number, send: () => Promise<Response>) => Promise<Response>,
): typeof fetch {
  return (url, init) =>
    (url as string).endsWith("/v1/attachments/upload")
      ? intercept((init?.body as Uint8Array).length, () => fetch(url, init))
      : fetch(url, init);
}

test("an attachment is saved offline, uploads after its verdict, and downloads on demand", async () => {
  const { office, acme, openRep } = await createTree();
  const directory = await createDirectory();
  const first = await openRep({}, await DirectoryStorage.open(directory));
  const buffer = Buffer.from(PHOTO);
  const { result: attachment } = await first.transact((tx) => {
    const saved = tx.attach(acme, "photo", buffer);
    buffer.fill(0);
    return saved;
  });
  expect(await first.uploadAttachments()).toMatchObject({ storedCount: 0, pendingCount: 1 });
  await expectContent(first, attachment);
  await first.close();

  const rep = await openRep({}, await DirectoryStorage.open(directory));
  await syncDevice(office);
  const seen = office.read((reader) => reader.getNode(acme).getAttachment("photo"));
  expect(seen).toEqual(attachment);
  await expect(office.readAttachment(attachment)).rejects.toMatchObject({ code: "NOT_FOUND" });
  expect(await rep.uploadAttachments(OPTIONS)).toMatchObject({ storedCount: 1, pendingCount: 0 });
  await expectContent(office, seen);
});

test("bad input gets a clear error, and a cancelled transaction keeps nothing", async () => {
  const { office, acme } = await createTree();
  const attach = (content: unknown) =>
    office.transact((tx) => tx.attach(acme, "photo", content as Uint8Array));

  await expect(attach("photo.jpg")).rejects.toThrow("must be a Uint8Array");
  await expect(attach(new Uint8Array())).rejects.toThrow("the attachment is empty");
  await expect(attach(new Uint8Array((100 << 20) + 1))).rejects.toThrow("the limit is 104857600");
  await expect(office.readAttachment("photo.jpg")).rejects.toThrow("is not an attachment");
  const cancelled = office.transact((tx) => {
    tx.attach(acme, "photo", PHOTO);
    throw new Error("cancelled");
  });
  await expect(cancelled).rejects.toThrow("cancelled");

  expect(office.getPendingAttachments()).toEqual([]);
  expect(office.getPendingTransactions()).toEqual([]);
});

test("an upload resumes on a link that breaks after a few kilobytes", async () => {
  const { office, acme, openRep } = await createTree();
  const content = PHOTO.subarray(0, 70_000);
  const controller = new AbortController();
  let sentBytes = 0;
  const fetch = interceptUploads((byteCount, send) => {
    if (sentBytes > 30_000) {
      controller.abort();
    }
    if (byteCount > 6000) {
      return Promise.reject(new TypeError("the link has dropped"));
    }
    sentBytes += byteCount;
    return send();
  });
  const rep = await openRep({ fetch });
  const attachment = await commitTransaction(rep, (tx) => tx.attach(acme, "photo", content));

  const interrupted = await rep.uploadAttachments({ ...OPTIONS, signal: controller.signal });
  expect(interrupted.pendingCount).toBe(1);
  expect((await rep.uploadAttachments(OPTIONS)).pendingCount).toBe(0);

  expect(sentBytes).toBeLessThan(1.2 * content.length);
  await expectContent(office, attachment, content);
});

test("an order commits while a part is stalled, and automatic sync uploads the rest", async () => {
  const { office, acme, openRep } = await createTree();
  let isStalled = false;
  let resume!: () => void;
  const resumed = new Promise<void>((resolve) => (resume = resolve));
  const fetch = interceptUploads((_, send) => {
    isStalled = true;
    return resumed.then(send);
  });
  const rep = await openRep({ fetch });
  onTestFinished(rep.startAutoSync());
  const { result: attachment } = await rep.transact((tx) => tx.attach(acme, "photo", PHOTO));
  await expect.poll(() => isStalled).toBe(true);

  const order = await rep.transact((tx) => tx.add(acme, "total", 5));
  await expect.poll(async () => (await rep.findVerdict(order.id))?.status).toBe("committed");
  expect(rep.getPendingAttachments()).toHaveLength(1);
  resume();

  await expect.poll(() => rep.getPendingAttachments()).toEqual([]);
  await expectContent(office, attachment);
});

test("a lost index is rebuilt, and damaged content is reported without stopping the rest", async () => {
  const { office, acme, bolt, openRep } = await createTree();
  const damaged = randomBytes(100);
  const storage = new MemoryStorage();
  const write = storage.write.bind(storage);
  let isDamaging = true;
  storage.write = (batch, ...rest) => {
    for (const [key, value] of isDamaging ? batch : []) {
      if (key === "attachment/index" || (value && damaged.equals(value))) {
        batch.set(key, new Uint8Array(100));
      }
    }
    return write(batch, ...rest);
  };
  const first = await openRep({}, storage);
  const attachment = await commitTransaction(first, (tx) => {
    tx.attach(bolt, "photo", damaged);
    return tx.attach(acme, "photo", PHOTO);
  });
  await first.close();
  isDamaging = false;

  const rep = await openRep({}, storage);

  expect(await rep.uploadAttachments(OPTIONS)).toMatchObject({ storedCount: 1, pendingCount: 1 });
  expect(rep.getPendingAttachments()).toMatchObject([{ isDamaged: true }]);
  await expectContent(office, attachment);
});

test("an attachment that is lost together with the index is listed as damaged", async () => {
  const { acme, openRep } = await createTree();
  const storage = new MemoryStorage();
  const first = await openRep({}, storage);
  await commitTransaction(first, (tx) => tx.attach(acme, "photo", randomBytes(100)));
  await first.close();
  for (const key of [...storage.records.keys()].filter((each) => each.startsWith("attachment/"))) {
    storage.records.delete(key);
  }

  const rep = await openRep({}, storage);

  expect(await rep.uploadAttachments(OPTIONS)).toMatchObject({ pendingCount: 1 });
  expect(rep.getPendingAttachments()).toMatchObject([{ isDamaged: true }]);
});

test("an attachment whose transaction is lost is pending until its content is attached again", async () => {
  const { office, acme, bolt, openRep } = await createTree();
  const storage = new MemoryStorage();
  const first = await openRep({}, storage);
  const { result: lost } = await first.transact((tx) => tx.attach(acme, "photo", PHOTO));
  // Only a successor names a transaction, so the placeholder of the first gets another ID.
  await first.transact((tx) => tx.add(acme, "total", 1));
  await first.close();
  for (const key of [...storage.records.keys()].filter((each) => each.startsWith("entry/"))) {
    storage.records.delete(key);
  }
  const rep = await openRep({}, storage);
  expect(await rep.uploadAttachments(OPTIONS)).toMatchObject({ pendingCount: 1 });

  const content = await rep.readAttachment(lost);
  const attachment = await commitTransaction(rep, (tx) => tx.attach(bolt, "photo", content));
  await rep.uploadAttachments(OPTIONS);

  expect(await rep.uploadAttachments(OPTIONS)).toMatchObject({ pendingCount: 0 });
  await expectContent(office, attachment);
});

// The open finds the changed bits that a repair can still correct.
test.fails("an open reads no content of attachments", async () => {
  const { acme, openRep } = await createTree();
  const directory = await createDirectory();
  const rep = await openRep({}, await DirectoryStorage.open(directory));
  await rep.transact((tx) => tx.attach(acme, "photo", PHOTO));
  await rep.close();
  const query = vi.spyOn(NodeSqlite.prototype, "query");
  onTestFinished(() => query.mockRestore());

  await (await DirectoryStorage.open(directory)).close();

  const values = query.mock.results.flatMap(({ value }) => (value as unknown[][]).flat());
  const sizes = values.map((value) => (value instanceof Uint8Array ? value.length : 0));
  expect(sizes.reduce((sum, size) => sum + size)).toBeLessThan(PHOTO.length);
});

test("content is pending again, and not released, once the archive can lack it", async () => {
  const { acme, openRep } = await createTree();
  const link = new FaultyLink();
  const rep = await openRep(link);
  await commitTransaction(rep, (tx) => tx.attach(acme, "photo", PHOTO));
  await rep.uploadAttachments(OPTIONS);
  const watermark = BigInt(`0x${rep.getWatermark()}`) + (86_400_000n << 22n);
  const end = { watermark, epoch: 1, backupHorizon: watermark, attachmentGap: watermark };
  link.nextFaults.push(replyWithFrames({ kind: { case: "end", value: end } }));

  await syncDevice(rep);

  expect(await rep.uploadAttachments(OPTIONS)).toMatchObject({ storedCount: 1, pendingCount: 0 });
});

test("an attachment that the server rejects stops no other", async () => {
  const { office, acme, openRep } = await createTree();
  const fetch = interceptUploads((byteCount, send) =>
    byteCount > 4000 && byteCount < 4500
      ? Promise.resolve(new Response("", { status: 413 }))
      : send(),
  );
  const rep = await openRep({ fetch });
  const attachment = await commitTransaction(rep, (tx) => {
    tx.attach(acme, "signature", randomBytes(4000));
    return tx.attach(acme, "photo", PHOTO);
  });

  await expect(rep.uploadAttachments(OPTIONS)).rejects.toMatchObject({ code: "LIMIT_EXCEEDED" });

  await expectContent(office, attachment);
});

test("automatic sync uploads an attachment although each download fails", async () => {
  const { office, acme, openRep } = await createTree();
  const storage = new MemoryStorage();
  const rep = await openRep({}, storage);
  const write = storage.write.bind(storage);
  storage.write = (batch, ...rest) =>
    [...batch.keys()].some((key) => key.startsWith("chunk/"))
      ? Promise.reject(new Error("no space left on device"))
      : write(batch, ...rest);
  const { result: attachment } = await rep.transact((tx) => tx.attach(acme, "photo", PHOTO));

  onTestFinished(rep.startAutoSync());

  await expect.poll(() => rep.getPendingAttachments()).toEqual([]);
  await expectContent(office, attachment);
});

test("an erasure removes the content from the store's files", async () => {
  const cluster = await startOwnCluster("--nodes", "1");
  const runJsonCommand = async (...options: string[]) =>
    JSON.parse(await runCommand(...options, "--json", "--cluster", cluster.directory)) as {
      id: string;
      pending: { copy: string }[];
    };
  const { office, acme, bolt, openRep } = await createTree(cluster);
  const directory = await createDirectory();
  const rep = await openRep({}, await DirectoryStorage.open(directory));
  const secrets = [createSecret(), createSecret(), createSecret()] as const;
  const dismissedSecrets = { photo: createSecret(), receipt: createSecret() };
  const attach = (field: string, secret: string) =>
    rep.transact((tx) => tx.attach(acme, field, Buffer.from(secret)));
  const { result: stored } = await attach("photo", secrets[0]);
  await attach("signature", secrets[1]);
  // Only the server knows whether an erasure covers the value of resolved work.
  const refused = await rep.transact((tx) => {
    tx.set(bolt, "phone", "2");
    Object.entries(dismissedSecrets).forEach(([field, text]) =>
      tx.attach(acme, field, Buffer.from(text)),
    );
  });
  await commitTransaction(office, (tx) => tx.set(bolt, "phone", "3"));
  expect(await syncDevice(rep)).toEqual(["committed", "committed", "refused"]);
  await rep.uploadAttachments(OPTIONS);
  await rep.dismiss(refused.id);
  await syncDevice(rep);
  await attach("photo", secrets[2]);
  const listHasCopy = () =>
    Promise.all(
      [...secrets, ...Object.values(dismissedSecrets)].map(
        async (text) => (await listFilesWithText(directory, text)).length > 0,
      ),
    );
  expect(await listHasCopy()).toEqual(Array(5).fill(true));

  const { id } = await runJsonCommand("erase", acme, "--fields", "photo", "--reason", "GDPR-1");
  await expect
    .poll(async () => (await runJsonCommand("erasures", "show", id)).pending[0]?.copy)
    .not.toMatch(/history|attachments/);
  await syncDevice(rep);

  expect(await listHasCopy()).toEqual([false, true, false, false, true]);
  expect(rep.getPendingAttachments()).toEqual([]);
  await expect(rep.readAttachment(stored)).rejects.toMatchObject({ code: "NOT_FOUND" });
});
