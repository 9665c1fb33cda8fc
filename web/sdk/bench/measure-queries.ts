/** The part of queries.ts that runs in a page. */
import { Device, NODE_NAME, type ChildQuery } from "../src/index.js";
import { openStorage } from "../test/page-module.js";

const PATH = "/products";
const FIRST_PAGE = { orderBy: "title", searchFields: ["title", NODE_NAME], limit: 20 };
const QUERIES: Record<string, ChildQuery> = {
  "first 20": FIRST_PAGE,
  "last 20": { ...FIRST_PAGE, descending: true },
  "from a title": { ...FIRST_PAGE, min: "m" },
  "common word": { ...FIRST_PAGE, search: "creme" },
  "one SKU": { ...FIRST_PAGE, search: "sku-99999" },
  "no match": { ...FIRST_PAGE, search: "e a missing" },
};
const REPETITION_COUNT = 20;

async function openDevice(token: string): Promise<Device> {
  return Device.open(await openStorage("benchmark"), { urls: [location.origin], token });
}

function timeMillis(action: () => unknown): number {
  const startMillis = performance.now();
  action();
  return performance.now() - startMillis;
}

/** Returns the milliseconds of the first query, which builds the index. */
export async function downloadProducts(token: string): Promise<number> {
  const device = await openDevice(token);
  await device.subscribe([PATH]);
  await device.sync({ timeoutMillis: Infinity });
  const buildMillis = timeMillis(() => device.read((tree) => tree.queryChildren(PATH, FIRST_PAGE)));
  await device.close();
  return buildMillis;
}

/** Returns milliseconds by measure. That of a query is its slowest repetition, the first included. */
export async function measureQueries(token: string): Promise<Record<string, number>> {
  const startMillis = performance.now();
  const device = await openDevice(token);
  const open = performance.now() - startMillis;
  const runQuery = (query: ChildQuery) => device.read((tree) => tree.queryChildren(PATH, query));
  const page = runQuery(FIRST_PAGE);
  const results: Record<string, number> = { open, "start-up": performance.now() - startMillis };
  if (page.nodes.length !== FIRST_PAGE.limit) {
    throw new Error(`the first page has ${page.nodes.length} nodes`);
  }
  for (const [name, query] of Object.entries(QUERIES)) {
    const millis = Array.from({ length: REPETITION_COUNT }, () =>
      timeMillis(() => runQuery(query)),
    );
    results[name] = Math.max(...millis);
  }
  results.getChildren = timeMillis(() => device.read((tree) => tree.getChildren(PATH)));
  await device.close();
  return results;
}
