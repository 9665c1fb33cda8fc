/** A manager's store, with a generated download. It runs unchanged in Node.js and in a page. */
import { create, toBinary } from "@bufbuild/protobuf";
import { BinaryWriter } from "@bufbuild/protobuf/wire";
import { concatBytes, randomBytes } from "@noble/hashes/utils.js";
import { SyncEndSchema } from "../src/generated/nomadtree/v1/api_pb.js";
import { ChangesSchema, NodeSchema } from "../src/generated/nomadtree/v1/tree_pb.js";
import { Decimal, Device, type Storage, type TotalsGroup, type Value } from "../src/index.js";
import { LocalState } from "../src/state/local-state.js";
import { SyncState } from "../src/state/sync-state.js";
import { toTag } from "../src/wire/scanner.js";
import { encodeValue } from "../src/wire/value-codec.js";

export { openStorage } from "../test/page-module.js";

/** A territory has 70 accounts with 129,360 lines. All share 100,000 prices. */
const ACCOUNT_COUNT = 70;
const INVOICE_COUNT = 88;
const LINE_COUNT = 21;
const PRICE_COUNT = 100_000;
const ORDER_LINE_COUNT = 4;
const ZSTD_BLOCK_BYTES = 128 << 10;
const ROOT = new Uint8Array(20);
const OPTIONS = { urls: ["http://127.0.0.1:1"], token: "" };

const LINES = "/*/*/*/*";
const MONTHLY_TOTAL = {
  groupBy: [{ field: "../date", prefixLength: 7 }],
  sum: { revenue: ["quantity", "price"] },
};

const FIELDS = encodeFields({
  description: "WHITE HANGING HEART T-LIGHT HOLDER",
  quantity: Decimal.from(6),
  price: Decimal.from("2.55"),
  stockCode: "85123A",
});

function encodeFields(values: Record<string, Value>): Uint8Array {
  const fields = Object.entries(values).map(([name, value]) => ({
    name,
    value: encodeValue(value),
  }));
  return toBinary(NodeSchema, create(NodeSchema, { validFrom: 1n, fields }));
}

function formatDate(index: number): string {
  return `2027-${String(1 + (index % 12)).padStart(2, "0")}-15`;
}

/** Returns a zstd frame of uncompressed blocks. */
export function toChunk(content: Uint8Array): Uint8Array {
  const parts: Uint8Array[] = [Uint8Array.of(0x28, 0xb5, 0x2f, 0xfd, 0, 0x38)];
  for (let start = 0; start < content.length; start += ZSTD_BLOCK_BYTES) {
    const block = content.subarray(start, start + ZSTD_BLOCK_BYTES);
    const header = (block.length << 3) | Number(start + block.length === content.length);
    parts.push(Uint8Array.of(header, header >> 8, header >> 16), block);
  }
  return concatBytes(...parts);
}

/** Writes the nodes of one partition. As in an import, their IDs differ only in the ordinal. */
class PartitionWriter {
  readonly #writer = new BinaryWriter();
  readonly #prefix = randomBytes(16);
  #ordinal = 0;

  addNode(parent: Uint8Array, name: string, fields = FIELDS): Uint8Array {
    const id = concatBytes(this.#prefix, new Uint8Array(4));
    new DataView(id.buffer).setUint32(16, this.#ordinal++);
    const { field } = NodeSchema;
    this.#writer.uint32(toTag(ChangesSchema.field.nodes)).fork();
    this.#writer.uint32(toTag(field.id)).bytes(id).uint32(toTag(field.parent)).bytes(parent);
    this.#writer.uint32(toTag(field.name)).string(name).raw(fields).join();
    return id;
  }

  /** Returns the nodes since the last call. */
  takeChunk(): Uint8Array {
    return toChunk(this.#writer.finish());
  }
}

function* generateChunks(territoryCount: number): Generator<Uint8Array> {
  const top = new PartitionWriter();
  const prices = top.addNode(ROOT, "prices");
  for (let index = 0; index < PRICE_COUNT; index++) {
    top.addNode(prices, `sku${index}`);
    if (index % 2000 === 1999) {
      yield top.takeChunk();
    }
  }
  for (let territoryIndex = 0; territoryIndex < territoryCount; territoryIndex++) {
    const territory = top.addNode(ROOT, `territory${territoryIndex}`);
    yield top.takeChunk();
    for (let accountIndex = 0; accountIndex < ACCOUNT_COUNT; accountIndex++) {
      const partition = new PartitionWriter();
      const account = partition.addNode(territory, `account${accountIndex}`);
      for (let invoiceIndex = 0; invoiceIndex < INVOICE_COUNT; invoiceIndex++) {
        const fields = encodeFields({ date: formatDate(invoiceIndex) });
        const invoice = partition.addNode(account, `invoice${invoiceIndex}`, fields);
        for (let lineIndex = 0; lineIndex < LINE_COUNT; lineIndex++) {
          partition.addNode(invoice, String(lineIndex));
        }
      }
      yield partition.takeChunk();
    }
  }
}

export async function timeMillis(action: () => unknown): Promise<number> {
  const startMillis = performance.now();
  await action();
  return performance.now() - startMillis;
}

/** Stages and applies the download as a sync does, without a server. */
export async function loadStore(storage: Storage, territoryCount: number) {
  const local = new LocalState(storage);
  const state = new SyncState(local, false);
  const position = { homeKey: 0n, cursor: new Uint8Array(), resumeToken: new Uint8Array() };
  const staging = await timeMillis(async () => {
    const page = [];
    for (const chunk of generateChunks(territoryCount)) {
      if (page.push(chunk) === 16) {
        await state.stageChunks(position, page.splice(0), position.resumeToken);
      }
    }
    await state.stageChunks(position, page, position.resumeToken);
  });
  const end = create(SyncEndSchema, {
    watermark: 1n,
    cursor: Uint8Array.of(1),
    scope: [{ path: "/" }],
  });
  const applying = await timeMillis(() => state.applyDownload(position, [], end));
  const scanning = await timeMillis(() =>
    local.read((reader) => reader.queryTotals(LINES, MONTHLY_TOTAL)),
  );
  await local.close();
  return { "generate and stage": staging, apply: applying, "first total ever": scanning };
}

/** Opens the device, which applies the orders of earlier runs, and lists one territory. */
export async function openStore(openStorage: () => Promise<Storage>) {
  const startMillis = performance.now();
  const device = await Device.open(await openStorage(), OPTIONS);
  device.read((reader) => reader.getChildren("/territory0"));
  const open = performance.now() - startMillis;
  return { device, "pending orders": device.getPendingTransactions().length, open };
}

/**
 * Watches the monthly total, reads all lines of 100 accounts, and places an order in each. Returns the
 * median milliseconds.
 */
export async function measureWork(device: Device, territoryCount: number) {
  const getAccountPath = (index: number) =>
    `/territory${index % territoryCount}/account${(index * 11) % ACCOUNT_COUNT}` as const;
  const [accountMillis, priceMillis, saveMillis] = [[], [], []] as [number[], number[], number[]];
  let groups: TotalsGroup[] = [];
  const firstTotal = await timeMillis(() =>
    device.watch(
      (reader) => reader.queryTotals(LINES, MONTHLY_TOTAL),
      (result) => (groups = result),
    ),
  );
  for (let index = 0; index < 100; index++) {
    const readAccount = () => {
      const lines = device.read((reader) =>
        reader
          .getChildren(getAccountPath(index))
          .flatMap(({ id, name }) => (name ? reader.getChildren(id) : [])),
      );
      if (lines.length !== INVOICE_COUNT * LINE_COUNT) {
        throw new Error(`${getAccountPath(index)} has ${lines.length} lines`);
      }
    };
    accountMillis.push(await timeMillis(readAccount));
    let prices: (Decimal | null)[] = [];
    const readPrices = () =>
      (prices = device.read((reader) =>
        Array.from({ length: ORDER_LINE_COUNT }, () =>
          reader
            .getNode(`/prices/sku${Math.floor(Math.random() * PRICE_COUNT)}`)
            .getDecimal("price"),
        ),
      ));
    const saveOrder = () =>
      device.transact((tx) => {
        const order = tx.insert(tx.resolve(getAccountPath(index)), "", { date: formatDate(index) });
        prices.forEach((price, line) => tx.insert(order, String(line), { price, quantity: 6 }));
      });
    priceMillis.push(await timeMillis(readPrices));
    saveMillis.push(await timeMillis(saveOrder));
  }
  const lineCount =
    territoryCount * ACCOUNT_COUNT * INVOICE_COUNT * LINE_COUNT +
    ORDER_LINE_COUNT * device.getPendingTransactions().length;
  const revenue = groups.reduce((sum, { sums }) => sum.add(sums.revenue ?? 0), Decimal.ZERO);
  if (groups.length !== 12 || !revenue.equals(Decimal.from("15.3").multiply(lineCount))) {
    throw new Error(`${lineCount} lines have the revenue ${revenue.toString()}`);
  }
  const getMedian = (values: number[]) => values.sort((a, b) => a - b)[values.length / 2] ?? NaN;
  return {
    "first total": firstTotal,
    account: getMedian(accountMillis),
    "four prices": getMedian(priceMillis),
    save: getMedian(saveMillis),
    "slowest save": Math.max(...saveMillis),
  };
}
