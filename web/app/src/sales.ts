/**
 * The app's queries and transactions. docs/concepts/modeling.md explains why they commute.
 *
 *     /sales/accounts/NAME    title, city, contact, phone, credit, revenue
 *       notes/NUMBER          text, photo (an attachment), customer, author, time
 *       orders/NUMBER         status, total, customer, author, time
 *         1, 2, …             title, quantity, price, product (pinned), backorder
 *     /sales/products/SKU     title, unit, price, stock (a reference)
 *     /sales/stock/SKU        available
 */
import {
  createPinnedReference,
  Decimal,
  findAttachment,
  NODE_NAME,
  parseNodeId,
  type Device,
  type NodeId,
  type TransactionBuilder,
  type TreeNode,
  type TreeReader,
} from "@nomadtree/sdk";
import { readAmount, readDecimal, readReference, readText } from "./fields.js";

export const DETAIL_LABELS = { contact: "Contact", phone: "Phone" };
export type DetailField = keyof typeof DETAIL_LABELS;

export type Account = ReturnType<typeof toAccount>;
export type Product = ReturnType<typeof toProduct>;
export type Order = ReturnType<typeof toOrder>;

export interface OrderLine {
  readonly product: Product;
  readonly quantity: number;
}

/** In code points, so that it fits the limit of 1,024 bytes. */
const MAX_BUSINESS_KEY_LENGTH = 200;

const ORDER_NUMBER_DIGITS = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";

function toAccount(node: TreeNode) {
  return {
    id: node.id,
    title: readText(node, "title") ?? node.name,
    city: readText(node, "city") ?? "",
    contact: readText(node, "contact") ?? "",
    phone: readText(node, "phone") ?? "",
    credit: readAmount(node, "credit"),
    revenue: readAmount(node, "revenue"),
  };
}

/** A node has a `validFrom` once the server has committed its insert. */
function toEntry(node: TreeNode) {
  const author = readText(node, "author") ?? "";
  return { id: node.id, author, time: readText(node, "time") ?? "", isCommitted: !!node.validFrom };
}

function listChildren(reader: TreeReader, container: TreeNode | undefined): TreeNode[] {
  return container ? reader.getChildren(container.id) : [];
}

function listNewestFirst(reader: TreeReader, account: NodeId, name: string): TreeNode[] {
  const children = listChildren(reader, reader.findNode(account));
  const nodes = listChildren(
    reader,
    children.find((child) => child.name === name),
  );
  return nodes.sort((left, right) => toEntry(right).time.localeCompare(toEntry(left).time));
}

export function listAccounts(reader: TreeReader): Account[] {
  const accounts = listChildren(reader, reader.findNode("/sales/accounts")).map(toAccount);
  return accounts.sort((left, right) => left.title.localeCompare(right.title));
}

function toProduct(reader: TreeReader, node: TreeNode) {
  const reference = readReference(node, "stock");
  const stock = reference && reader.findNode(reference);
  return {
    id: node.id,
    title: readText(node, "title") ?? node.name,
    unit: readText(node, "unit") ?? "",
    price: readDecimal(node, "price"),
    stock: stock?.id,
    available: readAmount(stock, "available"),
  };
}

/** Returns the first `limit` products by title whose title or SKU has the words of `search`. */
export function searchProducts(reader: TreeReader, search: string, limit: number) {
  const query = { orderBy: "title", search, searchFields: ["title", NODE_NAME], limit };
  const container = reader.findNode("/sales/products");
  const page = container && reader.queryChildren(container.id, query);
  return {
    products: page?.nodes.map((node) => toProduct(reader, node)) ?? [],
    hasMore: page?.next !== undefined,
  };
}

/** Returns those of `ids` that are still products. */
export function findProducts(reader: TreeReader, ids: readonly string[]): Product[] {
  const container = reader.findNode("/sales/products");
  return ids.flatMap((id) => {
    const node = reader.findNode(parseNodeId(id));
    return node && node.parent === container?.id ? toProduct(reader, node) : [];
  });
}

export function toOrder(reader: TreeReader, node: TreeNode) {
  return {
    ...toEntry(node),
    number: node.name,
    total: readAmount(node, "total"),
    isOnHold: readText(node, "status") === "hold",
    lines: reader.getChildren(node.id).map((line) => ({
      title: readText(line, "title") ?? "",
      quantity: readText(line, "quantity") ?? "0",
      isBackorder: line.fields.get("backorder") === true,
    })),
  };
}

export function listOrders(reader: TreeReader, account: NodeId): Order[] {
  return listNewestFirst(reader, account, "orders").map((node) => toOrder(reader, node));
}

/** The first and the last millisecond of a month, in the format of an entry's `time`. */
export interface Month {
  readonly min: string;
  readonly max: string;
}

/** Returns the month in the tablet's time zone, in which the app shows all times. */
export function getCurrentMonth(): Month {
  const now = new Date();
  const start = new Date(now.getFullYear(), now.getMonth());
  const nextStart = new Date(now.getFullYear(), now.getMonth() + 1);
  return { min: start.toISOString(), max: new Date(nextStart.getTime() - 1).toISOString() };
}

/** Counts and sums the orders of all accounts in `month`. */
export function sumMonth(reader: TreeReader, month: Month) {
  const [totals] = reader.queryTotals("/sales/accounts/*/orders/*", {
    where: [{ field: "time", ...month }],
    sum: { total: "total" },
  });
  return { count: totals?.count, total: totals?.invalidCount ? undefined : totals?.sums.total };
}

export function listNotes(reader: TreeReader, account: NodeId) {
  return listNewestFirst(reader, account, "notes").map((node) => ({
    ...toEntry(node),
    text: readText(node, "text") ?? "",
    photo: findAttachment(node.fields.get("photo")),
    number: node.name,
  }));
}

/** Returns undefined if a price is not a number. */
export function computeTotal(lines: readonly OrderLine[]): Decimal | undefined {
  const amounts = lines.map(({ product, quantity }) => product.price?.multiply(quantity));
  return amounts.reduce((sum, amount) => amount && sum?.add(amount), Decimal.ZERO);
}

/** The copied title says whom refused work was for, after its account has gone. */
function describeEntry(tx: TransactionBuilder, account: NodeId, author: string) {
  const customer = toAccount(tx.snapshot.getNode(account)).title;
  return { customer, author, time: new Date().toISOString() };
}

export function createEntryNumber(): string {
  const digits = [...crypto.getRandomValues(new Uint8Array(8))].map((byte) =>
    ORDER_NUMBER_DIGITS.charAt(byte % ORDER_NUMBER_DIGITS.length),
  );
  return digits.toSpliced(4, 0, "-").join("");
}

class DuplicateEntryError extends Error {}

function checkUnsaved(entries: readonly { number: string }[], number: string): void {
  if (entries.some((entry) => entry.number === number)) {
    throw new DuplicateEntryError(`entry ${number} is already saved`);
  }
}

/** Saves an order or a note, unless another tab has saved the same draft. */
export async function saveEntry(
  device: Device,
  body: (tx: TransactionBuilder) => void,
): Promise<void> {
  try {
    await device.transact(body);
  } catch (error) {
    if (!(error instanceof DuplicateEntryError)) {
      throw error;
    }
  }
}

/** Too little stock makes a backorder, and too little credit a hold. Neither refuses the order. */
export function placeOrder(
  tx: TransactionBuilder,
  account: NodeId,
  lines: readonly OrderLine[],
  author: string,
  number: string,
): void {
  checkUnsaved(listOrders(tx.snapshot, account), number);
  const total = computeTotal(lines);
  if (!total) {
    const title = lines.find(({ product }) => !product.price)?.product.title;
    throw new Error(`the price of ${title} is not a number`);
  }
  tx.setMetadata("order", number);
  const order = tx.insert(tx.ensure(account, "orders"), number, {
    status: "open",
    total,
    ...describeEntry(tx, account, author),
  });
  lines.forEach(({ product: { id, title, price = null, stock }, quantity }, index) => {
    const fields = { title, quantity, price, product: createPinnedReference(id) };
    const line = tx.insert(order, String(index + 1), fields);
    if (stock) {
      const otherwise = [{ node: line, field: "backorder", value: true }];
      tx.add(stock, "available", -quantity, { min: 0, otherwise });
    } else {
      tx.set(line, "backorder", true);
    }
  });
  const otherwise = [{ node: order, field: "status", value: "hold" }];
  tx.add(account, "credit", total.negate(), { min: 0, otherwise });
  tx.add(account, "revenue", total);
}

export function addNote(
  tx: TransactionBuilder,
  account: NodeId,
  text: string,
  author: string,
  number: string,
) {
  checkUnsaved(listNotes(tx.snapshot, account), number);
  tx.setMetadata("note");
  return tx.insert(tx.ensure(account, "notes"), number, {
    text,
    ...describeEntry(tx, account, author),
  });
}

export function addPhoto(
  tx: TransactionBuilder,
  account: NodeId,
  photo: Uint8Array,
  author: string,
) {
  tx.attach(addNote(tx, account, "Photo", author, createEntryNumber()), "photo", photo);
}

/** Two reps' values for one field are a true conflict, so each edit is a transaction of its own. */
export function editDetail(
  tx: TransactionBuilder,
  account: Account,
  field: DetailField,
  value: string,
) {
  // The key says whom a refused edit was for, after its account has gone.
  tx.setMetadata("detail", Array.from(account.title).slice(0, MAX_BUSINESS_KEY_LENGTH).join(""));
  tx.set(account.id, field, value);
}
