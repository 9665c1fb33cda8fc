import { ROOT_ID, type NodeId } from "../model/ids.js";
import { isLiveReference } from "../model/values.js";
import type { Overlay } from "./overlay.js";

/** In a larger view, the commit finds the other references. */
const MAX_SCANNED_NODE_COUNT = 100_000;

/** Returns the sources of the view's live references, by target. */
export function scanReferences(overlay: Overlay): Map<NodeId, Set<NodeId>> {
  const sourcesByTarget = new Map<NodeId, Set<NodeId>>();
  const root = overlay.findNode(ROOT_ID);
  const nodes = root ? [root] : [];
  for (const { id, fields } of nodes) {
    for (const value of fields.values()) {
      if (isLiveReference(value)) {
        sourcesByTarget.set(
          value.ref,
          (sourcesByTarget.get(value.ref) ?? new Set<NodeId>()).add(id),
        );
      }
    }
    if (nodes.length < MAX_SCANNED_NODE_COUNT) {
      overlay.getChildren(id).forEach((child) => nodes.push(child));
    }
  }
  return sourcesByTarget;
}
