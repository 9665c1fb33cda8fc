/** Runs conformance/rules.json against both SDKs, offline, and against the server alone. */
import { parse, stringify } from "lossless-json";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { afterAll, beforeAll, describe, expect, inject, test } from "vitest";
import { issueToken } from "../../../test-support/cluster.js";
import { openJavaDevice, type JsonDevice, type JsonObject } from "./json-device.js";
import { openTypeScriptDevice } from "./typescript-device.js";

type Role = "rep" | "office";

interface Vectors {
  rules: JsonObject[];
  setup: JsonObject[];
  cases: Record<string, { role: Role; operations: JsonObject[]; violation: string | null }>;
}

const TOP_NAME = "rule-vectors";
const cluster = inject("cluster");
const vectors = parse(
  readFileSync(new URL("../../../../conformance/rules.json", import.meta.url), "utf8"),
) as Vectors;
const tokens = { rep: "", office: "" };
let origin: string;

async function post(path: string, token: string, body: JsonObject): Promise<JsonObject> {
  const response = await fetch(cluster.urls[0] + path, {
    method: "POST",
    headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
    body: stringify(body) ?? "",
  });
  const text = await response.text();
  expect(response.status, text).toBe(200);
  return parse(text) as JsonObject;
}

function transact(token: string, operations: JsonObject[]): Promise<JsonObject> {
  return post("/v1/transact", token, { idempotencyKey: randomUUID(), operations });
}

function expandPaths(operations: JsonObject[], path: string): JsonObject[] {
  return parse((stringify(operations) ?? "").replaceAll('"~', `"${path}`)) as JsonObject[];
}

/** Returns the path of a new copy of the vectors' tree. */
async function createTree(): Promise<string> {
  const name = randomUUID();
  const path = `/${TOP_NAME}/${name}`;
  const verdict = await transact(cluster.token, [
    { op: "ensure", parent: "/", name: TOP_NAME },
    { op: "insert", parent: `/${TOP_NAME}`, name, placement: "spread" },
    ...expandPaths(vectors.setup, path),
  ]);
  expect(verdict).toMatchObject({ status: "committed" });
  return path;
}

function expectViolation(error: unknown, violation: string): void {
  const { code, message = "" } = (error ?? {}) as { code?: string; message?: string };
  expect(code, message).toBe("RULE_VIOLATED");
  const normalized = message
    .replace(/^operation \d+: /, "")
    .replace(/\b[0-9a-f]{40}\b/, "ID")
    .replace(/\(rule "[\w ]+" /, "(rule ");
  expect(normalized).toBe(`${violation} (rule ${origin})`);
}

beforeAll(async () => {
  for (const role of ["rep", "office"] as const) {
    tokens[role] = await issueToken(
      cluster,
      `rules-${role}`,
      "--write",
      `/${TOP_NAME}`,
      "--role",
      role,
    );
  }
  await setRules(vectors.rules);
});

async function setRules(rules: JsonObject[]): Promise<void> {
  const reply = await post("/v1/rules/set", cluster.token, { rules });
  const { author, transaction } = reply.commit as Record<"author" | "transaction", string>;
  origin = `of version ${stringify(reply.version) ?? ""}, which ${author} committed in transaction ${transaction}`;
}

const cases = Object.entries(vectors.cases);

describe("the server", () => {
  test.each(cases)("%s", async (_title, { role, operations, violation }) => {
    const verdict = await transact(tokens[role], expandPaths(operations, await createTree()));
    expect(verdict).toMatchObject({ status: violation === null ? "committed" : "invalid" });
    if (violation !== null) {
      expectViolation(verdict.error, violation);
    }
  });
});

describe.each([
  ["the TypeScript SDK", openTypeScriptDevice],
  ["the Java SDK", openJavaDevice],
])("%s", (_name, openDevice) => {
  let devices: Record<Role, JsonDevice>;

  beforeAll(async () => {
    devices = {
      rep: await openDevice({ ...cluster, token: tokens.rep }),
      office: await openDevice({ ...cluster, token: tokens.office }),
    };
  });

  afterAll(() => Promise.all([devices.rep.close(), devices.office.close()]));

  async function subscribeToNewTree(device: JsonDevice): Promise<string> {
    const path = await createTree();
    await device.send({ command: "subscribe", paths: [path] });
    await device.send({ command: "sync" });
    return path;
  }

  test.each(cases)("%s", async (_title, { role, operations, violation }) => {
    const device = devices[role];
    const path = await subscribeToNewTree(device);
    const reply = await device.send({
      command: "transact",
      operations: expandPaths(operations, path),
    });
    if (violation === null) {
      expect(reply.error).toBeUndefined();
      expect(await device.send({ command: "sync" })).toMatchObject({
        verdicts: [{ status: "committed" }],
      });
    } else {
      expectViolation(reply.error, violation);
    }
  });

  /** Renames `visits` to `calls` while `operations` are queued, and returns the retry's verdict. */
  async function retryAfterRenaming(
    carriedName: string,
    operations: JsonObject[],
    setup: JsonObject[] = [],
  ) {
    const device = devices.office;
    const path = await subscribeToNewTree(device);
    if (setup.length > 0) {
      await setRules(vectors.rules);
      await device.send({ command: "sync" });
      await device.send({ command: "transact", operations: expandPaths(setup, path) });
      await device.send({ command: "sync" });
    }
    const { transaction } = await device.send({
      command: "transact",
      operations: expandPaths(operations, path),
    });
    await device.send({ command: "subscribe", paths: [`${path}/${carriedName}`] });
    await setRules([
      ...vectors.rules,
      { path: `${path}/accounts/*`, fields: { visits: { renamedTo: "calls" } } },
    ]);
    expect(await device.send({ command: "sync" })).toMatchObject({
      verdicts: [{ status: "invalid" }],
    });
    await device.send({ command: "retry", transaction });
    return ((await device.send({ command: "sync" })).verdicts as JsonObject[])[0];
  }

  test("a retry renames an addition and a removal on nodes that are not carried", async () => {
    const verdict = await retryAfterRenaming("products", [
      { op: "add", node: "~/accounts/acme", field: "visits", delta: 2 },
      { op: "set", node: "~/accounts/bolt", field: "visits", value: null },
    ]);
    expect(verdict).toMatchObject({ status: "committed" });
  });

  test.for(["accounts", "products"])(
    "a removal that is retried before its migration keeps waiting, with %s carried",
    async (carriedName) => {
      const verdict = await retryAfterRenaming(
        carriedName,
        [{ op: "set", node: "~/accounts/bolt", field: "visits", value: null }],
        [{ op: "set", node: "~/accounts/bolt", field: "visits", value: 1 }],
      );
      expect(verdict).toMatchObject({ error: { code: "RULE_VIOLATED" } });
    },
  );

  test.for([
    ["max", "accounts"],
    ["min", "products"],
  ] as const)(
    "a %s that is retried before its migration keeps waiting, with %s carried",
    async ([op, carriedName]) => {
      const verdict = await retryAfterRenaming(
        carriedName,
        [{ op, node: "~/accounts/bolt", field: "visits", value: 2 }],
        [{ op: "set", node: "~/accounts/bolt", field: "visits", value: 1 }],
      );
      expect(verdict).toMatchObject({ error: { code: "RULE_VIOLATED" } });
    },
  );

  test("a retry does not rename a field to another of its insert", async () => {
    const verdict = await retryAfterRenaming("accounts", [
      { op: "insert", parent: "~/accounts", name: "cole", fields: { visits: 1, calls: 2 } },
    ]);
    expect(verdict).toMatchObject({ error: { code: "RULE_VIOLATED" } });
  });

  test("an ensure of a node that the device does not carry is left to the server", async () => {
    const path = await createTree();
    await devices.rep.send({
      command: "subscribe",
      paths: [{ path, exclude: [`${path}/accounts/acme`] }],
    });
    await devices.rep.send({ command: "sync" });

    for (const name of ["orders", "drafts"]) {
      const operations = [{ op: "ensure", parent: `${path}/accounts/acme`, name }];
      expect((await devices.rep.send({ command: "transact", operations })).error).toBeUndefined();
    }

    expect(await devices.rep.send({ command: "sync" })).toMatchObject({
      verdicts: [{ status: "committed" }, { error: { code: "RULE_VIOLATED" } }],
    });
  });

  test("an addition to a value that predates its rule is judged by its result", async () => {
    const path = await createTree();
    const target = { node: `${path}/accounts/acme`, field: "points" };
    await transact(cluster.token, [{ op: "set", ...target, value: 2.5 }]);
    await setRules([
      ...vectors.rules,
      { name: "points", path: target.node, fields: { points: { type: "integer" } } },
    ]);
    await devices.office.send({ command: "subscribe", paths: [path] });
    await devices.office.send({ command: "sync" });

    const reply = await devices.office.send({
      command: "transact",
      operations: expandPaths([{ op: "add", ...target, delta: 1 }], path),
    });

    expectViolation(reply.error, 'field "points" of node ID must be an integer');
  });

  test("a retry writes a renamed field under its current name", async () => {
    const device = devices.office;
    const path = await subscribeToNewTree(device);

    const { transaction } = await device.send({
      command: "transact",
      operations: expandPaths(
        [
          { op: "add", node: "~/accounts/acme", field: "visits", delta: 2 },
          { op: "insert", parent: "~/accounts", name: "cole", fields: { visits: 1 } },
        ],
        path,
      ),
    });
    await setRules([
      ...vectors.rules,
      { path: `${path}/accounts/*`, fields: { visits: { renamedTo: "calls" } } },
    ]);
    expect(await device.send({ command: "sync" })).toMatchObject({
      verdicts: [{ error: { code: "RULE_VIOLATED" } }],
    });

    await device.send({ command: "retry", transaction });
    expect(await device.send({ command: "sync" })).toMatchObject({
      verdicts: [{ status: "committed" }],
    });
    const accounts = stringify(await device.send({ command: "read", node: `${path}/accounts` }));
    expect(accounts?.match(/"(calls|visits)":\d/g)).toEqual(['"calls":2', '"calls":1']);
  });
});
