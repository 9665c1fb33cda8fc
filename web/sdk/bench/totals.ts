/**
 * Times a live monthly total in a SQLite store in Node.js, without a server. Usage: totals.ts
 * DIRECTORY TERRITORY_COUNT. A first run only creates the store. `TotalsBenchmark` does the same
 * for Java, and the figures are in docs/apps/queries.md.
 */
import { randomBytes, randomInt } from "node:crypto";
import { existsSync } from "node:fs";
import { isDeepStrictEqual } from "node:util";
import { create, toBinary, type MessageInitShape } from "@bufbuild/protobuf";
import { SyncEndSchema } from "../src/generated/nomadtree/v1/api_pb.js";
import { ChangesSchema } from "../src/generated/nomadtree/v1/tree_pb.js";
import { VerdictSchema, VerdictStatus } from "../src/generated/nomadtree/v1/transaction_pb.js";
import { Decimal, ROOT_ID, type NodeId, type TotalsGroup, type Value } from "../src/index.js";
import { getEnsuredId } from "../src/model/ids.js";
import { DirectoryStorage } from "../src/node.js";
import { LocalState } from "../src/state/local-state.js";
import { SyncState } from "../src/state/sync-state.js";
import { TransactionBatch } from "../src/state/transaction-batch.js";
import { TransactionBuilder } from "../src/transaction-builder.js";
import { encodeNodeId, encodeTransactionId, encodeValue } from "../src/wire/value-codec.js";
import { decodeVerdict } from "../src/wire/verdict-codec.js";
import { timeMillis, toChunk } from "./measure-manager.js";

type Changes = MessageInitShape<typeof ChangesSchema>;

const ACCOUNT_COUNT = 50;
const ORDER_COUNT = 100;
const LINE_COUNT = 20;
const ROUND_COUNT = 20;
const LINES = "/*/*/orders/*/*";
const MONTHLY_TOTAL = {
  groupBy: [{ field: "../date", prefixLength: 7 }],
  sum: { revenue: ["quantity", "price"] },
};

const [directory = "", territoryText = "1"] = process.argv.slice(2);
const isNew = !existsSync(directory);
const local = new LocalState(await DirectoryStorage.open(directory));
const state = new SyncState(local, false);
await local.runExclusive(() => undefined);
const millisByName = new Map<string, number[]>();
let queryMillis = 0;

function createId(placementKey: number, group: string, ordinal: number): NodeId {
  const toHex = (value: number, length: number) => value.toString(16).padStart(length, "0");
  return `${toHex(placementKey, 16)}${group.padStart(16, "0")}${toHex(ordinal, 8)}` as NodeId;
}

const getAccount = (index: number) => createId(2 + index, "1", 0);
const getOrders = (index: number) => getEnsuredId(getAccount(index), "orders");
const drawOrderFields = () => ({
  date: `2027-${String(randomInt(1, 13)).padStart(2, "0")}-15`,
  status: "open",
});
const drawLineFields = () => ({
  title: `WHITE METAL LANTERN ${randomInt(4000)}`,
  sku: "85123A",
  quantity: Decimal.from(randomInt(1, 25)),
  price: Decimal.from("0.01").multiply(randomInt(10_000)),
});

function createNode(id: NodeId, parent: NodeId, name: string, values: Record<string, Value> = {}) {
  const fields = Object.entries(values).map(([key, value]) => ({
    name: key,
    value: encodeValue(value),
  }));
  return { id: encodeNodeId(id), parent: encodeNodeId(parent), name, validFrom: 1n, fields };
}

function createOrder(account: number) {
  const group = randomBytes(7).toString("hex");
  const order = createId(2 + account, group, 0);
  return [
    createNode(order, getOrders(account), "", drawOrderFields()),
    ...Array.from({ length: LINE_COUNT }, (_, line) =>
      createNode(createId(2 + account, group, 1 + line), order, "", drawLineFields()),
    ),
  ];
}

function encodeChunk(changes: Changes): Uint8Array {
  return toChunk(toBinary(ChangesSchema, create(ChangesSchema, changes)));
}

function download(...chunks: Uint8Array[]): Promise<void> {
  const { watermark } = local.store.state;
  const end = { watermark: watermark + 1n, cursor: Uint8Array.of(1), scope: [{ path: "/" }] };
  return state.applyDownload(local.store.state, chunks, create(SyncEndSchema, end));
}

async function downloadTerritories(territoryCount: number): Promise<void> {
  for (let territory = 0; territory < territoryCount; territory++) {
    const parent = createId(1, "1", territory);
    const chunks = [encodeChunk({ nodes: [createNode(parent, ROOT_ID, `territory${territory}`)] })];
    for (let index = territory * ACCOUNT_COUNT; chunks.length <= ACCOUNT_COUNT; index++) {
      const nodes = [
        createNode(getAccount(index), parent, `account${index}`),
        createNode(getOrders(index), getAccount(index), "orders"),
        ...Array.from({ length: ORDER_COUNT }, () => createOrder(index)).flat(),
      ];
      chunks.push(encodeChunk({ nodes }));
    }
    await state.stageChunks(local.store.state, chunks, new Uint8Array());
  }
  await download(encodeChunk({ nodes: [createNode(createId(1, "0", 1), ROOT_ID, "east")] }));
}

async function time(name: string, action: () => unknown): Promise<void> {
  queryMillis = 0;
  const millis = await timeMillis(action);
  for (const [key, value] of [
    [name, millis],
    [`  query of ${name}`, queryMillis],
  ] as const) {
    millisByName.set(key, [...(millisByName.get(key) ?? []), value]);
  }
}

function timeQuery<T>(query: () => T): T {
  const startMillis = performance.now();
  const result = query();
  queryMillis += performance.now() - startMillis;
  return result;
}

/** Takes the steps of `Device.transact`. */
function save(name: string, body: (tx: TransactionBuilder) => void): Promise<void> {
  const fill = (batch: TransactionBatch) =>
    batch.addTransaction((draft) => {
      body(new TransactionBuilder(draft));
      return true;
    });
  return time(name, () => local.runExclusive(() => TransactionBatch.build(local, fill).save()));
}

async function refusePending(): Promise<void> {
  const { homeKey, watermark } = local.store.state;
  const decided = local.outbox.pending.map((entry) => {
    const verdictMessage = create(VerdictSchema, {
      transaction: encodeTransactionId(entry.transaction.id),
      timestamp: watermark + 1n,
      status: VerdictStatus.REFUSED,
    });
    return { ...entry, verdictMessage, verdict: decodeVerdict(verdictMessage) };
  });
  await state.storeVerdicts(homeKey, decided, decided, new Map());
  await download();
}

function insertOrder(tx: TransactionBuilder, account: number): void {
  const order = tx.insert(getOrders(account), "", drawOrderFields());
  for (let line = 0; line < LINE_COUNT; line++) {
    tx.insert(order, "", drawLineFields());
  }
}

function measureHeap(): number {
  globalThis.gc?.();
  const { heapUsed, arrayBuffers } = process.memoryUsage();
  return heapUsed + arrayBuffers;
}

async function measureQueries(): Promise<void> {
  let groups: TotalsGroup[] = [];
  const idleBytes = measureHeap();
  await time("first run", () =>
    local.liveQueries.add(
      (reader) => timeQuery(() => reader.queryTotals(LINES, MONTHLY_TOTAL)),
      (result) => (groups = result),
      () => (groups = []),
    ),
  );
  console.log(`heap of the query: ${((measureHeap() - idleBytes) / 1e6).toFixed(1)} MB`);
  for (let round = 0; round < ROUND_COUNT; round++) {
    const account = getAccount(round);
    await save("save", (tx) => insertOrder(tx, round));
    await time("refusal", refusePending);
    const chunk = encodeChunk({ nodes: createOrder(round) });
    await time("download", () => download(chunk));
    await save("move", (tx) => tx.move(account, tx.resolve("/east")));
    await refusePending();
    await save("merge", (tx) => tx.mergeWithChildren(account, getAccount(ROUND_COUNT + round)));
    await refusePending();
    await save("delete", (tx) => tx.delete(account));
    await refusePending();
  }
  // Each run erases the last account that the rounds do not use.
  let erased = ACCOUNT_COUNT - 1;
  while (!local.replica.findNode(getAccount(erased))) {
    erased--;
  }
  const removal = encodeChunk({ removed: [encodeNodeId(getAccount(erased))] });
  await time("download of an erasure", () => download(removal));
  await state.tryPurgeFiles(local.store.state.homeKey, 1n);
  await save("save after the erasure", (tx) => insertOrder(tx, 0));
  await refusePending();

  const recomputation = { ...MONTHLY_TOTAL, where: [{ field: "../", notEquals: [] }] };
  const expected = local.read((reader) => reader.queryTotals(LINES, recomputation));
  if (groups.length !== 12 || !isDeepStrictEqual(groups, expected)) {
    throw new Error("the live total differs from a recomputation");
  }
  const where = [{ field: "../date", prefix: "2027-05" }];
  for (let index = 0; index <= ROUND_COUNT; index++) {
    const search = `lantern ${index} white`;
    const query = { where, orderBy: "../date", search, searchFields: ["title"], limit: 20 };
    await time(index === 0 ? "first search in a month" : "search in a month", () =>
      local.read((reader) => timeQuery(() => reader.queryNodes(LINES, query))),
    );
  }
  for (const [name, millis] of millisByName) {
    millis.sort((left, right) => left - right);
    const [median, slowest] = [millis[millis.length >> 1], millis.at(-1)];
    console.log(`${name}: median ${median?.toFixed(1)} ms, slowest ${slowest?.toFixed(1)} ms`);
  }
}

await (isNew ? downloadTerritories(Number(territoryText)) : measureQueries());
await local.close();
