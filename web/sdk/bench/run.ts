/** Times durable orders, first syncs and restarts in Node.js and in Chromium, on a new cluster. */
import { rm } from "node:fs/promises";
import { launchChromium, openPageWithModule } from "../../test-support/chromium.js";
import {
  createTemporaryDirectory,
  deleteCluster,
  startCluster,
} from "../../test-support/cluster.js";
import { Decimal, Device, MemoryStorage, ROOT_ID } from "../src/index.js";
import { DirectoryStorage } from "../src/node.js";
import * as measure from "./measure.js";

declare const benchmark: typeof measure;

const NODE_COUNTS = [1000, 500_000];
const GROUP_SIZE = 1000;
const RUN_COUNT = 3;

const cluster = await startCluster();

async function loadProducts(name: string, nodeCount: number): Promise<void> {
  const device = await Device.open(new MemoryStorage(), cluster);
  const { result: top } = await device.transact((tx) => tx.insert(ROOT_ID, name, {}, "spread"));
  for (let groupIndex = 0; groupIndex < nodeCount / GROUP_SIZE; groupIndex++) {
    await device.transact((tx) => {
      const group = tx.insert(top, `group${groupIndex}`);
      for (let index = 0; index < GROUP_SIZE; index++) {
        const price = Decimal.from((Math.random() * 100).toFixed(2));
        const title = `Product ${Math.random().toString(36).slice(2)}`;
        tx.insert(group, `sku${index}`, { title, price, available: 1000 });
      }
    });
    await device.sync({ timeoutMillis: Infinity });
  }
  await device.close();
}

function measureInNode(directory: string, path: `/${string}`) {
  return measure.measureDevice(() => DirectoryStorage.open(directory), cluster, path);
}

async function measureInChromium(directory: string, path: `/${string}`) {
  const context = await launchChromium(directory);
  try {
    const module = new URL("measure.ts", import.meta.url);
    const page = await openPageWithModule(context, cluster.urls[0], module, "benchmark");
    return await page.evaluate(
      ({ token, path }) =>
        benchmark.measureDevice(
          () => benchmark.openStorage("benchmark"),
          { urls: [location.origin], token },
          path,
        ),
      { token: cluster.token, path },
    );
  } finally {
    await context.close();
  }
}

try {
  const rows: Record<string, object> = {};
  for (const nodeCount of NODE_COUNTS) {
    await loadProducts(`tree${nodeCount}`, nodeCount);
    for (let run = 1; run <= RUN_COUNT; run++) {
      for (const [platform, measureRun] of Object.entries({
        node: measureInNode,
        chromium: measureInChromium,
      })) {
        const directory = await createTemporaryDirectory();
        const results = Object.entries(await measureRun(directory, `/tree${nodeCount}`));
        rows[`${nodeCount} nodes, ${platform} ${run}`] = Object.fromEntries(
          results.map(([name, millis]) => [name, Number(millis.toPrecision(3))]),
        );
        await rm(directory, { recursive: true });
      }
    }
  }
  console.log("Milliseconds:");
  console.table(rows);
} finally {
  await deleteCluster(cluster);
}
