/** A save on a disk whose writes or syncs fail. `strace` injects the failures into a real process. */
import { execFile } from "node:child_process";
import { cp } from "node:fs/promises";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { build } from "esbuild";
import { expect, test } from "vitest";
import { ROOT_ID } from "../src/index.js";
import { DirectoryStorage } from "../src/node.js";
import { openDevice } from "./fixtures.js";
import { createDirectory } from "./store-files.js";

const SOURCE_DIRECTORY = fileURLToPath(new URL("../src", import.meta.url));
const PROGRAM = `
  import { Device, ROOT_ID } from "./index.js";
  import { DirectoryStorage } from "./node.js";
  const storage = await DirectoryStorage.open(process.argv[2]);
  const device = await Device.open(storage, { urls: ["http://localhost"], token: "" });
  const outcome = await device.transact((tx) => tx.insert(ROOT_ID, "order")).then(
    ({ id }) => ({ savedIds: [id] }),
    ({ code, transactionIds }) => ({ code, possibleIds: transactionIds }),
  );
  for (let attempt = 0; attempt < Number(process.argv[3]) && !outcome.laterId; attempt++) {
    const later = await device.transact((tx) => tx.insert(ROOT_ID, "later")).catch(() => undefined);
    outcome.laterId = later?.id;
    outcome.listedIds = device.getPendingTransactions().slice(1).map(({ id }) => id);
  }
  console.log(JSON.stringify(outcome));
  // Nothing may depend on a clean close.
  process.exit();`;

interface Outcome {
  readonly savedIds?: string[];
  readonly code?: string;
  readonly possibleIds?: string[];
  readonly laterId?: string;
  /** What the process has listed as pending, after the later save. */
  readonly listedIds?: string[];
}

async function prepareProgram() {
  const { outputFiles } = await build({
    stdin: { contents: PROGRAM, resolveDir: SOURCE_DIRECTORY },
    bundle: true,
    write: false,
    format: "esm",
    platform: "node",
    packages: "external",
  });
  const template = await createDirectory();
  const author = await openDevice({ token: "" }, await DirectoryStorage.open(template));
  await author.transact((tx) => tx.insert(ROOT_ID, "earlier"));
  await author.close();
  return { program: outputFiles[0]?.text ?? "", template };
}

/**
 * Saves in a process with the fault `injection`, and then opens its store.
 *
 * @param laterAttemptCount how often that process then tries to save one more transaction
 */
async function saveWithFault(
  { program, template }: Awaited<ReturnType<typeof prepareProgram>>,
  injection: string,
  laterAttemptCount = 0,
) {
  const directory = await createDirectory();
  await cp(template, directory, { recursive: true });
  const files = ["device.sqlite", "device.sqlite-journal"].flatMap((name) => [
    "-P",
    join(directory, name),
  ]);
  const command = [process.execPath, "--input-type=module", "-", directory, `${laterAttemptCount}`];
  const running = promisify(execFile)(
    "strace",
    ["-o", "/dev/null", ...files, `--inject=${injection}`, ...command],
    {
      cwd: SOURCE_DIRECTORY,
    },
  );
  running.child.stdin?.end(program);
  const outcome = await running.then(
    ({ stdout }) => JSON.parse(stdout) as Outcome,
    (error: unknown) => {
      expect(error).toMatchObject({ signal: "SIGKILL" });
      return undefined;
    },
  );
  const device = await openDevice({ token: "" }, await DirectoryStorage.open(directory));
  const [earlier, ...pending] = device.getPendingTransactions();
  await device.close();
  expect(earlier?.operations).toMatchObject([{ name: "earlier" }]);
  pending.forEach(({ id, operations }) =>
    expect(operations).toMatchObject([{ name: id === outcome?.laterId ? "later" : "order" }]),
  );
  return { outcome, pendingIds: pending.map(({ id }) => id) };
}

test.for([
  { fault: "fsync,fdatasync:error=EIO", suffix: "", expectedKinds: ["rejected", "saved"] },
  {
    fault: "fsync,fdatasync:error=EIO",
    suffix: "+",
    expectedKinds: ["rejected", "saved", "unknown"],
  },
  { fault: "pwrite64:error=EIO", suffix: "", expectedKinds: ["rejected", "saved"] },
  { fault: "pwrite64:signal=KILL", suffix: "", expectedKinds: ["killed", "saved"] },
])("a save has the outcome that it reports, after $fault at call N$suffix", async (parameters) => {
  const prepared = await prepareProgram();
  const kinds = new Set<string>();
  const step = parameters.fault.startsWith("pwrite") ? 2 : 1;

  for (let callNumber = 1; !kinds.has("saved"); callNumber += step) {
    const injection = `${parameters.fault}:when=${callNumber}${parameters.suffix}`;
    const { outcome, pendingIds } = await saveWithFault(prepared, injection);

    if (!outcome) {
      kinds.add("killed");
    } else if (outcome.possibleIds) {
      kinds.add("unknown");
      expect(outcome.possibleIds).toEqual(expect.arrayContaining(pendingIds));
    } else {
      kinds.add(outcome.savedIds ? "saved" : "rejected");
      expect(outcome.code).toBe(outcome.savedIds ? undefined : "STORE_FAILED");
      expect(pendingIds).toEqual(outcome.savedIds ?? []);
    }
  }

  expect([...kinds].sort()).toEqual(parameters.expectedKinds);
});

test.for([
  { fault: "fsync,fdatasync", failureCount: 1 },
  { fault: "fsync,fdatasync", failureCount: 2 },
  { fault: "pwrite64", failureCount: 2 },
])(
  "the same process saves again after $failureCount failures of $fault",
  async ({ fault, failureCount }) => {
    const prepared = await prepareProgram();
    let rejectedCount = 0;

    for (let callNumber = 1, isSaved = false; !isSaved;) {
      const calls = `${callNumber}..${callNumber + failureCount - 1}`;
      const injection = `${fault}:error=EIO:when=${calls}`;
      const { outcome, pendingIds } = await saveWithFault(prepared, injection, 3);

      const { savedIds = [], possibleIds = [], laterId, listedIds } = outcome ?? {};
      expect(pendingIds.filter((id) => !possibleIds.includes(id))).toEqual([...savedIds, laterId]);
      expect(listedIds).toEqual(pendingIds);
      isSaved = savedIds.length > 0;
      rejectedCount += Number(!isSaved);
      callNumber += fault === "pwrite64" ? 5 : 1;
    }

    expect(rejectedCount).toBeGreaterThan(1);
  },
);
