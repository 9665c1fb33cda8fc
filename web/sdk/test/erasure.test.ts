import { expect, test } from "vitest";
import { runCommand } from "../../test-support/cluster.js";
import { DirectoryStorage } from "../src/node.js";
import {
  commitTransaction,
  createTree,
  readField,
  startOwnCluster,
  syncDevice,
} from "./fixtures.js";
import { createDirectory, createSecret, listFilesWithText } from "./store-files.js";

test("an erasure leaves no copy in the store's files, and a late order commits", async () => {
  const cluster = await startOwnCluster("--nodes", "1", "--archive", "none");
  const runJsonCommand = async (...options: string[]) =>
    JSON.parse(await runCommand(...options, "--json", "--cluster", cluster.directory)) as {
      id: string;
      pending: { copy: string }[];
    };
  const { path, office, acme, bolt, openRep } = await createTree(cluster);
  const directory = await createDirectory();
  const secrets = [createSecret(), createSecret(), createSecret(), createSecret()] as const;
  const [committed, refused, found, late] = secrets;
  const rep = await openRep({}, await DirectoryStorage.open(directory));
  await commitTransaction(rep, (tx) => tx.set(acme, "phone", committed));
  await rep.transact((tx) => tx.set(acme, "phone", refused));
  await syncDevice(office);
  await commitTransaction(office, (tx) => tx.set(acme, "phone", found));
  expect(await syncDevice(rep)).toEqual(["refused"]);
  const before = rep.getWatermark();
  await rep.transact((tx) => {
    tx.add(acme, "total", 5);
    tx.set(acme, "phone", late);
  });
  let phones: unknown[] = [];
  rep.watch(
    (reader) => reader.queryTotals(`${path}/*`, { groupBy: ["phone"] }),
    (groups) => (phones = groups.flatMap(({ key }) => key)),
  );
  expect(phones).toContain(late);
  const listCopies = () => Promise.all(secrets.map((text) => listFilesWithText(directory, text)));
  expect((await listCopies()).map((files) => files.length > 0)).toEqual([true, true, true, true]);

  const { id } = await runJsonCommand("erase", acme, "--fields", "phone", "--reason", "GDPR-1");
  await expect
    .poll(async () => (await runJsonCommand("erasures", "show", id)).pending[0]?.copy, {
      timeout: 60_000,
    })
    .not.toBe("history");
  expect(await syncDevice(rep)).toEqual(["committed"]);
  await syncDevice(office);

  expect((await runJsonCommand("erasures", "show", id, "--wait")).pending).toEqual([]);
  expect((await listCopies()).flat()).toEqual([]);
  const [earlier] = await office.server.readSubtree(acme, { at: before });
  expect(earlier?.erasedFields).toEqual(["phone"]);
  expect(phones).toEqual([null, "1"]);
  await rep.close();
  const reopened = await openRep({}, await DirectoryStorage.open(directory));
  expect(readField(reopened, acme, "phone")).toBeUndefined();
  expect(readField(reopened, acme, "total")).toBe("5");
  expect(readField(reopened, bolt, "phone")).toBe("1");
  expect(
    reopened.getRefusals().map(({ transaction }) => reopened.previewRetry(transaction.id)),
  ).toMatchObject([
    [{ failure: "VALUE_ERASED", operation: { isErased: true }, consentToken: undefined }],
  ]);
});
