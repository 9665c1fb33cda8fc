import type { NodeId } from "../model/ids.js";
import { Scope } from "../model/scope.js";
import type { Replica } from "../store/replica.js";
import type { EncodedNode } from "../wire/encoded-node.js";
import { BASE_INCARNATION, type ViewNode } from "./view-node.js";

const MAX_CACHED_NODE_COUNT = 4096;

/** Decodes the nodes of one watermark, with their scopes, through a small cache. */
export class ReplicaNodes {
  readonly #cache = new Map<NodeId, ViewNode>();

  constructor(
    readonly replica: Replica,
    private readonly rootScope: Scope,
  ) {}

  findNode(id: NodeId): ViewNode | undefined {
    let node = this.#cache.get(id);
    // From the top down, so that the call stack does not grow with the depth.
    for (const stored of node ? [] : this.#listUncachedLineage(id).reverse()) {
      node = this.decodeNode(stored);
      if (this.#cache.size >= MAX_CACHED_NODE_COUNT) {
        this.#cache.clear();
      }
      this.#cache.set(stored.id, node);
    }
    return node;
  }

  /** Returns the node and then its ancestors, up to the first that is cached or unknown. */
  #listUncachedLineage(id: NodeId): EncodedNode[] {
    const lineage = new Map<NodeId, EncodedNode>();
    let stored = this.replica.findNode(id);
    while (stored && !this.#cache.has(stored.id) && !lineage.has(stored.id)) {
      lineage.set(stored.id, stored);
      stored = stored.parent && this.replica.findNode(stored.parent);
    }
    return [...lineage.values()];
  }

  decodeNode(stored: EncodedNode): ViewNode {
    const { id, parent, name } = stored;
    const { validFrom, fields } = stored.decodeContent();
    const scope =
      (parent ? this.findNode(parent)?.initialScope.findChild(name) : this.rootScope) ?? Scope.STUB;
    return {
      id,
      incarnation: BASE_INCARNATION,
      validFrom,
      scope,
      initialScope: scope,
      fields,
      position: parent && { parent, parentIncarnation: BASE_INCARNATION, name },
    };
  }
}
