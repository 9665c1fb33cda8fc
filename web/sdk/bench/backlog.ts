/**
 * Reconnects many devices at once, each with 200 operations, and prints the rate and the requests
 * as JSON. With `--concurrency`, it measures the saturated rate instead. Several processes can load
 * one cluster together, with the same `--start-at`. Each device has its own connections and TLS
 * sessions. A process whose `cpuSeconds` approach its duration measures itself, not the cluster.
 *
 *   tsx sdk/bench/backlog.ts --url URL... --token-file FILE --devices COUNT [--ca-file FILE]
 *     [--arrival-seconds 5] [--concurrency COUNT] [--start-at UNIX_SECONDS]
 */
import { randomUUID } from "node:crypto";
import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { createSecureContext } from "node:tls";
import { parseArgs } from "node:util";
import { Agent } from "undici";
import { Device, MemoryStorage, ROOT_ID, type ClientOptions, type NodeId } from "../src/index.js";

const ORDER_COUNT = 40;
const LINES_PER_ORDER = 3;
const SETUP_CONCURRENCY = 8;
const NO_TIMEOUT = { timeoutMillis: Infinity };

const { values } = parseArgs({
  options: {
    url: { type: "string", multiple: true, default: [] },
    "token-file": { type: "string", default: "" },
    "ca-file": { type: "string" },
    devices: { type: "string", default: "1000" },
    "arrival-seconds": { type: "string", default: "5" },
    concurrency: { type: "string" },
    "start-at": { type: "string", default: "0" },
  },
});
const deviceCount = Number(values.devices);
const token = (await readFile(values["token-file"], "utf8")).trim();
const secureContext = createSecureContext({
  ca: values["ca-file"] && (await readFile(values["ca-file"])),
});
/** The number of requests by path and outcome. */
let requestCounts: Record<string, number> = {};

function countRequest(url: string, outcome: number | string): void {
  const key = `${new URL(url).pathname} ${outcome}`;
  requestCounts[key] = (requestCounts[key] ?? 0) + 1;
}

/** A device, with a function that closes its connections. */
async function openDevice() {
  let dispatcher: Agent | undefined;
  const options: ClientOptions = {
    urls: values.url,
    token,
    fetch: async (url, init) => {
      dispatcher ??= new Agent({ connect: { secureContext } });
      try {
        const response = await fetch(url, { ...init, dispatcher } as RequestInit);
        countRequest(url as string, response.status);
        return response;
      } catch (error) {
        const { cause, name } = error as Error;
        countRequest(url as string, (cause as NodeJS.ErrnoException | undefined)?.code ?? name);
        throw error;
      }
    },
  };
  const disconnect = async () => {
    await dispatcher?.destroy();
    dispatcher = undefined;
  };
  return { device: await Device.open(new MemoryStorage(), options), disconnect };
}

/** Calls `action` for each item, for `concurrency` items at a time. */
async function processItems<T>(
  items: T[],
  concurrency: number,
  action: (item: T) => Promise<void>,
) {
  const iterator = items.values();
  await Promise.all(
    Array.from({ length: concurrency }, async () => {
      for (const item of iterator) {
        await action(item);
      }
    }),
  );
}

async function createAccounts(rootName: string): Promise<NodeId[]> {
  const { device: office, disconnect } = await openDevice();
  const { result } = await office.transact((tx) => {
    const root = tx.insert(ROOT_ID, rootName, {}, "spread");
    return Array.from({ length: deviceCount }, (_, index) =>
      tx.insert(root, `account-${index}`, { balance: 0 }, "spread"),
    );
  });
  await office.sync(NO_TIMEOUT);
  await office.close();
  await disconnect();
  return result;
}

async function prepareDevice(path: `/${string}`, account: NodeId) {
  const { device, disconnect } = await openDevice();
  await device.subscribe([path]);
  await device.sync(NO_TIMEOUT);
  await disconnect();
  for (let orderIndex = 0; orderIndex < ORDER_COUNT; orderIndex++) {
    await device.transact((tx) => {
      const order = tx.insert(account, `order-${orderIndex}`, { note: randomUUID() });
      for (let line = 0; line < LINES_PER_ORDER; line++) {
        tx.insert(order, `line-${line}`, { product: `sku-${line}`, price: 12, quantity: line });
      }
      tx.add(account, "balance", 1);
    });
  }
  return { device, disconnect };
}

const rootName = randomUUID();
const devices: Awaited<ReturnType<typeof prepareDevice>>[] = [];
const accounts = [...(await createAccounts(rootName)).entries()];
await processItems(accounts, SETUP_CONCURRENCY, async ([index, account]) => {
  devices.push(await prepareDevice(`/${rootName}/account-${index}`, account));
});

const startMillis = Math.max(Date.now(), Number(values["start-at"]) * 1000);
await sleep(startMillis - Date.now());
requestCounts = {};
const startCpuUsage = process.cpuUsage();
const arrivalMillis = values.concurrency ? 0 : Number(values["arrival-seconds"]) * 1000;
const endedBySecond: (number | undefined)[] = [];
const concurrency = Number(values.concurrency ?? deviceCount);
await processItems([...devices.entries()], concurrency, async ([index, { device, disconnect }]) => {
  await sleep((arrivalMillis * index) / deviceCount);
  const { verdicts } = await device.sync(NO_TIMEOUT);
  const committedCount = verdicts.filter(({ status }) => status === "committed").length;
  if (committedCount !== ORDER_COUNT) {
    throw new Error(`device ${index} committed ${committedCount} of ${ORDER_COUNT} orders`);
  }
  const second = Math.floor((Date.now() - startMillis) / 1000);
  endedBySecond[second] = (endedBySecond[second] ?? 0) + 1;
  await device.close();
  await disconnect();
});
const { user, system } = process.cpuUsage(startCpuUsage);
console.log(
  JSON.stringify({
    startUnixSeconds: startMillis / 1000,
    deviceCount,
    syncsPerSecond: (1000 * deviceCount) / (Date.now() - startMillis),
    cpuSeconds: (user + system) / 1e6,
    requestCounts,
    endedBySecond: Array.from(endedBySecond, (count) => count ?? 0),
  }),
);
