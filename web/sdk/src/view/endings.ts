/** What a delete or merge does on the local view, as the server's `MergePlan` and `DiscardedFacts`. */
import { getEnsuredId, isEnsured, ROOT_ID, type NodeId } from "../model/ids.js";
import type { Loss } from "../model/observed-hash.js";
import type { Ending } from "../model/operation.js";
import type { Overlay } from "./overlay.js";
import { getName, getPresentFields, type ViewNode } from "./view-node.js";

/** A node that `mergeWithChildren` ends, and its counterpart. */
interface Pair {
  readonly source: ViewNode;
  readonly destination: NodeId;
  /** Set if the merge ensures `destination` under this node, with the fields of `source`. */
  readonly copyParent?: NodeId;
}

export interface MergePlan {
  /** Parents first, beginning with the duplicate. */
  readonly pairs: readonly Pair[];
  /** The children that move with their subtrees. */
  readonly moves: readonly { child: ViewNode; parent: NodeId }[];
}

/** Plans `mergeWithChildren` of the live `node`. `into` is outside its subtree. */
export function planMerge(overlay: Overlay, node: ViewNode, into: NodeId): MergePlan {
  const pairs: Pair[] = [{ source: node, destination: into }];
  const moves = [];
  for (const { source, destination, copyParent } of pairs) {
    const hasChildren = !copyParent && overlay.findLiveNode(destination) !== undefined;
    for (const child of overlay.getChildren(source.id)) {
      const name = getName(child);
      const namesake = hasChildren && name ? overlay.findChild(destination, name) : undefined;
      // The duplicate gives up its own name.
      if (namesake && namesake.id !== node.id) {
        pairs.push({ source: child, destination: namesake.id });
      } else if (isEnsured(child.id)) {
        const copy = getEnsuredId(destination, name);
        pairs.push({ source: child, destination: copy, copyParent: destination });
      } else {
        moves.push({ child, parent: destination });
      }
    }
  }
  return { pairs, moves };
}

/** Returns what `operation` discards, sorted by node ID. */
export function listLosses(overlay: Overlay, operation: Ending): Loss[] {
  const isCombined = operation.op === "merge" && operation.withChildren;
  return listEndings(overlay, operation)
    .filter(({ copyParent }) => !copyParent)
    .map(({ source }) => ({
      node: source.id,
      losesPosition: !isCombined || !isEnsured(source.id),
      parent: source.position?.parent ?? ROOT_ID,
      name: getName(source),
      fields: getPresentFields(source),
    }))
    .filter(({ losesPosition, fields }) => losesPosition || fields.size > 0)
    .sort((left, right) => (left.node < right.node ? -1 : 1));
}

export function listEndings(
  overlay: Overlay,
  operation: Ending,
): readonly Omit<Pair, "destination">[] {
  const node = overlay.findLiveNode(operation.node);
  if (node && operation.op === "merge" && operation.withChildren) {
    return planMerge(overlay, node, operation.into).pairs;
  }
  const endings = node ? [{ source: node }] : [];
  for (const { source } of endings) {
    overlay.getChildren(source.id).forEach((child) => endings.push({ source: child }));
  }
  return endings;
}
