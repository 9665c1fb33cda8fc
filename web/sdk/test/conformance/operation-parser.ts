import { isLosslessNumber, type LosslessNumber } from "lossless-json";
import {
  Decimal,
  parseNodeId,
  ROOT_ID,
  type Fallback,
  type NodeId,
  type OrderedInput,
  type Placement,
  type TransactionBuilder,
  type Value,
} from "../../src/index.js";

type JsonValue = string | boolean | null | LosslessNumber | { ref: string; pinned?: boolean };

/** The keys of all operations of docs/reference/device.md. Each kind uses some of them. */
export interface JsonOperation {
  op: string;
  node: string;
  parent: string;
  into: string;
  target: string;
  field: string;
  value: JsonValue;
  delta: LosslessNumber;
  name?: string;
  fields?: Record<string, JsonValue>;
  placement?: Placement;
  as?: string;
  pinned?: boolean;
  withChildren?: boolean;
  equals?: JsonValue;
  min?: JsonValue;
  max?: JsonValue;
  otherwise?: JsonOperation[];
}

/** Calls the builder's methods, and returns the nodes that `as` labelled. */
export function appendOperations(tx: TransactionBuilder, operations: JsonOperation[]) {
  const labels: Record<string, NodeId> = {};
  const toNode = (text: string) =>
    text.startsWith("/")
      ? tx.resolve(text as `/${string}`)
      : (labels[text.slice(1)] ?? parseNodeId(text));
  const toValue = (json: JsonValue): Value => {
    if (isLosslessNumber(json)) {
      return Decimal.from(json.value);
    }
    return typeof json === "object" && json !== null
      ? { ref: toNode(json.ref), pinned: json.pinned ?? false }
      : json;
  };
  const toBound = (json: JsonValue | undefined) =>
    json === undefined ? undefined : (toValue(json) as OrderedInput);
  const toFallback = ({ node, field, value }: JsonOperation): Fallback => ({
    node: toNode(node),
    field,
    value: toValue(value),
  });

  for (const json of operations) {
    const { op, field, name = "" } = json;
    const node = "node" in json ? toNode(json.node) : ROOT_ID;
    const otherwise = json.otherwise?.map(toFallback);
    const bounds = { min: toBound(json.min), max: toBound(json.max), otherwise };
    const fields = Object.entries(json.fields ?? {}).map(([k, v]) => [k, toValue(v)] as const);
    const appenders: Record<string, () => unknown> = {
      insert: () =>
        tx.insert(toNode(json.parent), name, Object.fromEntries(fields), json.placement),
      ensure: () => tx.ensure(toNode(json.parent), name),
      set: () => tx.set(node, field, toValue(json.value)),
      repoint: () => tx.repoint(node, field, { ref: toNode(json.target), pinned: !!json.pinned }),
      move: () => tx.move(node, toNode(json.parent)),
      rename: () => tx.rename(node, name),
      add: () => tx.add(node, field, json.delta.value, bounds),
      max: () => tx.max(node, field, toValue(json.value) as OrderedInput),
      min: () => tx.min(node, field, toValue(json.value) as OrderedInput),
      delete: () => tx.delete(node),
      expect: () =>
        json.equals === undefined
          ? tx.expectWithin(node, field, bounds)
          : tx.expectEquals(node, field, toValue(json.equals), otherwise),
      expectChildren: () => tx.expectChildren(node),
      merge: () => tx[json.withChildren ? "mergeWithChildren" : "merge"](node, toNode(json.into)),
    };
    const createdNode = appenders[op]?.();
    if (json.as) {
      labels[json.as] = createdNode as NodeId;
    }
  }
  return labels;
}
