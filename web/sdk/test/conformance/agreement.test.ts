/** Gives both SDKs the same random work, in two subtrees, and compares all that they answer. */
import { randomUUID } from "node:crypto";
import { LosslessNumber } from "lossless-json";
import { expect, inject, onTestFinished, test } from "vitest";
import { openJavaDevice, type JsonDevice, type JsonObject } from "./json-device.js";
import { openTypeScriptDevice } from "./typescript-device.js";

interface Tree {
  id: string;
  name: string;
  fields: JsonObject;
  children: Tree[];
  carriesFields: boolean;
  carriesAllChildren: boolean;
}

const ROUND_COUNT = 12;
const NAMES = ["a", "b", "c"] as const;

/** Returns a seeded choice among elements (the Park–Miller generator). */
function createPicker(seed: number) {
  let state = seed;
  return <T>(elements: readonly T[]) => {
    state = (state * 48271) % 0x7fffffff;
    return elements[state % elements.length] as T;
  };
}

function createOperation(pick: ReturnType<typeof createPicker>, paths: string[]): JsonObject {
  const parent = pick(paths);
  const node = paths.length > 1 ? pick(paths.slice(1)) : `${parent}/missing`;
  const name = pick(NAMES);
  const value = new LosslessNumber(pick(["-2", "0.50", "1", "3"]));
  return pick([
    { op: "insert", parent, name, placement: "spread" },
    { op: "insert", parent, name, fields: { n: value } },
    { op: "insert", parent, name, fields: { to: { ref: node } } },
    { op: "ensure", parent, name },
    { op: "ensure", parent, name },
    { op: "set", node, field: "n", value: pick([value, null, "text"]) },
    { op: "repoint", node: parent, field: "to", target: node, pinned: pick([false, true]) },
    { op: "move", node, parent },
    { op: "rename", node, name },
    { op: "add", node, field: "n", delta: value, min: new LosslessNumber("0") },
    { op: pick(["max", "min"]), node, field: "n", value },
    { op: "expect", node, field: "n", max: value },
    { op: "expectChildren", node },
    { op: "delete", node },
    { op: "merge", node, into: parent, withChildren: pick([false, true]) },
  ]);
}

function listNodes(tree: Tree, path: string): (Tree & { path: string })[] {
  const descendants = tree.children.flatMap((child) => listNodes(child, `${path}/${child.name}`));
  return [{ ...tree, path }, ...descendants];
}

/** Runs the work of `seed`, and returns the replies without their IDs and timestamps. */
async function recordReplies(seed: number, rep: JsonDevice, office: JsonDevice) {
  const pick = createPicker(seed);
  const topName = randomUUID();
  const top = `/${topName}`;
  const replies: unknown[] = [];
  const readNodes = async (device: JsonDevice) => {
    const { node } = await device.send({ command: "read", node: top, details: true });
    return listNodes(node as Tree, top);
  };
  const runTransactions = async (device: JsonDevice, count: number) => {
    for (let index = 0; index < count; index++) {
      const nodes = await readNodes(device);
      const paths = nodes.map(({ path }) => path);
      replies.push(
        nodes.map(({ path, fields, carriesFields, carriesAllChildren }) => {
          const target = nodes.findIndex(
            ({ id }) => id === (fields.to as JsonObject | undefined)?.ref,
          );
          return [path.slice(top.length), fields.n, target, carriesFields, carriesAllChildren];
        }),
      );
      const operations = pick([[0], [0], [0, 1]]).map(() => createOperation(pick, paths));
      const { error } = await device.send({ command: "transact", operations });
      replies.push((error as JsonObject | undefined)?.code);
    }
  };
  const sync = async (device: JsonDevice, uploadOnly = false) => {
    const { verdicts } = await device.send({ command: "sync", uploadOnly });
    replies.push((verdicts as JsonObject[]).map((each) => [each.status, each.operationIndex]));
  };

  /** Retries each refusal with all the consent that it needs, or else dismisses it. */
  const resolveRefusals = async (device: JsonDevice) => {
    const listRefusals = async () =>
      (await device.send({ command: "refusals" })).refusals as JsonObject[];
    for (let refusal; (refusal = (await listRefusals())[0]);) {
      const { transaction } = refusal;
      const conflicts = (await device.send({ command: "previewRetry", transaction }))
        .conflicts as JsonObject[];
      const consent = conflicts.flatMap((conflict) => conflict.consent ?? []);
      const { error, dependents } = await device.send({ command: "retry", transaction, consent });
      replies.push(
        conflicts.map((each) => [each.operationIndex, each.guardFailure, each.consent === null]),
        (dependents as unknown[] | undefined)?.length,
      );
      if (error) {
        await device.send({ command: "dismiss", transaction });
      }
    }
  };

  await office.send({ command: "subscribe", paths: [top] });
  await office.send({
    command: "transact",
    operations: [{ op: "insert", parent: "/", name: topName }],
  });
  await sync(office);
  for (let round = 0; round < ROUND_COUNT; round++) {
    const depth = new LosslessNumber("1");
    const paths = pick([
      [top],
      [top],
      [{ path: top, exclude: [`${top}/a`] }],
      [{ path: top, depth }, `${top}/b/c`],
    ]);
    await rep.send({ command: "subscribe", paths });
    await sync(rep);
    await resolveRefusals(rep);
    await runTransactions(rep, 10);
    await sync(office);
    await runTransactions(office, 4);
    await sync(office);
    await sync(rep, true);
    await runTransactions(rep, 4);
  }
  await sync(rep);
  for (const { transaction } of (await rep.send({ command: "refusals" }))
    .refusals as JsonObject[]) {
    await rep.send({ command: "dismiss", transaction });
  }
  await sync(rep);
  return replies;
}

test("both SDKs accept the same operations, show the same trees and get the same verdicts", async () => {
  const cluster = inject("cluster");
  const [java, typeScript, office] = await Promise.all([
    openJavaDevice(cluster),
    openTypeScriptDevice(cluster),
    openTypeScriptDevice(cluster),
  ]);
  onTestFinished(async () => {
    await Promise.all([java, typeScript, office].map((device) => device.close()));
  });

  for (let seed = 1; seed <= Number(process.env.SEED_COUNT ?? 4); seed++) {
    const expected = await recordReplies(seed, java, office);
    expect(await recordReplies(seed, typeScript, office), `seed ${seed}`).toEqual(expected);
  }
});
