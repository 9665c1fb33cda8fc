/**
 * Times the open of a manager's store, and measures its memory, each time in a new process.
 * Usage: manager.ts node|chromium [TERRITORY_COUNT]. The memory of Node.js is its resident set.
 * That of Chromium is what all its processes have above a blank page, and needs Linux.
 */
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { rm } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import { launchChromium, openPageWithModule } from "../../test-support/chromium.js";
import { createTemporaryDirectory } from "../../test-support/cluster.js";
import type * as measure from "./measure-manager.js";

declare const benchmark: typeof measure;

const RUN_COUNT = 3;
const [platform = "node", territoryText = "50"] = process.argv.slice(2);
const territoryCount = Number(territoryText);
const directory = await createTemporaryDirectory();

/** A bundle leaves the memory of the TypeScript compiler out of the process. */
async function runInNode(action: "load" | "measure"): Promise<object> {
  const contents = `
    import { DirectoryStorage } from "../src/node.js";
    import { loadStore, measureWork, openStore } from "./measure-manager.js";
    const open = () => DirectoryStorage.open(${JSON.stringify(directory)});
    const getPeakMegabytes = () => process.resourceUsage().maxRSS / 1000;
    let results;
    if (${action === "load"}) {
      results = await loadStore(await open(), ${territoryCount});
    } else {
      const { device, millis } = await openStore(open);
      results = { open: millis, "MB, open": getPeakMegabytes() };
      Object.assign(results, await measureWork(device, ${territoryCount}));
    }
    console.log(JSON.stringify({ ...results, "MB, peak": getPeakMegabytes() }));`;
  const cwd = fileURLToPath(new URL(".", import.meta.url));
  const { outputFiles } = await build({
    stdin: { contents, resolveDir: cwd },
    bundle: true,
    write: false,
    format: "esm",
    platform: "node",
    packages: "external",
  });
  const options = { cwd, input: outputFiles[0]?.text, encoding: "utf8" } as const;
  return JSON.parse(execFileSync(process.execPath, ["--input-type=module"], options)) as object;
}

const wasm = readFileSync(new URL(import.meta.resolve("@sqlite.org/sqlite-wasm/sqlite3.wasm")));
const server = createServer(({ url }, response) =>
  url?.endsWith(".wasm")
    ? response.setHeader("Content-Type", "application/wasm").end(wasm)
    : response.end("<html>"),
).listen(Number(process.env.PORT ?? 0), "127.0.0.1");
await once(server, "listening");

async function runInChromium(action: "load" | "measure"): Promise<object> {
  const context = await launchChromium(directory);
  try {
    const origin = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    const module = new URL("measure-manager.ts", import.meta.url);
    const page = await openPageWithModule(context, origin, module, "benchmark");
    const devTools = await context.browser()?.newBrowserCDPSession();
    const measureMegabytes = async () => {
      const { processInfo = [] } = (await devTools?.send("SystemInfo.getProcessInfo")) ?? {};
      const statuses = processInfo.map(({ id }) => readFileSync(`/proc/${id}/status`, "utf8"));
      return (
        statuses.reduce((sum, text) => sum + Number(/RssAnon:\s*(\d+)/.exec(text)?.[1]), 0) / 1000
      );
    };
    const idleMegabytes = await measureMegabytes();
    const measureGrowth = async () => (await measureMegabytes()) - idleMegabytes;
    if (action === "load") {
      const results = await page.evaluate(
        async (count) => benchmark.loadStore(await benchmark.openStorage("manager"), count),
        territoryCount,
      );
      return { ...results, "MB after it": await measureGrowth() };
    }
    const opened = await page.evaluateHandle(() =>
      benchmark.openStore(() => benchmark.openStorage("manager")),
    );
    const open = {
      open: await opened.evaluate(({ millis }) => millis),
      "MB, open": await measureGrowth(),
    };
    const results = await opened.evaluate(
      ({ device }, count) => benchmark.measureWork(device, count),
      territoryCount,
    );
    const usedMegabytes = await measureGrowth();
    await page.requestGC();
    await page.waitForTimeout(2000);
    return {
      ...open,
      ...results,
      "MB, after work": usedMegabytes,
      "MB, after a GC": await measureGrowth(),
    };
  } finally {
    await context.close();
  }
}

try {
  const run = platform === "node" ? runInNode : runInChromium;
  const round = (results: object) =>
    Object.fromEntries(
      Object.entries(results).map(([name, value]) => [name, Number(Number(value).toPrecision(3))]),
    );
  console.log("Times are in milliseconds.");
  console.table([round(await run("load"))]);
  console.log(
    "On disk:",
    execFileSync("du", ["-sh", directory], { encoding: "utf8" }).split("\t")[0],
  );
  const rows = [];
  for (let index = 0; index < RUN_COUNT; index++) {
    rows.push(round(await run("measure")));
  }
  console.table(rows);
} finally {
  server.close();
  await rm(directory, { recursive: true });
}
