/** The measurements, which run unchanged in Node.js and in a page. */
import { createPinnedReference, Device, type ClientOptions, type Storage } from "../src/index.js";

export { openStorage } from "../test/page-module.js";

const ORDER_COUNT = 2000;
const LINE_COUNT = 4;

async function timeMillis(action: () => unknown): Promise<number> {
  const startMillis = performance.now();
  await action();
  return performance.now() - startMillis;
}

/** An order of 12 operations. */
function placeOrder(device: Device, path: `/${string}`, orderIndex: number) {
  return device.transact((tx) => {
    const account = tx.resolve(path);
    const order = tx.insert(tx.ensure(account, "orders"), String(orderIndex), { status: "open" });
    for (let index = 0; index < LINE_COUNT; index++) {
      const product = tx.snapshot.getNode(`${path}/group0/sku${(orderIndex + index) % 1000}`);
      const price = product.getDecimal("price");
      tx.insert(order, String(index), {
        quantity: 5,
        price,
        product: createPinnedReference(product.id),
      });
      tx.add(product.id, "available", -5);
    }
    tx.add(account, "revenue", "99.95");
    tx.max(account, "lastOrder", orderIndex);
  });
}

function getPercentile(values: number[], fraction: number): number {
  return (
    values.toSorted((left, right) => left - right)[Math.floor(fraction * values.length)] ?? NaN
  );
}

/** Returns milliseconds by measure, for a new store that subscribes to `path`. */
export async function measureDevice(
  openStorage: () => Promise<Storage>,
  options: ClientOptions,
  path: `/${string}`,
): Promise<Record<string, number>> {
  const storage = await openStorage();
  let device = await Device.open(storage, options);
  const reopen = async () => {
    await device.close();
    return timeMillis(async () => {
      device = await Device.open(await openStorage(), options);
      device.read((reader) => reader.getNode(path));
    });
  };
  const writeMillis = [];
  for (let index = 0; index < 200; index++) {
    const batch = new Map([["probe", new Uint8Array(1000)]]);
    writeMillis.push(
      await timeMillis(() => storage.write(batch, { key: "absent", value: undefined })),
    );
  }
  await device.subscribe([path]);
  const firstSync = await timeMillis(async () => {
    if (!(await device.sync({ timeoutMillis: 600_000 })).isComplete) {
      throw new Error(`the first sync of ${path} is incomplete`);
    }
  });
  const restart = await reopen();
  const orderMillis = [];
  for (let index = 0; index < ORDER_COUNT; index++) {
    orderMillis.push(await timeMillis(() => placeOrder(device, path, index)));
  }
  const restartWithOrders = await reopen();
  await device.close();
  return {
    "bare write p50": getPercentile(writeMillis, 0.5),
    "order p50": getPercentile(orderMillis, 0.5),
    "order p99": getPercentile(orderMillis, 0.99),
    "first sync": firstSync,
    restart,
    [`restart, ${ORDER_COUNT} pending`]: restartWithOrders,
  };
}
