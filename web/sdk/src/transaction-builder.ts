import { createAttachment, type Attachment } from "./attachments/attachment.js";
import { splitContent } from "./attachments/outbox-attachments.js";
import { Decimal, type DecimalInput } from "./model/decimal.js";
import { drawPlacementKey, type NodeId, type Placement } from "./model/ids.js";
import { normalizeName } from "./model/node-names.js";
import type { FieldWrite, Operation } from "./model/operation.js";
import { toValue, type Reference, type Value, type ValueInput } from "./model/values.js";
import type { TransactionDraft } from "./view/transaction-draft.js";
import { createNotCarried, type TreeNode } from "./view/tree-node.js";
import type { TreeReader } from "./view/tree-reader.js";
import { findValue } from "./view/view-node.js";

/** A `set` that runs, instead of a refusal, if a bound or predicate fails. */
export interface Fallback {
  /** A node that the same transaction inserted earlier. */
  readonly node: NodeId;
  readonly field: string;
  readonly value: ValueInput;
}

/** Inclusive bounds, and the fallbacks for a value outside them. */
export interface Bounds<T> {
  readonly min?: T;
  readonly max?: T;
  readonly otherwise?: readonly Fallback[];
}

/** A number, or a string that is compared as text. */
export type OrderedInput = Decimal | bigint | number | string;

export type Appender = (operation: Operation) => NodeId | undefined;

/**
 * The operations of one transaction. It is valid only inside the callback that received it.
 *
 * Each operation is checked against the local view, including the transaction's earlier operations.
 * If its guard is false it throws a `GuardError` and has no effect. An operation on data that the
 * device does not carry is left to the server.
 */
export class TransactionBuilder {
  readonly #draft: TransactionDraft;
  readonly #appender: Appender;

  constructor(
    draft: TransactionDraft,
    appender: Appender = (operation) => draft.append(operation),
  ) {
    this.#draft = draft;
    this.#appender = appender;
  }

  /** Snapshot reads, which record nothing: a concurrent change refuses nothing. */
  get snapshot(): TreeReader {
    return this.#draft.reader;
  }

  /** Sets a label, and the key by which support finds the transaction. */
  setMetadata(label: string, businessKey = ""): void {
    this.#draft.reader.checkOpen();
    this.#draft.metadata = { label, businessKey };
  }

  /** Returns the node at `path`. Operations follow that node wherever it moves. */
  resolve(path: `/${string}`): NodeId {
    return this.#draft.reader.getViewNode(path).id;
  }

  /** Reads a field, and records that the transaction is refused if it has another value. */
  readValidated(node: NodeId, field: string): Value {
    const value = findValue(this.#draft.reader.getViewNode(node), field);
    if (value === undefined) {
      throw createNotCarried(`field "${field}" of node ${node}`);
    }
    this.expectEquals(node, field, value);
    return value;
  }

  /** Reads the children, and records that the transaction is refused if their set differs. */
  readValidatedChildren(node: NodeId): TreeNode[] {
    this.expectChildren(node);
    return this.snapshot.getChildren(node);
  }

  /** Creates a node. An empty `name` makes it unnamed, and a null field is left out. */
  insert(
    parent: NodeId,
    name: string,
    fields: Readonly<Record<string, ValueInput>> | ReadonlyMap<string, ValueInput> = {},
    placement: Placement = "inherit",
  ): NodeId {
    const entries = Symbol.iterator in fields ? [...fields] : Object.entries(fields);
    const presentFields = entries
      .filter(([, value]) => value !== null)
      .map(([field, value]) => [field, toValue(value)] as const);
    const placementKey = drawPlacementKey(parent, placement);
    return this.#create({
      op: "insert",
      parent,
      name: this.#draft.reader.selectChildName(parent, name),
      fields: Object.fromEntries(presentFields),
      placementKey,
    });
  }

  /** Gets or creates the child called `name`. Concurrent calls yield the same node. */
  ensure(parent: NodeId, name: string): NodeId {
    const spelling = this.#draft.reader.selectChildName(parent, name);
    return this.#create({ op: "ensure", parent, name: spelling });
  }

  /**
   * Saves a copy of `content` with the transaction, and `set`s the field to the result's `value`.
   * `Device.uploadAttachments` sends the content once the transaction has a verdict.
   */
  attach(node: NodeId, field: string, content: Uint8Array): Attachment {
    const attachment = createAttachment(node, field, content);
    this.set(node, field, attachment.value);
    this.#draft.contents.set(attachment.value, splitContent(content));
    return attachment;
  }

  /** Overwrites a field. It is refused if someone else has given the field another value. */
  set(node: NodeId, field: string, value: ValueInput): void {
    this.append({ op: "set", node, field, value: toValue(value) });
  }

  repoint(node: NodeId, field: string, reference: Reference): void {
    this.append({ op: "repoint", node, field, value: toValue(reference) });
  }

  move(node: NodeId, parent: NodeId): void {
    this.append({ op: "move", node, parent });
  }

  /** An empty `name` removes the name. */
  rename(node: NodeId, name: string): void {
    this.append({ op: "rename", node, name: normalizeName(name) });
  }

  /**
   * Adds to a number; an absent field counts as 0. It commutes with other additions. If the result
   * is outside `bounds`, their fallbacks run instead, or the transaction is refused.
   */
  add(node: NodeId, field: string, delta: DecimalInput, bounds: Bounds<DecimalInput> = {}): void {
    const converted = convertBounds(bounds, (bound) => Decimal.from(bound));
    this.append({ op: "add", node, field, delta: Decimal.from(delta), ...converted });
  }

  /** Raises a number or string to `value`, if it is lower or absent. */
  max(node: NodeId, field: string, value: OrderedInput): void {
    this.append({ op: "max", node, field, value: toValue(value) });
  }

  /** Lowers a number or string to `value`, if it is higher or absent. */
  min(node: NodeId, field: string, value: OrderedInput): void {
    this.append({ op: "min", node, field, value: toValue(value) });
  }

  /** Ends a subtree. It is refused if the subtree holds a change that this device has not seen. */
  delete(node: NodeId): void {
    this.append({ op: "delete", node });
  }

  /** Requires a field to equal `value` at commit; else runs `otherwise`, or is refused. */
  expectEquals(
    node: NodeId,
    field: string,
    value: ValueInput,
    otherwise: readonly Fallback[] = [],
  ): void {
    const equals = toValue(value);
    this.append({ op: "expect", node, field, equals, otherwise: otherwise.map(toFieldWrite) });
  }

  /** Requires a field to be within `bounds` at commit; else runs their fallbacks, or is refused. */
  expectWithin(node: NodeId, field: string, bounds: Bounds<OrderedInput>): void {
    this.append({ op: "expect", node, field, ...convertBounds(bounds, toValue) });
  }

  /** Requires the set of children at commit to be the one that the device shows. */
  expectChildren(node: NodeId): void {
    this.append({ op: "expectChildren", node });
  }

  /** Ends `node` with its subtree. The server forwards other devices' work on it to `into`. */
  merge(node: NodeId, into: NodeId): void {
    this.append({ op: "merge", node, into, withChildren: false });
  }

  /**
   * Moves the children of `node` under `into`, and merges `node`. Children with the same name are
   * combined in the same way. Where both sides have a node, the fields of `into`'s side survive.
   * The server does this on the tree of the commit, so children that the device lacks move too.
   */
  mergeWithChildren(node: NodeId, into: NodeId): void {
    this.append({ op: "merge", node, into, withChildren: true });
  }

  /**
   * Adds an operation, with what the view displays as its observed properties. Returns the node that
   * an insert or ensure yields.
   */
  append(operation: Operation): NodeId | undefined {
    const ordinary = operation.isReplayed ? { ...operation, isReplayed: false } : operation;
    return this.#appender(ordinary.op === "insert" ? { ...ordinary, id: undefined } : ordinary);
  }

  #create(operation: Operation): NodeId {
    const node = this.append(operation);
    if (node === undefined) {
      throw new Error(`${operation.op} yielded no node`);
    }
    return node;
  }
}

function convertBounds<T, R>({ min, max, otherwise = [] }: Bounds<T>, convert: (bound: T) => R) {
  return {
    min: min === undefined ? undefined : convert(min),
    max: max === undefined ? undefined : convert(max),
    otherwise: otherwise.map(toFieldWrite),
  };
}

function toFieldWrite({ node, field, value }: Fallback): FieldWrite {
  return { node, field, value: toValue(value) };
}
