import { GuardError, NomadtreeError } from "./model/errors.js";
import { isEnsured, type NodeId } from "./model/ids.js";
import { isLiveReference } from "./model/values.js";
import type { TransactionBuilder } from "./transaction-builder.js";
import type { TreeNode } from "./view/tree-node.js";

/**
 * Rescues the descendants of `source` before `duplicate` is merged. What stays behind has a
 * counterpart at the same relative path, so the merge forwards later work to it.
 */
export function transferChildren(
  transaction: TransactionBuilder,
  source: NodeId,
  destination: NodeId,
  duplicate = source,
): void {
  const reader = transaction.snapshot;
  if (!reader.getNode(source).carriesAllChildren) {
    throw createNotCarried("children", source);
  }
  const existing = reader.findNode(destination) ? reader.getChildren(destination) : [];
  const counterparts = new Map(existing.map(({ name, id }) => [name, id]));
  for (const child of reader.getChildren(source)) {
    const counterpart = child.name === "" ? undefined : counterparts.get(child.name);
    if (counterpart === duplicate) {
      // Possible when merging into an ancestor. Whatever moved there would end with the duplicate.
      throw new GuardError(
        "NAME_TAKEN",
        `node ${child.id} needs the name "${child.name}", which the duplicate itself holds; rename the duplicate first`,
      );
    } else if (counterpart !== undefined || isEnsured(child.id)) {
      const target = counterpart ?? copyEnsuredNode(transaction, child, destination);
      transferChildren(transaction, child.id, target, duplicate);
    } else {
      transaction.move(child.id, destination);
    }
  }
}

/** An ensured node cannot move, because its ID derives from its parent. */
function copyEnsuredNode(transaction: TransactionBuilder, node: TreeNode, destination: NodeId) {
  if (!node.carriesFields) {
    throw createNotCarried("fields", node.id);
  }
  // The merge forwards later work by the name's bytes.
  const copy = transaction.ensureExactName(destination, node.name);
  if (node.fields.size > 0 && !transaction.snapshot.getNode(copy).carriesFields) {
    throw createNotCarried("fields", copy);
  }
  for (const [field, original] of node.fields) {
    // A device cannot tell whether a target that it does not carry has ended.
    const value = isLiveReference(original) ? { ...original, isCopy: true } : original;
    transaction.append({ op: "set", node: copy, field, value });
  }
  return copy;
}

function createNotCarried(part: string, node: NodeId): NomadtreeError {
  return new NomadtreeError(
    "NOT_FOUND",
    `the merge would lose data: this device does not carry the ${part} of node ${node}`,
  );
}
