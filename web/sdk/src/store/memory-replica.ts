import { ROOT_ID, type NodeId } from "../model/ids.js";
import { ChildIndexes } from "../query/child-indexes.js";
import type { Changes } from "../wire/changes-codec.js";
import { EMPTY_ROOT, type EncodedNode } from "../wire/encoded-node.js";
import { createMissingNodeError, type ChangedIds, type Replica } from "./replica.js";

const LISTED_PAGE_SIZE = 4096;

/** What one download changes. */
interface ReplicaPatch {
  readonly clearsReplica: boolean;
  /** Undefined removes the node. */
  readonly nodes: Map<NodeId, EncodedNode | undefined>;
}

/**
 * The downloaded nodes of one watermark, in memory. A download is applied in two steps, so that it
 * can be checked and made durable before any of it is visible.
 */
export class MemoryReplica implements Replica {
  readonly indexes: ChildIndexes = new ChildIndexes(this);
  #nodes = new Map<NodeId, EncodedNode | undefined>();
  /** The inner key is that of `getChildKey`. */
  readonly #childrenByParent = new Map<NodeId, Map<string, EncodedNode>>();

  findNode(id: NodeId): EncodedNode | undefined {
    return this.#nodes.get(id) ?? (id === ROOT_ID ? EMPTY_ROOT : undefined);
  }

  findChild(parent: NodeId, name: string): EncodedNode | undefined {
    return this.#childrenByParent.get(parent)?.get(name);
  }

  getChildren(parent: NodeId): Iterable<EncodedNode> {
    return this.#childrenByParent.get(parent)?.values() ?? [];
  }

  countChildren(parent: NodeId): number {
    return this.#childrenByParent.get(parent)?.size ?? 0;
  }

  *listNodePages(): Iterable<EncodedNode[]> {
    const nodes = [...this.#nodes.values()].filter((node) => node !== undefined);
    for (let index = 0; index < nodes.length; index += LISTED_PAGE_SIZE) {
      yield nodes.slice(index, index + LISTED_PAGE_SIZE);
    }
  }

  /** Evaluates a download in the order that the `Changes` message specifies. Changes nothing. */
  createPatch(download: readonly Changes[], isWholeScope: boolean): ReplicaPatch {
    const removedIds = download.flatMap((changes) => changes.removed);
    const clearsReplica = isWholeScope || removedIds.includes(ROOT_ID);
    const previous = clearsReplica ? new MemoryReplica() : this;
    const nodes: ReplicaPatch["nodes"] = new Map();
    for (const id of clearsReplica ? [] : removedIds) {
      this.#markRemoved(id, nodes);
    }
    for (const changes of download) {
      for (const node of changes.nodes) {
        nodes.set(node.id, node);
      }
      for (const update of changes.updates) {
        const { id } = update;
        const node = nodes.has(id) ? nodes.get(id) : previous.findNode(id);
        if (node === undefined) {
          throw createMissingNodeError(id);
        }
        nodes.set(id, node.applyUpdate(update));
      }
    }
    return { clearsReplica, nodes };
  }

  /** Applies a patch that was created on the current nodes, and takes ownership of it. */
  applyPatch({ clearsReplica, nodes }: ReplicaPatch): ChangedIds {
    const changedIds = new Set<NodeId>();
    if (clearsReplica) {
      this.#nodes = nodes;
      this.#childrenByParent.clear();
    } else {
      // All former positions go first, because two siblings can swap their names.
      for (const [id, node] of nodes) {
        const previous = this.#nodes.get(id);
        changedIds
          .add(id)
          .add(previous?.parent ?? id)
          .add(node?.parent ?? id);
        this.#detachNode(previous);
        if (node === undefined) {
          this.#nodes.delete(id);
        } else {
          this.#nodes.set(id, node);
        }
      }
    }
    for (const node of nodes.values()) {
      this.#attachNode(node);
    }
    const result = clearsReplica ? "all" : changedIds;
    this.indexes.update(result);
    return result;
  }

  #markRemoved(id: NodeId, nodes: ReplicaPatch["nodes"]): void {
    if (!nodes.has(id)) {
      nodes.set(id, undefined);
      for (const child of this.getChildren(id)) {
        this.#markRemoved(child.id, nodes);
      }
    }
  }

  #attachNode(node: EncodedNode | undefined): void {
    if (node?.parent !== undefined) {
      let siblings = this.#childrenByParent.get(node.parent);
      if (siblings === undefined) {
        siblings = new Map();
        this.#childrenByParent.set(node.parent, siblings);
      }
      siblings.set(getChildKey(node), node);
    }
  }

  #detachNode(node: EncodedNode | undefined): void {
    if (node?.parent !== undefined) {
      const siblings = this.#childrenByParent.get(node.parent);
      siblings?.delete(getChildKey(node));
      if (siblings?.size === 0) {
        this.#childrenByParent.delete(node.parent);
      }
    }
  }
}

/** No name contains a slash, so the key of an unnamed node equals no name. */
function getChildKey(node: EncodedNode): string {
  return node.name || `/${node.id}`;
}
