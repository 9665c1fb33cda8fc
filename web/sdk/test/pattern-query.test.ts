/** Queries over path patterns. `PatternQueryTest` has the same for the Java SDK. */
import { readFileSync } from "node:fs";
import { parse, stringify } from "lossless-json";
import { expect, onTestFinished, test, vi } from "vitest";
import {
  createLiveReference,
  createPinnedReference,
  Decimal,
  NomadtreeError,
  type Device,
  type NodeId,
  type NodeQuery,
  type TotalsGroup,
  type TotalsQuery,
  type TransactionBuilder,
  type TreeNode,
  type TreeReader,
  type Value,
} from "../src/index.js";
import { DirectoryStorage } from "../src/node.js";
import { LocalState } from "../src/state/local-state.js";
import { SyncState } from "../src/state/sync-state.js";
import { EncodedNode } from "../src/wire/encoded-node.js";
import { commitTransaction, createTree, openDevice, syncDevice } from "./fixtures.js";
import { createDirectory, createSecret, listFilesWithText } from "./store-files.js";

type Path = `/${string}`;

const STEP_COUNT = Number(process.env.QUERY_STEP_COUNT ?? 200);
/** The children of the top node, of a territory, an account, "orders" and an order. */
const CHILD_COUNTS = [2, 2, 1, 10, 7];
const LINE_LEVEL = CHILD_COUNTS.length;

const url = new URL("../../../conformance/pattern-queries.json", import.meta.url);
const parseNumber = (digits: string) => (digits.includes(".") ? Decimal.from(digits) : +digits);
const vectors = parse(readFileSync(url, "utf8"), null, parseNumber) as {
  nodes: Record<string, Record<string, Value>>;
  nodeQueries: { pattern: string; query: NodeQuery; names: string }[];
  totalsQueries: { pattern: string; query: TotalsQuery; groups: unknown }[];
  errors: { method: "queryNodes" | "queryTotals"; pattern: Path; query: object; message: string }[];
};

function formatJson(value: unknown) {
  const decimals = { test: (item: unknown) => item instanceof Decimal, stringify: String };
  return stringify(value, null, undefined, [decimals]);
}

function readAllPages(device: Device, pattern: Path, query: NodeQuery): TreeNode[] {
  const { nodes, next } = device.read((reader) => reader.queryNodes(pattern, query));
  return next ? [...nodes, ...readAllPages(device, pattern, { ...query, after: next })] : nodes;
}

test("returns the results of the vectors for pending and for downloaded nodes", async () => {
  const { office, path, openRep } = await createTree();
  const top = `${path}/acme` as const;
  const checkVectors = (device: Device) => {
    for (const { pattern, query, names } of vectors.nodeQueries) {
      for (const limit of [1, 100]) {
        const nodes = readAllPages(device, pattern.replace("~", top) as Path, { ...query, limit });
        expect(nodes.map(({ name }) => name).join(" "), formatJson(query)).toBe(names);
      }
    }
    for (const { pattern, query, groups } of vectors.totalsQueries) {
      const actual = device.read((r) => r.queryTotals(pattern.replace("~", top) as Path, query));
      expect(formatJson(actual), formatJson(query)).toBe(formatJson(groups));
    }
  };
  await office.transact((tx) => {
    for (const [name, fields] of Object.entries(vectors.nodes)) {
      const index = name.lastIndexOf("/") + 1;
      tx.insert(tx.resolve(`${top}/${name.slice(0, index)}`), name.slice(index), fields);
    }
  });
  checkVectors(office);
  await syncDevice(office);
  checkVectors(await openRep());
  for (const { method, pattern, query, message } of vectors.errors) {
    const run = () => office.read((reader) => reader[method](pattern, query));
    expect(run, formatJson(query)).toThrow(message);
    expect(run).toThrow(NomadtreeError);
  }
});

test("groups and filters references by their target", async () => {
  const { office, path, top, acme, bolt } = await createTree();
  await office.transact((tx) => {
    tx.set(acme, "item", createLiveReference(top));
    tx.set(bolt, "item", createPinnedReference(top));
  });
  const query = { groupBy: ["item"], where: [{ field: "item", equals: createLiveReference(top) }] };
  expect(office.read((reader) => reader.queryTotals(`${path}/**`, query))).toEqual([
    { key: [createLiveReference(top)], count: 2, sums: {}, invalidCount: 0 },
  ]);
});

test("reads only the changed orders, and keeps every live query", async () => {
  const { office, path, top, acme, bolt, openRep } = await createTree();
  const lines = await commitTransaction(office, (tx) =>
    Array.from({ length: 300 }, (_, index) => tx.insert(index < 150 ? acme : bolt, "")).flatMap(
      (order) => Array.from({ length: 10 }, () => tx.insert(order, "", { quantity: 1 })),
    ),
  );
  const [first, second] = lines as [NodeId, NodeId];
  const rep = await openRep({}, await DirectoryStorage.open(await createDirectory()));
  const selectValues = vi.spyOn(EncodedNode.prototype, "selectValues");
  onTestFinished(() => selectValues.mockRestore());
  const createQuery = (name: string) => (reader: TreeReader) =>
    String(reader.queryTotals(`${path}/*/*/*`, { sum: { [name]: "quantity" } })[0]?.sums[name]);
  const totals: string[] = [];
  for (let index = 0; index < 6; index++) {
    rep.watch(createQuery(`live${index}`), (total) => (totals[index] = total));
    rep.read(createQuery(`other${index}`));
  }
  const checkTotal = (expected: string) => {
    expect([...totals, rep.read(createQuery("other5"))]).toEqual(Array(7).fill(expected));
    expect(selectValues.mock.calls.length).toBeLessThan(500);
    selectValues.mockClear();
  };
  selectValues.mockClear();
  await rep.transact((tx) => tx.set(first, "quantity", 6));
  checkTotal("3005");
  await commitTransaction(office, (tx) => tx.set(first, "quantity", 3));
  expect(await syncDevice(rep)).toEqual(["refused"]);
  checkTotal("3002");
  await rep.transact((tx) => {
    tx.delete(second);
    tx.rename(bolt, "bolt-north");
    tx.set(top, "phone", "2");
  });
  checkTotal("3001");
  await rep.transact((tx) => tx.mergeWithChildren(bolt, acme));
  checkTotal("3001");
  expect(rep.read(createQuery("other0"))).toBe("3001");
  expect(selectValues.mock.calls.length).toBeGreaterThan(2900);

  // The second change is large enough to be merged into the packed index.
  for (const changedCount of [0, 5, 2500, 3]) {
    await office.transact((tx) => {
      tx.add(acme, "total", 1);
      lines.slice(0, changedCount).forEach((line) => tx.set(line, "quantity", changedCount));
    });
    const nodes = readAllPages(office, `${path}/*/*/*`, { orderBy: "quantity", limit: 1000 });
    const quantities = nodes.map((node) => Number(node.getDecimal("quantity")));
    expect([nodes.length, new Set(nodes.map(({ id }) => id)).size]).toEqual([3000, 3000]);
    expect(quantities).toEqual(quantities.toSorted((left, right) => left - right));
  }
});

test("keeps a large total across restarts, downloads, refusals and purges", async () => {
  const { office, path, acme, bolt, openRep } = await createTree();
  // A snapshot is JSON, which would escape these characters.
  const secret = createSecret().replace(/["\\]/g, "x");
  const orders = await commitTransaction(office, (tx) =>
    Array.from({ length: 300 }, (_, index) =>
      tx.insert(index < 150 ? acme : bolt, "", { status: index === 0 ? secret : "open" }),
    ),
  );
  const lines: NodeId[] = [];
  for (const part of [orders.slice(0, 100), orders.slice(100, 200), orders.slice(200)]) {
    const insertLines = (tx: TransactionBuilder) =>
      part.flatMap((order) =>
        Array.from({ length: 40 }, () => tx.insert(order, "", { quantity: 1 })),
      );
    lines.push(...(await commitTransaction(office, insertLines)));
  }
  const [first, second] = [lines[40], lines[80]] as [NodeId, NodeId];
  const directory = await createDirectory();
  let rep = await openRep({}, await DirectoryStorage.open(directory));
  const selectValues = vi.spyOn(EncodedNode.prototype, "selectValues");
  onTestFinished(() => selectValues.mockRestore());
  const query = { groupBy: ["../status"], sum: { units: "quantity" } };
  const readTotal = () =>
    rep
      .read((reader) => reader.queryTotals(`${path}/*/*/*`, query))
      .map(({ sums }) => Number(sums.units))
      .sort();
  const restart = async () => {
    await rep.close();
    rep = await openDevice({}, await DirectoryStorage.open(directory));
    selectValues.mockClear();
  };
  await rep.transact((tx) => tx.set(first, "quantity", 6));
  expect(readTotal()).toEqual([11_965, 40]);

  await restart();
  await commitTransaction(office, (tx) => tx.set(first, "quantity", 3));
  await commitTransaction(office, (tx) => lines.slice(-1200).forEach((line) => tx.delete(line)));
  expect(await syncDevice(rep)).toEqual(["refused"]);
  await rep.transact((tx) => tx.delete(second));
  await restart();

  expect(readTotal()).toEqual([10_761, 40]);
  expect(selectValues.mock.calls.length).toBeLessThan(200);
  await commitTransaction(office, (tx) => tx.set(orders[0] ?? acme, "status", "open"));
  await syncDevice(rep);
  await rep.close();
  expect(await listFilesWithText(directory, secret)).toContainEqual(
    expect.stringMatching(/totals$/),
  );
  const local = new LocalState(await DirectoryStorage.open(directory));
  const sum = () => local.read((reader) => reader.queryTotals(`${path}/*/*/*`, query));
  await local.runExclusive(sum);
  await new SyncState(local, false).tryPurgeFiles(local.store.state.homeKey, 1n);
  await local.close();
  expect(await listFilesWithText(directory, secret)).toEqual([]);
  await restart();
  expect(readTotal()).toEqual([10_801]);
  expect(selectValues.mock.calls.length).toBeLessThan(200);
});

test("keeps no value of a total's condition after a purge", async () => {
  const { office, path, acme, openRep } = await createTree();
  const secret = createSecret().replace(/[^a-z0-9]/g, "x");
  for (let orderCount = 0; orderCount < 3; orderCount++) {
    await commitTransaction(office, (tx) => {
      const order = tx.insert(acme, "");
      Array.from({ length: 3500 }, () => tx.insert(order, ""));
    });
  }
  const directory = await createDirectory();
  await (await openRep({}, await DirectoryStorage.open(directory))).close();
  const query = { where: [{ field: "phone", notEquals: secret }] };
  const local = new LocalState(await DirectoryStorage.open(directory));
  await local.runExclusive(() =>
    local.read((reader) => reader.queryTotals(`${path}/*/*/*`, query)),
  );

  await new SyncState(local, false).tryPurgeFiles(local.store.state.homeKey, 1n);
  await local.close();

  expect(await listFilesWithText(directory, secret)).toEqual([]);
  const rep = await openDevice({}, await DirectoryStorage.open(directory));
  const selectValues = vi.spyOn(EncodedNode.prototype, "selectValues");
  onTestFinished(() => selectValues.mockRestore());
  expect(rep.read((reader) => reader.queryTotals(`${path}/*/*/*`, query))[0]?.count).toBe(10_500);
  expect(selectValues.mock.calls.length).toBeLessThan(200);
});

test("live results equal a recomputation after random changes", async () => {
  const { office, path, top, acme, openRep } = await createTree();
  const sales = new RandomSales(`${path}/sales`, acme);
  await commitTransaction(office, (tx) => sales.insertSubtree(tx, top, "sales", 0));
  const rep = await openRep({}, await DirectoryStorage.open(await createDirectory()));
  let live: unknown;
  const setLive = (result: unknown) => (live = result);
  rep.watch((reader) => sales.runQueries(reader), setLive, setLive);
  const checkLive = (step: number) =>
    expect(live, `step ${step}`).toEqual(rep.read((reader) => sales.recomputeResults(reader)));
  const changeNodes = (device: Device) => device.transact((tx) => sales.changeNodes(tx));
  const changeAndAbort = (tx: TransactionBuilder) => {
    sales.changeNodes(tx);
    expect(sales.runQueries(tx.snapshot)).toEqual(sales.recomputeResults(tx.snapshot));
    throw new Error("abort");
  };
  for (let step = 0; step < STEP_COUNT; step++) {
    const action = sales.drawInteger(10);
    if (action < 4) {
      await changeNodes(rep);
    } else if (action === 4) {
      await expect(rep.transact(changeAndAbort)).rejects.toThrow(/^abort$/);
    } else if (action < 7) {
      expect((await rep.sync({ uploadOnly: action === 5 })).isComplete).toBe(true);
    } else {
      await changeNodes(office);
      await syncDevice(office);
    }
    if (action === 7) {
      // The download arrives below pending work that it can contradict.
      await changeNodes(rep);
      let save: Promise<unknown> | undefined;
      const remove = rep.addVerdictListener(() => void (save ??= changeNodes(rep)));
      await rep.sync();
      remove();
      await save;
    }
    if (step === STEP_COUNT / 2) {
      await rep.resetCache();
      checkLive(step);
      await syncDevice(rep);
    }
    checkLive(step);
  }
  expect(rep.getRefusals()).not.toEqual([]);
});

/** A random tree of territories, accounts, orders and lines, with three queries of it. */
class RandomSales {
  #state = Number(process.env.QUERY_SEED ?? 1);

  /** @param counter a node outside the tree, so that each transaction has an operation */
  constructor(
    private readonly top: Path,
    private readonly counter: NodeId,
  ) {}

  drawInteger(bound: number): number {
    this.#state = (this.#state * 48271) % 0x7fffffff;
    return this.#state % bound;
  }

  runQueries(reader: TreeReader) {
    const lines = `${this.top}/*/*/orders/*/*` as const;
    const sum = { revenue: ["quantity", "price"] };
    const groupBy = [{ field: "../date", prefixLength: 7 }, "../../../"];
    const formatGroup = ({ key, count, sums }: TotalsGroup<"revenue">) =>
      `${(key as (string | null)[]).join(" ")} ${count} ${sums.revenue.toString()}`;
    return {
      byMonth: reader.queryTotals(lines, { groupBy, sum }).map(formatGroup),
      byStatus: reader.queryTotals(`${this.top}/**`, { groupBy: ["status"], sum }).map(formatGroup),
      openLines: reader.queryNodes(lines, {
        where: [{ field: "../status", equals: "open" }],
        orderBy: "price",
        search: "1",
        searchFields: ["../../../date"],
        limit: 100_000,
      }).nodes,
    };
  }

  recomputeResults(reader: TreeReader) {
    const getText = (node: TreeNode | undefined, field: string) =>
      (node?.fields.get(field) ?? "") as string;
    const getNumber = (node: TreeNode, field: string) =>
      node.fields.get(field) as Decimal | undefined;
    const sumGroups = (lineages: Lineage[], getKey: (lineage: Lineage) => string) =>
      [...new Set(lineages.map(getKey))].sort().map((key) => {
        const nodes = lineages.filter((each) => getKey(each) === key).map(([node]) => node);
        const revenue = nodes
          .map((node) => getNumber(node, "price")?.multiply(getNumber(node, "quantity") ?? 0))
          .reduce((total: Decimal, amount) => total.add(amount ?? 0), Decimal.ZERO);
        return `${key} ${nodes.length} ${revenue.stripTrailingZeros().toString()}`;
      });
    const lineages = this.#listLineages(reader);
    const lines = lineages.filter(
      (lineage) => lineage.length === LINE_LEVEL + 1 && lineage[2]?.name === "orders",
    );
    const getPrice = (node: TreeNode) => getNumber(node, "price") ?? Decimal.from(-1);
    return {
      byMonth: sumGroups(
        lines,
        ([, order, , account]) => `${getText(order, "date").slice(0, 7)} ${account?.name ?? ""}`,
      ),
      byStatus: sumGroups(lineages, ([node]) => getText(node, "status")),
      openLines: lines
        .filter(([, order]) => getText(order, "status") === "open")
        .filter(([, , , account]) => getText(account, "date").includes("1"))
        .map(([node]) => node)
        .sort((a, b) => getPrice(a).compare(getPrice(b)) || (a.id < b.id ? -1 : 1)),
    };
  }

  changeNodes(tx: TransactionBuilder): void {
    tx.add(this.counter, "total", 1);
    for (let count = 1 + this.drawInteger(3); count > 0; count--) {
      try {
        this.#changeNode(tx, this.#listLineages(tx.snapshot));
      } catch (error) {
        // The guard of a random operation can be false.
        expect(error).toBeInstanceOf(NomadtreeError);
      }
    }
  }

  insertSubtree(tx: TransactionBuilder, parent: NodeId, name: string, level: number): void {
    const node =
      level === 3 ? tx.ensure(parent, "orders") : tx.insert(parent, name, this.#drawFields());
    for (let index = 0; index < (CHILD_COUNTS[level] ?? 0); index++) {
      this.insertSubtree(tx, node, this.#drawName(), level + 1);
    }
  }

  #changeNode(tx: TransactionBuilder, lineages: Lineage[]): void {
    const drawNode = (level: number) => {
      const candidates = lineages.filter(({ length }) => length === level + 1);
      return candidates[this.drawInteger(candidates.length || 1)]?.[0].id;
    };
    const top = tx.resolve(this.top);
    const level = 1 + this.drawInteger(LINE_LEVEL);
    // Most moves and merges stay at their level.
    const otherLevel = this.drawInteger(5) > 0 ? level : 1 + this.drawInteger(LINE_LEVEL);
    const [node, other = top, parent = top] = [level, otherLevel, otherLevel - 1].map(drawNode);
    const action = this.drawInteger(10);
    if (!node || action === 0 || lineages.length < 300) {
      this.insertSubtree(tx, parent, this.#drawName(), otherLevel);
    } else if (action < 3) {
      Object.entries(this.#drawFields()).forEach(([field, value]) => tx.set(node, field, value));
    } else if (action === 3) {
      tx.set(node, "price", null);
    } else if (action === 4) {
      tx.rename(node, this.drawInteger(2) ? "orders" : this.#drawName());
    } else if (action < 7) {
      tx.move(node, parent);
    } else if (action === 7) {
      tx.delete(node);
    } else if (action === 8) {
      tx.mergeWithChildren(node, other);
    } else {
      const account = drawNode(2) ?? top;
      tx.delete(tx.ensure(account, "orders"));
      this.insertSubtree(tx, tx.ensure(account, "orders"), this.#drawName(), 4);
    }
  }

  #listLineages(reader: TreeReader): Lineage[] {
    const top = reader.findNode(this.top);
    const lineages: Lineage[] = top ? [[top]] : [];
    for (const lineage of lineages) {
      reader.getChildren(lineage[0].id).forEach((child) => lineages.push([child, ...lineage]));
    }
    return lineages;
  }

  #drawFields() {
    return {
      date: `2027-0${1 + this.drawInteger(3)}-0${1 + this.drawInteger(2)}`,
      status: this.drawInteger(3) > 0 ? "open" : "hold",
      quantity: this.drawInteger(20) - 5,
      price: Decimal.from(`0.${"0".repeat(this.drawInteger(3))}1`).multiply(this.drawInteger(1000)),
    };
  }

  #drawName(): string {
    return `n${this.drawInteger(0x7fffffff)}`;
  }
}

/** A node, and then its ancestors up to the top. */
type Lineage = [TreeNode, ...TreeNode[]];
