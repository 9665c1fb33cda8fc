import type { NodeId, Timestamp } from "../model/ids.js";
import type { Scope } from "../model/scope.js";
import type { Value } from "../model/values.js";
import { NODE_NAME } from "../query/child-query.js";

/** The incarnation of a node of the replica, and of a node that the device does not carry. */
export const BASE_INCARNATION = 0;

/**
 * A node's edge to its parent. If `ensure` creates the parent again, the incarnations differ, and
 * the former children stay ended.
 */
export interface Position {
  readonly parent: NodeId;
  readonly parentIncarnation: number;
  readonly name: string;
}

/** One validity interval of a node in the local view. Only `Overlay` changes it. */
export interface ViewNode {
  readonly id: NodeId;
  readonly incarnation: number;
  readonly validFrom: Timestamp;
  /** What the device knows about the node. A local move does not change it. */
  scope: Scope;
  /** `scope` before a local merge narrowed it. Nodes of the replica inherit only this one. */
  readonly initialScope: Scope;
  /** Null marks a field that is known to be absent. */
  readonly fields: Map<string, Value>;
  /** Undefined for the root. */
  position: Position | undefined;
  /** Whether a local transaction deleted or merged this very node. */
  hasEnded?: boolean;
}

/** Returns the value of `field`, or undefined if the device does not know it. */
export function findValue(node: ViewNode | undefined, field: string): Value | undefined {
  const value = node?.fields.get(field);
  return value === undefined && node?.scope.carriesFields ? null : value;
}

/** Returns the values of a query's `fields`, with null for one that the device does not carry. */
export function selectValues(node: ViewNode, fields: readonly string[]): Value[] {
  return fields.map((field) =>
    field === NODE_NAME ? getName(node) : (node.fields.get(field) ?? null),
  );
}

/** Returns a copy of the fields that have a value. */
export function getPresentFields(node: ViewNode): Map<string, Value> {
  return new Map([...node.fields].filter(([, value]) => value !== null));
}

/** Returns the empty string for an unnamed node and for the root. */
export function getName(node: ViewNode): string {
  return node.position?.name ?? "";
}
