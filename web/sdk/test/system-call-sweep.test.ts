/**
 * Fails each system call on a store's files in turn, once, also within SQLite. Afterwards every saved
 * order and attachment must reach the server.
 */
import { execFile } from "node:child_process";
import { mkdtemp, realpath, rm, symlink, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { build } from "esbuild";
import { afterAll, beforeAll, expect, test } from "vitest";
import { PHASES, type sweepPhase } from "./sweep-workload.js";

const runProgram = promisify(execFile);
const resolvePath = (path: string) => fileURLToPath(new URL(path, import.meta.url));
const directory = await realpath(await mkdtemp(join(tmpdir(), "system-call-sweep-")));
const [library, program] = [join(directory, "fault-injector.so"), join(directory, "sweep.mjs")];

beforeAll(async () => {
  const source = resolvePath("../../../client/src/test/resources/fault-injector.c");
  await runProgram("cc", ["-shared", "-fPIC", "-o", library, source]);
  await symlink(resolvePath("../../node_modules"), join(directory, "node_modules"));
  await build({
    entryPoints: [resolvePath("system-call-sweep.ts")],
    outfile: program,
    bundle: true,
    platform: "node",
    format: "esm",
    packages: "external",
  });
});
afterAll(() => rm(directory, { recursive: true }));

test
  .runIf(process.platform === "linux")
  .concurrent.for(
    ["directory", "expo"].flatMap((platform) => PHASES.map((phase) => ({ platform, phase }))),
  )(
  "a store of $platform loses nothing if a call of one $phase fails",
  { timeout: 900_000 },
  async ({ platform, phase }) => {
    const stores = join(directory, `${platform}-${phase}`);
    const controlFile = join(directory, `control-${platform}-${phase}`);
    await writeFile(controlFile, new Uint8Array(256));
    const env = {
      LD_PRELOAD: library,
      FAULT_CONTROL_FILE: controlFile,
      FAULT_DIRECTORY: stores,
      // The calls of io_uring bypass the C library.
      UV_USE_IO_URING: "0",
    };

    const { stdout } = await runProgram(process.execPath, [program, platform, phase], { env });

    for (const result of JSON.parse(stdout) as Awaited<ReturnType<typeof sweepPhase>>[]) {
      expect(result).toMatchObject({ failures: [] });
      expect(result.callCount).toBeGreaterThan(0);
    }
  },
);
