import { randomUUID } from "node:crypto";
import { expect, inject, onTestFinished, test } from "vitest";
import { issueToken, runCommand } from "../../test-support/cluster.js";
import { ServerClient } from "../src/index.js";
import { commitTransaction, createTree } from "./fixtures.js";

test("finds nodes by value, and shows a role the exposed fields of others", async () => {
  const cluster = inject("cluster");
  const { office, path, acme, bolt } = await createTree();
  const index = randomUUID();
  const runIndexCommand = (...options: string[]) =>
    runCommand("index", ...options, "--cluster", cluster.directory);
  await commitTransaction(office, (tx) => tx.set(bolt, "rank", 2));
  await runIndexCommand(
    ...["create", index, "--path", `${path}/*`, "--on", "rank"],
    ...["--role", "rep", "--expose", "phone"],
  );
  onTestFinished(async () => {
    await runIndexCommand("drop", index);
  });
  await commitTransaction(office, (tx) => tx.set(acme, "rank", 10));
  const token = await issueToken(cluster, index, "--read", `${path}/acme`, "--role", "rep");
  const rep = new ServerClient({ urls: cluster.urls, token });

  const ranked = await office.server.queryIndex(index, { min: 1, pageSize: 1 });
  const [exposed, own] = await rep.queryIndex(index, { equals: [10, 2] });

  expect(ranked.map((match) => match.path)).toEqual([`${path}/bolt`, `${path}/acme`]);
  expect(own?.node.getDecimal("total")?.toString()).toBe("0");
  expect(exposed?.isExposed).toBe(true);
  expect([...(exposed?.node.fields ?? [])]).toEqual([["phone", "1"]]);
  expect(await rep.queryIndex(index, { max: 5 })).toEqual([]);
  await expect(rep.queryIndex(index, {})).rejects.toMatchObject({ code: "MALFORMED" });
});
