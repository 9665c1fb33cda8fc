import { ROOT_ID, type NodeId } from "../../model/ids.js";
import type { Changes } from "../../wire/changes-codec.js";
import { EMPTY_ROOT, type EncodedNode } from "../../wire/encoded-node.js";
import { createMissingNodeError } from "../replica.js";
import type { NodeTable } from "./node-table.js";

/** A download that changes more counts as a change of all nodes. */
const MAX_CHANGED_ID_COUNT = 100_000;

/** Applies the parts of one download to a `NodeTable`. All removals precede the first `putNodes`. */
export class ReplicaWriter {
  /** As `ChangedIds`. */
  changedIds: Set<NodeId> | "all";

  constructor(
    private readonly table: NodeTable,
    isNewTable: boolean,
  ) {
    this.changedIds = isNewTable ? "all" : new Set();
  }

  async removeSubtree(topId: NodeId, flush: () => Promise<void>): Promise<void> {
    this.#recordChange(this.table.findNode(topId)?.parent);
    this.table.deleteNode(topId);
    const ids = [topId];
    for (let id = ids.pop(); id; id = ids.pop()) {
      this.#recordChange(id);
      const childIds = this.table.deleteChildren(id);
      childIds.forEach((childId) => ids.push(childId));
      if (childIds.length > 0) {
        await flush();
      }
    }
  }

  putNodes({ nodes, updates }: Changes): void {
    for (const node of nodes) {
      if (this.changedIds !== "all") {
        this.#recordChange(this.table.findNode(node.id)?.parent);
      }
      this.#putNode(node);
    }
    for (const update of updates) {
      const { id } = update;
      const node = this.table.findNode(id) ?? (id === ROOT_ID ? EMPTY_ROOT : undefined);
      if (node === undefined) {
        throw createMissingNodeError(id);
      }
      this.#putNode(node.applyUpdate(update));
    }
  }

  #putNode(node: EncodedNode): void {
    this.#recordChange(node.id);
    this.#recordChange(node.parent);
    this.table.putNode(node);
  }

  #recordChange(id: NodeId | undefined): void {
    if (id && this.changedIds !== "all" && this.changedIds.add(id).size > MAX_CHANGED_ID_COUNT) {
      this.changedIds = "all";
    }
  }
}
