/** Times the start-up and the queries of 100,000 products in Chromium, each run in a new browser. */
import { randomInt } from "node:crypto";
import { rm } from "node:fs/promises";
import { launchChromium, openPageWithModule } from "../../test-support/chromium.js";
import {
  createTemporaryDirectory,
  deleteCluster,
  startCluster,
} from "../../test-support/cluster.js";
import { Decimal, Device, MemoryStorage, ROOT_ID } from "../src/index.js";
import type * as measure from "./measure-queries.js";

declare const benchmark: typeof measure;

const PRODUCT_COUNT = 100_000;
const PRODUCTS_PER_TRANSACTION = 10_000;
const RUN_COUNT = 5;
/** Over a third of the titles get an accent. */
const WORDS =
  `Crème Jalapeño Müsli organic smoked whole roasted sweet bread flour sugar butter olive
  salmon coffee almond tomato pepper garlic lemon honey cheese yogurt walnut vanilla cocoa`.split(
    /\s+/,
  );

const cluster = await startCluster("--nodes", "1");
const profileDirectory = await createTemporaryDirectory();

async function loadProducts(): Promise<void> {
  const device = await Device.open(new MemoryStorage(), cluster);
  const { result: top } = await device.transact((tx) => tx.insert(ROOT_ID, "products"));
  for (let first = 0; first < PRODUCT_COUNT; first += PRODUCTS_PER_TRANSACTION) {
    await device.transact((tx) => {
      for (let index = first; index < first + PRODUCTS_PER_TRANSACTION; index++) {
        const words = Array.from({ length: 4 }, () => WORDS[randomInt(WORDS.length)]);
        const title = `${words.join(" ")} ${randomInt(1000)} g`;
        const price = Decimal.from((Math.random() * 100).toFixed(2));
        tx.insert(top, `sku-${index}`, { title, price, unit: "Case of 12" });
      }
    });
  }
  await device.sync({ timeoutMillis: Infinity });
  await device.close();
}

async function runInBrowser(functionName: keyof typeof measure) {
  const context = await launchChromium(profileDirectory);
  try {
    const module = new URL("measure-queries.ts", import.meta.url);
    const page = await openPageWithModule(context, cluster.urls[0], module, "benchmark");
    return await page.evaluate<unknown, [keyof typeof measure, string]>(
      ([name, token]) => benchmark[name](token),
      [functionName, cluster.token],
    );
  } finally {
    await context.close();
  }
}

try {
  await loadProducts();
  console.log("The first query builds the index:", await runInBrowser("downloadProducts"), "ms");
  const rows = [];
  for (let run = 0; run < RUN_COUNT; run++) {
    const results = Object.entries((await runInBrowser("measureQueries")) as object);
    rows.push(Object.fromEntries(results.map(([name, ms]) => [name, +Number(ms).toFixed(1)])));
  }
  console.log("Milliseconds:");
  console.table(rows);
} finally {
  await deleteCluster(cluster);
  await rm(profileDirectory, { recursive: true });
}
