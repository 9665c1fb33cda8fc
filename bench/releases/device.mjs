// Usage: device.mjs CHECKOUT CLUSTER_DIRECTORY STORE_DIRECTORY
// A device on the built TypeScript SDK of any release. It answers the JSON lines of check.py.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

const [checkout, cluster, store] = process.argv.slice(2);
const { exports } = JSON.parse(readFileSync(`${checkout}/web/sdk/package.json`, "utf8"));
const importEntry = (name) => import(`${checkout}/web/sdk/${exports[name]}`);
const { createPinnedReference, Device } = await importEntry(".");
const { DirectoryStorage } = await importEntry("./node");
const device = await Device.open(await DirectoryStorage.open(store), {
  urls: JSON.parse(readFileSync(`${cluster}/cluster.json`, "utf8")).nodes.map((node) => node.url),
  token: readFileSync(`${cluster}/admin.token`, "utf8").trim(),
});

const commands = {
  subscribe: async ({ paths }) => void (await device.subscribe(paths)),
  sync: async ({ timeoutMillis }) => ({ complete: (await device.sync({ timeoutMillis })).isComplete }),
  pending: () => ({ pending: device.getPendingTransactions() }),
  order: async ({ account, name, note }) =>
    void (await device.transact((tx) => {
      const order = tx.insert(tx.ensure(tx.resolve(account), "orders"), name, { note });
      tx.insert(order, "line", { product: createPinnedReference(tx.resolve("/prices/sku-1")) });
      tx.add(tx.resolve(account), "balance", 1);
      tx.add(tx.resolve("/stock"), "available", -1, {
        min: 0,
        otherwise: [{ node: order, field: "status", value: "backorder" }],
      });
    })),
};
for await (const line of createInterface({ input: process.stdin })) {
  const request = JSON.parse(line);
  const reply = (await commands[request.command](request)) ?? {};
  console.log(JSON.stringify({ ...reply, pending: reply.pending?.map(({ id }) => ({ transaction: id })) }));
}
await device.close();
