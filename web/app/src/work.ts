/** Describes queued and refused transactions in the rep's terms. */
import {
  Decimal,
  findCreatedNode,
  type Device,
  type Insert,
  type NodeId,
  type Operation,
  type Refusal,
  type Transaction,
  type TreeNode,
  type TreeReader,
} from "@nomadtree/sdk";
import { formatMoney } from "./format.js";
import { DETAIL_LABELS, type DetailField, type Order } from "./sales.js";

export interface Work {
  readonly title: string;
  /** What the rep entered. */
  readonly content: string;
  readonly account: NodeId | undefined;
  /** The title that the account had. */
  readonly customer?: string;
  /** The node of an order or a note, which all attempts share. */
  readonly node?: NodeId;
  /** Set for an edit of an account's detail. */
  readonly edit?: { readonly field: DetailField; readonly operationIndex: number };
}

const HOLD_TEXT = "The order is on hold: the account had too little credit.";

/** By label, for a dismissal and for transactions whose operations are missing. */
const OTHER_TITLES: Record<string, string> = {
  dismissal: "Discarding a change",
  damaged: "Damaged entry",
  order: "Order",
};

function listOperations<Kind extends Operation["op"]>({ operations }: Transaction, kind: Kind) {
  return operations.filter(
    (operation): operation is Operation & { op: Kind } => operation.op === kind,
  );
}

export function toText(value: unknown): string {
  return typeof value === "string" || value instanceof Decimal ? value.toString() : "";
}

export function describeWork(transaction: Transaction): Work {
  const { label, businessKey } = transaction.metadata;
  const account = listOperations(transaction, "ensure")[0]?.parent;
  const [first, ...lines] = listOperations(transaction, "insert").map(({ fields }) => fields);
  const customer = toText(first?.customer);
  const node = transaction.operations
    .map((operation, index) =>
      operation.op === "insert" ? findCreatedNode(transaction.id, index, operation) : undefined,
    )
    .find((id) => id !== undefined);
  const [set] = listOperations(transaction, "set");
  if (label === "order" && first?.total instanceof Decimal) {
    const content = formatOrder(lines, first.total);
    return { title: `Order ${businessKey}`, content, account, customer, node };
  }
  if (label === "note") {
    return { title: "Visit note", content: toText(first?.text), account, customer, node };
  }
  if (label === "detail" && set) {
    const field = set.field as DetailField;
    const edit = { field, operationIndex: transaction.operations.indexOf(set) };
    return {
      title: `${DETAIL_LABELS[field]} change`,
      content: toText(set.value),
      account: set.node,
      customer: businessKey,
      edit,
    };
  }
  return { title: OTHER_TITLES[label] ?? "Entry", content: businessKey, account: undefined };
}

export function formatOrder(
  lines: readonly { quantity?: unknown; title?: unknown }[],
  total: Decimal | undefined,
): string {
  const items = lines.map((line) => `${toText(line.quantity)} × ${toText(line.title)}`);
  return `${items.join(", ")} · ${formatMoney(total)}`;
}

function describeBackorder(title: string): string {
  return `${title} is on backorder: there was too little stock.`;
}

/** Returns one sentence for each backorder of `order`, and one for its hold. */
export function describeShortages({ lines, isOnHold }: Order): string[] {
  const backorders = lines.filter(({ isBackorder }) => isBackorder);
  return [
    ...backorders.map(({ title }) => describeBackorder(title)),
    ...(isOnHold ? [HOLD_TEXT] : []),
  ];
}

/** Returns undefined unless `transaction` inserts `node`. */
function findInsertedFields(transaction: Transaction, node: NodeId): Insert["fields"] | undefined {
  const insert = transaction.operations.find(
    (operation, index) => findCreatedNode(transaction.id, index, operation) === node,
  );
  return insert?.op === "insert" ? insert.fields : undefined;
}

/** Describes the hold and the backorders that `order` wrote, directly or at `fallbackIndexes`. */
export function describeFallbacks(order: Transaction, fallbackIndexes: readonly number[]): string {
  const findTitle = (line: NodeId) => {
    const fields = findInsertedFields(order, line);
    return fields ? toText(fields.title) : "A product";
  };
  return order.operations
    .flatMap((operation, index) => {
      if (operation.op === "set" && operation.field === "backorder") {
        return [operation];
      }
      return operation.op === "add" && fallbackIndexes.includes(index) ? operation.otherwise : [];
    })
    .map(({ node, field }) =>
      field === "backorder" ? describeBackorder(findTitle(node)) : HOLD_TEXT,
    )
    .join("\n");
}

export function findCommittedNode(reader: TreeReader, work: Work): TreeNode | undefined {
  const node = work.node && reader.findNode(work.node);
  return node?.validFrom ? node : undefined;
}

/** Such work has failed although some of its effects, possibly its node, are committed. */
export function isPartlyLost({ verdict }: Refusal): boolean {
  return verdict.status === "invalid" && verdict.error.code === "PARTLY_LOST";
}

/** A download can contain the office's retry one sync before its resolution arrives. */
export function listFailedWork(device: Device): Refusal[] {
  return device
    .getRefusals()
    .filter(
      (refusal) =>
        isPartlyLost(refusal) ||
        !device.read((reader) => findCommittedNode(reader, describeWork(refusal.transaction))),
    );
}

/**
 * Runs `save`, which writes `field` of `account`, and dismisses the refused edits that it replaces:
 * those before `retried`, or all of that field if `save` is no retry.
 */
export async function saveEdit(
  device: Device,
  { account, field, retried }: { account: NodeId; field: DetailField; retried?: Transaction },
  save: () => Promise<unknown>,
): Promise<void> {
  const failed = device.getRefusals().map(({ transaction }) => transaction);
  const endIndex = retried ? failed.findIndex(({ id }) => id === retried.id) : failed.length;
  const replaced = failed.filter((transaction, index) => {
    const work = describeWork(transaction);
    return index < endIndex && work.account === account && work.edit?.field === field;
  });
  await save();
  // The edit is saved. A dismissal that fails only leaves its card in the outbox.
  await Promise.allSettled(replaced.map(({ id }) => device.dismiss(id)));
}
