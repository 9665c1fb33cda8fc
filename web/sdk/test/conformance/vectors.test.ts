/** Runs the vectors of conformance/ against both SDKs and the server; see docs/internals/testing.md. */
import { randomUUID } from "node:crypto";
import { readdirSync, readFileSync } from "node:fs";
import { isLosslessNumber, parse, stringify } from "lossless-json";
import { afterAll, beforeAll, describe, expect, inject, test } from "vitest";
import { openJavaDevice, type JsonDevice, type JsonObject } from "./json-device.js";
import { openTypeScriptDevice } from "./typescript-device.js";

type Role = "rep" | "office";
type Step = JsonObject & { device: Role; reply?: JsonObject };

const DIRECTORY = new URL("../../../../conformance/", import.meta.url);
const SETUP_FILE = "setup.json";
/** These have no steps, and tests of their own. */
const OTHER_FILES = ["hashes.json", "pattern-queries.json", "queries.json", "rules.json"];

function readFile(name: string): unknown {
  return parse(readFileSync(new URL(name, DIRECTORY), "utf8"));
}

/** Returns the part of `actual` that `pattern` mentions, and binds the pattern's new variables. */
function projectReply(actual: unknown, pattern: unknown, variables: Map<string, unknown>): unknown {
  if (typeof pattern === "string" && pattern.startsWith("@")) {
    variables.set(pattern, variables.get(pattern) ?? actual);
    return typeof actual === "string" && variables.get(pattern) === actual ? pattern : actual;
  }
  if (Array.isArray(pattern) && Array.isArray(actual)) {
    return actual.map((element, index) => projectReply(element, pattern[index], variables));
  }
  if (!isObject(pattern) || !isObject(actual)) {
    return actual;
  }
  const keys = Object.keys(pattern);
  return Object.fromEntries(
    keys.map((k) => [k, projectReply(actual[k] ?? null, pattern[k], variables)]),
  );
}

function isObject(value: unknown): value is JsonObject {
  return typeof value === "object" && value !== null && !isLosslessNumber(value);
}

describe.each([
  ["the TypeScript SDK", openTypeScriptDevice, openJavaDevice],
  ["the Java SDK", openJavaDevice, openTypeScriptDevice],
])("%s as the rep, and the other as the office", (_name, openRep, openOffice) => {
  let devices: Record<Role, JsonDevice>;

  beforeAll(async () => {
    devices = {
      rep: await openRep(inject("cluster")),
      office: await openOffice(inject("cluster")),
    };
  });
  afterAll(() => Promise.all([devices.rep.close(), devices.office.close()]));

  async function runSteps(steps: Step[], topName: string, variables: Map<string, unknown>) {
    for (const { device, reply = { error: null }, ...request } of steps) {
      const text = (stringify(request) ?? "")
        .replaceAll('"name":"~"', `"name":"${topName}"`)
        .replaceAll('"~', `"/${topName}`)
        .replace(/"(@\w+)"/g, (_match, name: string) => JSON.stringify(variables.get(name)));
      const actual = await devices[device].send(parse(text) as JsonObject);
      const description = `${device}: ${text}\n${stringify(actual) ?? ""}\n`;
      expect(projectReply(actual, reply, variables), description).toEqual(reply);
    }
  }

  /** Dismisses the refusals, and checks that both SDKs show the server's tree. */
  async function checkConvergence(path: string) {
    for (const device of [devices.rep, devices.office]) {
      await device.send({ command: "subscribe", paths: [path] });
      await device.send({ command: "sync" });
      for (const { transaction } of (await device.send({ command: "refusals" }))
        .refusals as JsonObject[]) {
        await device.send({ command: "dismiss", transaction });
      }
    }
    const expected = await devices.office.send({ command: "read", node: path, at: "latest" });
    for (const device of [devices.rep, devices.office]) {
      await device.send({ command: "sync" });
      expect(await device.send({ command: "read", node: path })).toEqual(expected);
    }
  }

  const fileNames = readdirSync(DIRECTORY).filter(
    (name) => ![SETUP_FILE, ...OTHER_FILES].includes(name),
  );
  describe.each(fileNames)("%s", (fileName) => {
    test.each(Object.entries(readFile(fileName) as Record<string, Step[]>))(
      "%s",
      async (_title, steps) => {
        const topName = randomUUID();
        try {
          await runSteps([...(readFile(SETUP_FILE) as Step[]), ...steps], topName, new Map());
        } finally {
          await checkConvergence(`/${topName}`);
        }
      },
    );
  });
});
