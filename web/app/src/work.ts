/** Describes queued and refused transactions in the rep's terms. */
import {
  Decimal,
  findCreatedNode,
  type Device,
  type NodeId,
  type Operation,
  type Refusal,
  type Transaction,
} from "@nomadtree/sdk";
import { formatMoney } from "./format.js";
import { DETAIL_LABELS, listOrders, type DetailField } from "./sales.js";

export interface Work {
  readonly title: string;
  /** What the rep entered. */
  readonly content: string;
  readonly account: NodeId | undefined;
  /** The title that the account had, for an order or a note. */
  readonly customer?: string;
  /** Set for an edit of an account's detail. */
  readonly edit?: { readonly field: DetailField; readonly operationIndex: number };
}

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
  const [set] = listOperations(transaction, "set");
  if (label === "order" && first?.total instanceof Decimal) {
    const items = lines.map((line) => `${toText(line.quantity)} × ${toText(line.title)}`);
    const content = `${items.join(", ")} · ${formatMoney(first.total)}`;
    return { title: `Order ${businessKey}`, content, account, customer };
  }
  if (label === "note") {
    return { title: "Visit note", content: toText(first?.text), account, customer };
  }
  if (label === "detail" && set) {
    const field = set.field as DetailField;
    const edit = { field, operationIndex: transaction.operations.indexOf(set) };
    return {
      title: `${DETAIL_LABELS[field]} change`,
      content: toText(set.value),
      account: set.node,
      edit,
    };
  }
  return { title: "Discarding a change", content: businessKey, account: undefined };
}

/** Describes the hold and the backorders that the operations at `fallbackIndexes` recorded. */
export function describeFallbacks(order: Transaction, fallbackIndexes: readonly number[]): string {
  const findTitle = (line: NodeId) => {
    const insert = order.operations.find(
      (operation, index) => findCreatedNode(order.id, index, operation) === line,
    );
    return insert?.op === "insert" ? toText(insert.fields.title) : "A product";
  };
  return fallbackIndexes
    .map((index) => order.operations[index])
    .flatMap((operation) => (operation?.op === "add" ? operation.otherwise : []))
    .map(({ node, field }) =>
      field === "backorder"
        ? `${findTitle(node)} is on backorder: there was too little stock.`
        : "The order is on hold: the account had too little credit.",
    )
    .join("\n");
}

export function listFailedWork(device: Device): Refusal[] {
  return device.getRefusals().filter(({ transaction }) => !isCommittedOrder(device, transaction));
}

/** A download can contain the office's retry of an order one sync before its resolution arrives. */
function isCommittedOrder(device: Device, transaction: Transaction): boolean {
  const { label, businessKey } = transaction.metadata;
  const { account } = describeWork(transaction);
  const orders =
    label === "order" && account ? device.read((reader) => listOrders(reader, account)) : [];
  return orders.some(({ number, isCommitted }) => number === businessKey && isCommitted);
}
