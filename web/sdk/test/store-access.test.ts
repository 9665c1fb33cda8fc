/** Whose work a store holds, and what it keeps after a revocation or a reset. */
import { stat } from "node:fs/promises";
import { join } from "node:path";
import { expect, inject, test } from "vitest";
import { issueToken, runCommand } from "../../test-support/cluster.js";
import { DirectoryStorage } from "../src/node.js";
import { FaultyLink } from "./faulty-link.js";
import {
  commitTransaction,
  createTree,
  insertRandomNodes,
  openDevice,
  readField,
  syncDevice,
} from "./fixtures.js";
import { createDirectory, createSecret, listFilesWithText } from "./store-files.js";

const cluster = inject("cluster");

/** Returns a tablet on which ana has synced the account acme, which has a secret. */
async function createSetup() {
  const tree = await createTree();
  const secret = createSecret();
  await commitTransaction(tree.office, (tx) => tx.set(tree.acme, "terms", secret));
  const directory = await createDirectory();
  const anasToken = await issueToken(cluster, `ana${tree.path}`, "--write", `${tree.path}/acme`);
  const session: { token: string | Promise<string> } = { token: anasToken };
  const link = new FaultyLink();
  const options = { token: () => session.token, fetch: link.fetch };
  return {
    ...tree,
    anasToken,
    session,
    link,
    tablet: await tree.openRep(options, await DirectoryStorage.open(directory)),
    reopenTablet: async () => openDevice(options, await DirectoryStorage.open(directory)),
    listSecretFiles: () => listFilesWithText(directory, secret),
    findRecords: async (name: string) => {
      const records = [];
      for await (const record of tree.office.server.findTransactions({
        author: name + tree.path,
      })) {
        records.push(record);
      }
      return records;
    },
  };
}

test("a sync that waited with a former subject's token does not select that subject", async () => {
  const { tablet, session, link, path } = await createSetup();
  const bensToken = await issueToken(cluster, `ben${path}`, "--write", `${path}/bolt`);
  link.nextFaults.push(async (send) => {
    session.token = bensToken;
    await tablet.subscribe([path]);
    return send();
  });

  await Promise.all([tablet.sync({ uploadOnly: true }), tablet.sync()]);

  expect(tablet.getSubject()).toBe(`ben${path}`);
});

test("automatic sync follows a subtree that a new token grants", async () => {
  const { tablet, session, path, office, acme, bolt } = await createSetup();
  tablet.startAutoSync();
  await commitTransaction(office, (tx) => tx.set(acme, "phone", "2"));
  await expect.poll(() => readField(tablet, acme, "phone")).toBe("2");
  session.token = await issueToken(cluster, `ana${path}`, "--write", path);
  await syncDevice(tablet);

  for (const phone of ["2", "3"]) {
    await commitTransaction(office, (tx) => tx.set(bolt, "phone", phone));
    await expect.poll(() => readField(tablet, bolt, "phone")).toBe(phone);
  }
});

test.each(["", "/bolt"])(
  "queued work commits only as the subject that made it (the other's grant: %j)",
  async (suffix) => {
    const setup = await createSetup();
    const { session, acme, bolt, path, findRecords } = setup;
    const bensToken = await issueToken(cluster, `ben${path}`, "--write", path + suffix);
    const anasOrder = await setup.tablet.transact((tx) => tx.insert(acme, "ana"));

    session.token = bensToken;
    const bensOrder = await setup.tablet.transact((tx) => tx.insert(bolt, "ben"));
    expect(await syncDevice(setup.tablet)).toEqual(["committed"]);
    expect(await findRecords("ana")).toEqual([]);
    expect(setup.tablet.read((reader) => reader.findNode(anasOrder.result))).toBeUndefined();

    // An identity provider that does not answer.
    session.token = new Promise(() => undefined);
    await setup.tablet.close();
    const tablet = await setup.reopenTablet();
    const offlineOrder = await tablet.transact((tx) => tx.insert(bensOrder.result, "line"));

    for (const token of [setup.anasToken, bensToken]) {
      session.token = token;
      expect(await syncDevice(tablet)).toEqual(["committed"]);
    }
    const findIds = async (name: string) =>
      (await findRecords(name)).map(({ transaction }) => transaction.id);
    expect(await findIds("ana")).toEqual([anasOrder.id]);
    expect(await findIds("ben")).toEqual([bensOrder.id, offlineOrder.id]);
  },
);

test("a download does not reach the subject who signed in while it ran", async () => {
  const { tablet, session, link, acme, bolt, path } = await createSetup();
  const bensToken = await issueToken(cluster, `ben${path}`, "--write", `${path}/bolt`);
  await tablet.resetCache();
  const displayedPhones = new Set();
  link.nextFaults.push(async (send) => {
    session.token = bensToken;
    await tablet.transact((tx) => tx.insert(bolt, "ben"));
    tablet.addChangeListener(() => displayedPhones.add(readField(tablet, acme, "phone")));
    return send();
  });

  expect(await syncDevice(tablet)).toEqual(["committed"]);

  expect(displayedPhones).toEqual(new Set([undefined]));
});

test("a revoked device uploads its whole outbox, and then erases its replica", async () => {
  const { tablet, acme, path, findRecords, listSecretFiles } = await createSetup();
  // Together they exceed the size of one upload.
  for (let index = 0; index < 3; index++) {
    await tablet.transact((tx) => insertRandomNodes(tx, acme, 8, 300_000));
  }
  expect(await listSecretFiles()).not.toEqual([]);
  await runCommand("devices", "revoke", `ana${path}`, "--cluster", cluster.directory);

  await expect(tablet.sync()).rejects.toMatchObject({ code: "DEVICE_REVOKED" });

  expect(await findRecords("ana")).toMatchObject(
    Array(3).fill({ verdict: { error: { code: "DEVICE_REVOKED" } } }),
  );
  expect(readField(tablet, acme, "phone")).toBeUndefined();
  expect(await listSecretFiles()).toEqual([]);
  expect(tablet.getRefusals()).toHaveLength(3);
});

test("automatic sync erases the replica when the subject is revoked", async () => {
  const { tablet, acme, path } = await createSetup();
  const states: string[] = [];
  tablet.startAutoSync(({ state }) => states.push(state));
  await expect.poll(() => states).toEqual(["online"]);

  await runCommand("devices", "revoke", `ana${path}`, "--cluster", cluster.directory);

  await expect.poll(() => states).toEqual(["online", "failed"]);
  expect(readField(tablet, acme, "phone")).toBeUndefined();
});

test("resetCache erases the replica, and keeps the outbox", async () => {
  const { tablet, acme, reopenTablet, listSecretFiles } = await createSetup();
  await tablet.transact((tx) => tx.add(acme, "total", 1));
  expect(await listSecretFiles()).not.toEqual([]);

  await tablet.resetCache();

  expect(await listSecretFiles()).toEqual([]);
  await tablet.close();
  expect(await syncDevice(await reopenTablet())).toEqual(["committed"]);
});

test("only its owner can enter the directory of a new store", async () => {
  const directory = join(await createDirectory(), "stores", "tablet");

  await (await DirectoryStorage.open(directory)).close();

  expect((await stat(directory)).mode & 0o777).toBe(0o700);
});
