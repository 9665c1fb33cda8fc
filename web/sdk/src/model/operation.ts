import type { Decimal } from "./decimal.js";
import { getEnsuredId, getInsertedId, type NodeId, type TransactionId } from "./ids.js";
import { isReference, type Reference, type Value } from "./values.js";

export interface FieldWrite {
  readonly node: NodeId;
  readonly field: string;
  readonly value: Value;
}

/** 32 hexadecimal digits that stand for what a view displayed; see docs/concepts/validation.md. */
export type ObservedHash = string;

export interface Overwrite extends FieldWrite {
  readonly op: "set" | "repoint";
  /** The displayed value. Both this and `observedHash` are undefined if it was not carried. */
  readonly observed?: Value | undefined;
  /** In place of a long text. */
  readonly observedHash?: ObservedHash | undefined;
}

export interface Insert {
  readonly op: "insert";
  readonly parent: NodeId;
  readonly name: string;
  readonly fields: Readonly<Record<string, Value>>;
  /** 16 hexadecimal digits. Undefined means the parent's. */
  readonly placementKey?: string | undefined;
  /** Only in a retry, whose nodes keep the IDs of the first attempt. */
  readonly id?: NodeId | undefined;
}

export interface Add {
  readonly op: "add";
  readonly node: NodeId;
  readonly field: string;
  readonly delta: Decimal;
  readonly min?: Decimal | undefined;
  readonly max?: Decimal | undefined;
  readonly otherwise: readonly FieldWrite[];
  /** With `otherwise`: whether the view showed its effect. */
  readonly predictsFallback?: boolean | undefined;
}

/** Has either `equals`, or one or both bounds. */
export interface Expect {
  readonly op: "expect";
  readonly node: NodeId;
  readonly field: string;
  readonly equals?: Value | undefined;
  readonly min?: Value | undefined;
  readonly max?: Value | undefined;
  readonly otherwise: readonly FieldWrite[];
  /** With `otherwise`: whether the view showed its effect. */
  readonly predictsFallback?: boolean | undefined;
}

/** An operation that reads or writes one field. */
export type FieldOperation =
  Overwrite | (FieldWrite & { readonly op: "max" | "min" }) | Add | Expect;

export interface Move {
  readonly op: "move";
  readonly node: NodeId;
  readonly parent: NodeId;
  /** Undefined if the view did not carry the node. */
  readonly observedParent?: NodeId | undefined;
}

export interface Rename {
  readonly op: "rename";
  readonly node: NodeId;
  readonly name: string;
  /** Undefined if the view did not carry the node. */
  readonly observedName?: string | undefined;
}

export interface ExpectChildren {
  readonly op: "expectChildren";
  readonly node: NodeId;
  readonly observedHash?: ObservedHash | undefined;
}

/** A `delete` or `merge`. */
export type Ending = {
  readonly node: NodeId;
  /** Of the facts that the operation discarded in the view. */
  readonly observedHash?: ObservedHash | undefined;
  readonly observedNodes?: readonly NodeId[];
} & (
  | {
      readonly op: "delete";
      /** Whether the view carried all fields and children in the subtree. */
      readonly carriesSubtree?: boolean | undefined;
    }
  | { readonly op: "merge"; readonly into: NodeId; readonly withChildren: boolean }
);

/** The SDK sets the `observed` and `predictsFallback` properties from the local view. */
export type Operation = (
  | FieldOperation
  | Insert
  | { readonly op: "ensure"; readonly parent: NodeId; readonly name: string }
  | Move
  | Rename
  | ExpectChildren
  | Ending
  | { readonly op: "resolve"; readonly transaction: TransactionId; readonly dismissed: boolean }
) & {
  /** A retry copied it, so it overwrites or discards only what equals its observed properties. */
  readonly isReplayed?: boolean | undefined;
  /** An erasure has replaced its operands with placeholders, so it writes nothing. */
  readonly isErased?: true;
};

/** Returns the node that an `insert` or `ensure` yields, or undefined for other kinds. */
export function findCreatedNode(
  transaction: TransactionId,
  index: number,
  operation: Operation,
): NodeId | undefined {
  if (operation.op === "ensure") {
    return getEnsuredId(operation.parent, operation.name);
  }
  return operation.op === "insert"
    ? (operation.id ?? getInsertedId(transaction, index, operation))
    : undefined;
}

/** Returns every node that `operation` names or refers to. */
export function listNodes(operation: Operation): NodeId[] {
  const nodes: NodeId[] = [];
  mapNodes(operation, (node) => {
    nodes.push(node);
    return node;
  });
  return nodes;
}

/** Maps every node ID, including the targets of references. */
export function mapNodes(
  operation: Operation,
  mapId: (id: NodeId) => NodeId,
  mapPinnedId = mapId,
): Operation {
  const mapped = mapReferences(operation, (value) => ({
    ...value,
    ref: (value.pinned ? mapPinnedId : mapId)(value.ref),
  }));
  return {
    ...mapped,
    ...("node" in mapped && { node: mapId(mapped.node) }),
    ...("parent" in mapped && { parent: mapId(mapped.parent) }),
    ...("into" in mapped && { into: mapId(mapped.into) }),
    ...("otherwise" in mapped && {
      otherwise: mapped.otherwise.map((write) => ({ ...write, node: mapId(write.node) })),
    }),
  };
}

export function mapReferences(
  operation: Operation,
  mapReference: (reference: Reference) => Reference,
): Operation {
  const mapValue = <T>(value: T) => (isReference(value) ? mapReference(value) : value);
  const mapWrite = <T extends FieldWrite>(write: T) => ({ ...write, value: mapValue(write.value) });
  switch (operation.op) {
    case "insert": {
      const fields = Object.entries(operation.fields).map(
        ([name, value]) => [name, mapValue(value)] as const,
      );
      return { ...operation, fields: Object.fromEntries(fields) };
    }
    case "set":
    case "repoint":
      return mapWrite(operation);
    case "add":
      return { ...operation, otherwise: operation.otherwise.map(mapWrite) };
    case "expect":
      return {
        ...operation,
        equals: mapValue(operation.equals),
        otherwise: operation.otherwise.map(mapWrite),
      };
    default:
      return operation;
  }
}
