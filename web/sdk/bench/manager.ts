/**
 * Times the open of a manager's store, and measures its memory, each time in a new process.
 * Usage: manager.ts node|chromium [TERRITORY_COUNT]. The memory of Node.js is its resident set.
 * That of Chromium is what all its processes have above a blank page, and needs Linux.
 * With STORE_DIRECTORY, a first run only creates the store there. Chromium then needs a fixed PORT.
 */
import { execFileSync, spawn } from "node:child_process";
import { on, once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { rm } from "node:fs/promises";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { fileURLToPath } from "node:url";
import { build, type BuildOptions } from "esbuild";
import { findChromium } from "../../test-support/chromium.js";
import { createTemporaryDirectory } from "../../test-support/cluster.js";

const RUN_COUNT = 3;
const SOURCE_DIRECTORY = fileURLToPath(new URL(".", import.meta.url));
const CHROMIUM_OPTIONS = [
  "--headless",
  "--no-sandbox",
  "--no-first-run",
  "--disable-background-networking",
  "--disable-component-update",
  "--js-flags=--expose-gc",
];
const [platform = "node", territoryText = "50"] = process.argv.slice(2);
const territoryCount = Number(territoryText);
const keptDirectory = process.env.STORE_DIRECTORY;
const isNew = !keptDirectory || !existsSync(keptDirectory);
const directory = keptDirectory ?? (await createTemporaryDirectory());

async function bundleProgram(contents: string, options: BuildOptions): Promise<string> {
  const stdin = { contents, resolveDir: SOURCE_DIRECTORY };
  const { outputFiles } = await build({
    ...options,
    stdin,
    bundle: true,
    write: false,
    format: "esm",
  });
  return outputFiles[0]?.text ?? "";
}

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
      const { device, ...opening } = await openStore(open);
      results = { ...opening, "MB, open": getPeakMegabytes() };
      Object.assign(results, await measureWork(device, ${territoryCount}));
    }
    console.log(JSON.stringify({ ...results, "MB, peak": getPeakMegabytes() }));`;
  const input = await bundleProgram(contents, { platform: "node", packages: "external" });
  const options = { cwd: SOURCE_DIRECTORY, input, encoding: "utf8" } as const;
  return JSON.parse(execFileSync(process.execPath, ["--input-type=module"], options)) as object;
}

/** Returns the anonymous memory of the process group of `pid`. */
function measureMegabytes(pid: number): number {
  const pids = execFileSync("pgrep", ["-g", String(pid)], { encoding: "utf8" }).match(/\d+/g) ?? [];
  const kilobytes = pids.map((each) => {
    try {
      return Number(
        /RssAnon:\s*(\d+)/.exec(readFileSync(`/proc/${each}/status`, "utf8"))?.[1] ?? 0,
      );
    } catch {
      // The process has ended since the listing.
      return 0;
    }
  });
  return kilobytes.reduce((sum, value) => sum + value, 0) / 1000;
}

/** All runs need the same origin. */
const server = createServer().listen(Number(process.env.PORT ?? 0), "127.0.0.1");
await once(server, "listening");

/**
 * The page drives the run, with no debugger attached. That of Playwright keeps the body of each
 * response in the renderer, and so each block of the replica that the page has read.
 */
async function runInChromium(action: "load" | "measure"): Promise<object> {
  const contents = `
    import { loadStore, measureWork, openStorage, openStore } from "./measure-manager.js";
    const sleep = (millis) => new Promise((resolve) => setTimeout(resolve, millis));
    const measureMegabytes = async () => (await fetch("/memory")).json();
    const results = {};
    try {
      // The browser's own start ends first.
      await sleep(5000);
      const idleMegabytes = await measureMegabytes();
      const measureGrowth = async () => (await measureMegabytes()) - idleMegabytes;
      if (${action === "load"}) {
        Object.assign(results, await loadStore(await openStorage("manager"), ${territoryCount}));
        results["MB after it"] = await measureGrowth();
      } else {
        const { device, ...opening } = await openStore(() => openStorage("manager"));
        Object.assign(results, opening, { "MB, open": await measureGrowth() });
        Object.assign(results, await measureWork(device, ${territoryCount}));
        results["MB, after work"] = await measureGrowth();
        gc();
        await sleep(2000);
        results["MB, after a GC"] = await measureGrowth();
      }
    } catch (error) {
      results.error = String(error);
    }
    await fetch("/results", { method: "POST", body: JSON.stringify(results) });`;
  const script = await bundleProgram(contents, { platform: "browser" });
  const wasm = readFileSync(new URL(import.meta.resolve("@sqlite.org/sqlite-wasm/sqlite3.wasm")));
  const files: Record<string, [string, string | Buffer]> = {
    "/": ["text/html", '<script type="module" src="/main.js"></script>'],
    "/main.js": ["text/javascript", script],
    "/sqlite3.wasm": ["application/wasm", wasm],
  };
  const browser = spawn(
    findChromium(),
    [
      ...CHROMIUM_OPTIONS,
      `--user-data-dir=${directory}`,
      `http://127.0.0.1:${(server.address() as AddressInfo).port}/`,
    ],
    { detached: true, stdio: "ignore" },
  );
  const exit = once(browser, "exit");
  try {
    for await (const event of on(server, "request")) {
      const [request, response] = event as [IncomingMessage, ServerResponse];
      const [type, content] = files[request.url ?? ""] ?? ["text/plain", ""];
      response.setHeader("Content-Type", type);
      if (request.url === "/results") {
        const results = (await json(request)) as { error?: string };
        response.end();
        if (results.error) {
          throw new Error(`the page has failed: ${results.error}`);
        }
        return results;
      }
      response.end(request.url === "/memory" ? `${measureMegabytes(browser.pid ?? 0)}` : content);
    }
    throw new Error("the server has closed");
  } finally {
    browser.kill();
    await exit;
  }
}

try {
  const run = platform === "node" ? runInNode : runInChromium;
  const round = (results: object) =>
    Object.fromEntries(
      Object.entries(results).map(([name, value]) => [name, Number(Number(value).toPrecision(3))]),
    );
  console.log("Times are in milliseconds.");
  if (isNew) {
    console.table([round(await run("load"))]);
  }
  console.log(
    "On disk:",
    execFileSync("du", ["-sh", directory], { encoding: "utf8" }).split("\t")[0],
  );
  const rows = [];
  for (let index = 0; index < (keptDirectory && isNew ? 0 : RUN_COUNT); index++) {
    rows.push(round(await run("measure")));
  }
  console.table(rows);
} finally {
  server.close();
  if (!keptDirectory) {
    await rm(directory, { recursive: true });
  }
}
