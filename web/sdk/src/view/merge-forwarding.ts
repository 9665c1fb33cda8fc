import type { NodeId } from "../model/ids.js";
import { mapReferences, type Operation } from "../model/operation.js";
import type { Overlay } from "./overlay.js";

/** A merge back into a recreated node can make a chain circular. */
const MAX_CHAIN_LENGTH = 1000;

/**
 * Aims a new operation at the surviving node, if a merge that this device queued has ended its
 * target. Like path resolution, this happens once, when the operation is made.
 */
export function forwardOperation(overlay: Overlay, requested: Operation): Operation {
  if (requested.op === "expect") {
    return requested;
  }
  const operation = mapReferences(requested, (reference) =>
    reference.pinned || reference.isCopy
      ? reference
      : { ...reference, ref: forwardNode(overlay, reference.ref) },
  );
  if ("parent" in operation) {
    return { ...operation, parent: forwardNode(overlay, operation.parent) };
  }
  return operation.op === "add"
    ? { ...operation, node: forwardNode(overlay, operation.node) }
    : operation;
}

/** Returns `target` unless it has ended in a merge and has a counterpart. */
function forwardNode(overlay: Overlay, target: NodeId): NodeId {
  let id = target;
  const relativePath: string[] = [];
  for (let stepCount = 0; overlay.isEnded(id); stepCount++) {
    const node = overlay.findNode(id);
    if (stepCount === MAX_CHAIN_LENGTH) {
      return target;
    } else if (node?.ending?.mergedInto) {
      id = node.ending.mergedInto;
    } else if (node?.position?.name && !node.ending) {
      relativePath.unshift(node.position.name);
      id = node.position.parent;
    } else {
      return target;
    }
  }
  for (const name of relativePath) {
    const child = overlay.findChild(id, name);
    if (!child) {
      return target;
    }
    id = child.id;
  }
  return id;
}
