/** What a device is told when the office resolves its refused work. */
import { expect, inject, test } from "vitest";
import { issueToken } from "../../test-support/cluster.js";
import type { ResolvedRefusal } from "../src/index.js";
import { commitTransaction, createTree, syncDevice } from "./fixtures.js";

test.for([
  { action: "dismiss", hasOwnRetry: false },
  { action: "retry", hasOwnRetry: false },
  { action: "dismiss", hasOwnRetry: true },
  { action: "retry", hasOwnRetry: true },
] as const)(
  "reports the office's $action once, with the office as its author (own retry: $hasOwnRetry)",
  async ({ action, hasOwnRetry }) => {
    const { office, openRep, path, acme } = await createTree();
    const token = await issueToken(inject("cluster"), `ana${path}`, "--write", path);
    const rep = await openRep({ token });
    const resolutions: ResolvedRefusal[] = [];
    rep.addResolutionListener((resolution) => resolutions.push(resolution));
    const { id } = await rep.transact((tx) => tx.set(acme, "phone", "rep"));
    await commitTransaction(office, (tx) => tx.set(acme, "phone", "office"));
    expect(await syncDevice(rep)).toEqual(["refused"]);
    if (hasOwnRetry) {
      await rep.retry(id);
    }

    const refusals = await office.server.findRefusals({ id });
    await (action === "retry" ? office.retry(id, {}, refusals) : office.dismiss(id, refusals));
    expect(await syncDevice(office)).toEqual(["committed"]);
    expect(await syncDevice(rep)).toEqual(hasOwnRetry ? ["refused"] : []);
    await syncDevice(rep);

    expect(resolutions).toMatchObject([
      { transaction: { id }, resolvedBy: { author: "admin" }, dismissed: action === "dismiss" },
    ]);
    expect(rep.getRefusals()).toEqual([]);
  },
);
