/**
 * Applies operations to the overlay without checking their guards, because a download can make a
 * queued guard false. An effect that is impossible or unknowable is skipped: its node is gone, it
 * would form a cycle, or it is relative to a value that the device does not carry.
 */
import { applyFieldOperation } from "../model/field-rules.js";
import { ZERO_TIMESTAMP, type NodeId, type Timestamp } from "../model/ids.js";
import type {
  Ending,
  ExpectChildren,
  FieldOperation,
  Move,
  Operation,
  Rename,
} from "../model/operation.js";
import { Scope } from "../model/scope.js";
import { planMerge, type MergePlan } from "./endings.js";
import type { Overlay } from "./overlay.js";
import { findValue, getName, type ViewNode } from "./view-node.js";

/**
 * @param createdNode the result of an insert or ensure
 * @param commitTimestamp zero while the transaction is pending
 */
export function applyEffect(
  overlay: Overlay,
  operation: Operation,
  createdNode: NodeId | undefined,
  commitTimestamp: Timestamp,
): void {
  if ("field" in operation) {
    if (!operation.isErased) {
      writeField(overlay, operation);
    }
  } else if (operation.op === "insert" || operation.op === "ensure") {
    if (createdNode) {
      overlay.markPositioned(createdNode);
      createNode(overlay, operation, createdNode, commitTimestamp);
    }
  } else if (operation.op !== "resolve") {
    changeStructure(overlay, operation, commitTimestamp);
  }
}

/** Applies the `otherwise` list of an `add` or `expect`. */
export function applyFallback(overlay: Overlay, operation: Operation): void {
  for (const write of "otherwise" in operation ? operation.otherwise : []) {
    writeField(overlay, { op: "set", ...write });
  }
}

function writeField(overlay: Overlay, operation: FieldOperation): void {
  const node = overlay.findLiveNode(operation.node);
  const value = applyFieldOperation(operation, findValue(node, operation.field));
  if (node && value !== undefined && operation.op !== "expect") {
    overlay.setField(node, operation.field, value);
  }
}

function createNode(
  overlay: Overlay,
  operation: Extract<Operation, { op: "insert" | "ensure" }>,
  id: NodeId,
  commitTimestamp: Timestamp,
): void {
  const { parent, name } = operation;
  // The replica has the node of an insert if another attempt of the same work has committed.
  const exists = operation.op === "insert" ? overlay.findNode(id) : overlay.findLiveNode(id);
  if (exists || !canAttach(overlay, id, parent)) {
    return;
  }
  if (operation.op === "insert") {
    const { fields } = overlay.createNode(id, parent, name, commitTimestamp, Scope.ALL);
    Object.entries(operation.fields).forEach(([field, value]) => fields.set(field, value));
  } else {
    createEnsuredNode(overlay, id, parent, name, commitTimestamp, Scope.ALL);
  }
}

/** Returns whether the server cannot have an ensured node that the view lacks. */
export function isKnownNew(overlay: Overlay, parent: NodeId, name: string, id: NodeId): boolean {
  return overlay.isEnded(id) || overlay.findNode(parent)?.scope.findChild(name) !== undefined;
}

/** Creates a stub instead of a node with `scope`, if the server can have the node already. */
function createEnsuredNode(
  overlay: Overlay,
  id: NodeId,
  parent: NodeId,
  name: string,
  commitTimestamp: Timestamp,
  scope: Scope,
): ViewNode {
  return isKnownNew(overlay, parent, name, id)
    ? overlay.createNode(id, parent, name, commitTimestamp, scope)
    : overlay.createNode(id, parent, name, ZERO_TIMESTAMP, Scope.STUB);
}

function changeStructure(
  overlay: Overlay,
  operation: Move | Rename | Ending | ExpectChildren,
  commitTimestamp: Timestamp,
): void {
  if (operation.op === "move") {
    overlay.markPositioned(operation.node);
  }
  if (operation.op === "merge" && operation.withChildren && !overlay.findNode(operation.node)) {
    markChildrenUnknown(overlay, operation.into);
  }
  const node = overlay.findLiveNode(operation.node);
  if (!node?.position) {
    return;
  }
  if (operation.op === "move" && canAttach(overlay, node.id, operation.parent)) {
    overlay.setPosition(node, operation.parent, node.position.name);
  } else if (operation.op === "rename") {
    overlay.setPosition(node, node.position.parent, operation.name);
  } else if (operation.op === "merge" && operation.withChildren) {
    if (canAttach(overlay, node.id, operation.into)) {
      applyMergePlan(overlay, planMerge(overlay, node, operation.into), commitTimestamp);
    }
  } else if (operation.op === "delete" || operation.op === "merge") {
    overlay.endNode(node);
  }
}

function applyMergePlan(overlay: Overlay, plan: MergePlan, commitTimestamp: Timestamp): void {
  // A node that the view lacks can be both the last known ancestor of `into`, and a copy below it.
  const lineage = plan.pairs[0] ? overlay.getLineage(plan.pairs[0].destination) : [];
  if (plan.pairs.some((pair) => pair.copyParent && lineage.includes(pair.destination))) {
    return;
  }
  for (const { source, destination, copyParent } of plan.pairs) {
    if (copyParent) {
      const name = getName(source);
      const copy = createEnsuredNode(
        overlay,
        destination,
        copyParent,
        name,
        commitTimestamp,
        source.scope,
      );
      source.fields.forEach((value, field) => copy.fields.set(field, value));
    } else if (!source.scope.carriesAllChildren) {
      markChildrenUnknown(overlay, destination);
    }
  }
  plan.moves.forEach(({ child, parent }) => overlay.setPosition(child, parent, getName(child)));
  plan.pairs.forEach(({ source }) => overlay.endNode(source));
}

/** A child that the view lacks moves to `destination`, or is combined with a namesake. */
function markChildrenUnknown(overlay: Overlay, destination: NodeId): void {
  const node = overlay.findLiveNode(destination);
  if (node?.scope.carriesAnyChild) {
    overlay.markChildrenUnknown(node);
  }
}

function canAttach(overlay: Overlay, id: NodeId, parent: NodeId): boolean {
  return !overlay.isEnded(parent) && !overlay.getLineage(parent).includes(id);
}
