import type { NodeId, Timestamp } from "../model/ids.js";
import { Scope } from "../model/scope.js";
import type { Value } from "../model/values.js";
import { ChildIndex, createEntry } from "../query/child-index.js";
import { listIndexFields, selectPage, type ChildQuery } from "../query/child-query.js";
import { EncodedNode } from "../wire/encoded-node.js";
import type { ReplicaNodes } from "./replica-nodes.js";
import { BASE_INCARNATION, selectValues, type Position, type ViewNode } from "./view-node.js";

/**
 * A node that took a name, and those that had it then. Effects are applied without their guards, so
 * a pending transaction can take a name that a download or a verdict has given away.
 */
interface Holder {
  readonly id: NodeId;
  readonly hidden: Holder | undefined;
}

/** A change to a node, with its former or new parent. The root is its own parent. */
export type Change = readonly [id: NodeId, parent: NodeId];

/**
 * The nodes that local transactions changed, on top of the replica, with an undo log. A change
 * costs constant time: ending a node marks that node alone, and a read checks the ancestors.
 *
 * A node is unknown if neither layer has it. It may still exist on the server, so it can be the
 * parent of a local node.
 */
export class Overlay {
  readonly #changedNodes = new Map<NodeId, ViewNode>();
  readonly #undoLog: (() => void)[] = [];
  // Both indexes keep former positions too, so each hit is compared with the node's position.
  readonly #holdersByPosition = new Map<string, Holder>();
  readonly #childrenByParent = new Map<NodeId, Set<NodeId>>();
  readonly #positionedIds = new Set<NodeId>();
  readonly #changeLog: Change[] = [];
  #keptChangeCount = 0;

  constructor(private readonly replicaNodes: ReplicaNodes) {}

  /** The append-only log of local transactions and their rollbacks. */
  get changeLog(): readonly Change[] {
    return this.#changeLog;
  }

  /** Returns the node, also if it has ended, or undefined if it is unknown. */
  findNode(id: NodeId): ViewNode | undefined {
    return this.#changedNodes.get(id) ?? this.replicaNodes.findNode(id);
  }

  findLiveNode(id: NodeId): ViewNode | undefined {
    return this.isEnded(id) ? undefined : this.findNode(id);
  }

  /** Returns whether a local transaction ended the node or one of its ancestors. */
  isEnded(id: NodeId): boolean {
    let node = this.findNode(id);
    while (node?.position && !node.hasEnded) {
      const { parent, parentIncarnation } = node.position;
      node = this.findNode(parent);
      if (node && node.incarnation !== parentIncarnation) {
        return true;
      }
    }
    return node?.hasEnded ?? false;
  }

  /** Returns `id` and then its ancestors, up to the root or the first unknown one. */
  getLineage(id: NodeId): NodeId[] {
    const lineage = [];
    for (let current: NodeId | undefined = id; current; current = this.findParent(current)) {
      lineage.push(current);
    }
    return lineage;
  }

  findParent(id: NodeId): NodeId | undefined {
    return this.findNode(id)?.position?.parent;
  }

  /** Returns the child of a parent that has not ended. A local child hides a downloaded one. */
  findChild(parent: NodeId, name: string, excludedId?: NodeId): ViewNode | undefined {
    const position = this.#createPosition(parent, name);
    const candidateIds = [
      this.#findHolder(position, excludedId)?.id,
      this.replicaNodes.replica.findChild(parent, name)?.id,
    ].filter((id) => id !== excludedId);
    return candidateIds.map((id) => id && this.findNode(id)).find((child) => isAt(child, position));
  }

  /** Returns the children of a parent that has not ended, in any order. */
  getChildren(parent: NodeId): ViewNode[] {
    return this.listChildren(parent).map((child) =>
      child instanceof EncodedNode ? this.replicaNodes.decodeNode(child) : child,
    );
  }

  /**
   * As `getChildren`, without decoding the unchanged ones.
   *
   * @param name selects the children with that name. Pending work can give it to several
   */
  listChildren(parent: NodeId, name?: string): (ViewNode | EncodedNode)[] {
    const { replica } = this.replicaNodes;
    const position = this.#createPosition(parent, name ?? "");
    const children: (ViewNode | EncodedNode)[] = [];
    const addChanged = (node: ViewNode | undefined) => {
      if (node && (name === undefined ? isChild : isAt)(node, position)) {
        children.push(node);
      }
    };
    const localIds = this.#childrenByParent.get(parent);
    localIds?.forEach((id) => addChanged(this.#changedNodes.get(id)));
    if (position.parentIncarnation === BASE_INCARNATION) {
      for (const stored of name === undefined
        ? replica.getChildren(parent)
        : [replica.findChild(parent, name)]) {
        const changed = stored && this.#changedNodes.get(stored.id);
        if (stored && !changed) {
          children.push(stored);
        } else if (changed && !localIds?.has(changed.id)) {
          addChanged(changed);
        }
      }
    }
    return children;
  }

  /** Returns one page of the children of a parent that has not ended. */
  queryChildren(parent: NodeId, query: ChildQuery): { ids: NodeId[]; next: string | undefined } {
    const fields = listIndexFields(query);
    const position = this.#createPosition(parent, "");
    const local = [];
    for (const node of this.#changedNodes.values()) {
      if (isChild(node, position)) {
        local.push(createEntry(node.id, selectValues(node, fields)));
      }
    }
    const stored =
      position.parentIncarnation === BASE_INCARNATION
        ? this.replicaNodes.replica.indexes.getIndex(parent, fields)
        : ChildIndex.build([]);
    return selectPage(query, stored, ChildIndex.build(local), (id) => this.#changedNodes.has(id));
  }

  /**
   * Opens a new validity interval for `id`, without fields or children. A node that was unknown
   * keeps the children that local transactions gave it.
   */
  createNode(id: NodeId, parent: NodeId, name: string, validFrom: Timestamp, scope: Scope) {
    const lastIncarnation = this.#changedNodes.get(id)?.incarnation ?? BASE_INCARNATION;
    const keepsChildren = this.#childrenByParent.has(id) && !this.findNode(id);
    const incarnation = keepsChildren ? lastIncarnation : lastIncarnation + 1;
    const node: ViewNode = {
      id,
      incarnation,
      validFrom,
      scope,
      initialScope: scope,
      fields: new Map(),
      position: undefined,
    };
    this.#putEntry(this.#changedNodes, id, node);
    this.setPosition(node, parent, name);
    return node;
  }

  setPosition(target: ViewNode, parent: NodeId, name: string): void {
    const node = this.#markChanged(target);
    const previous = node.position;
    const position = this.#createPosition(parent, name);
    if (name !== "") {
      const holder = { id: node.id, hidden: this.#findHolder(position, node.id) };
      this.#putEntry(this.#holdersByPosition, getPositionKey(position), holder);
    }
    node.position = position;
    this.#undoLog.push(() => (node.position = previous));
    this.#logChange([node.id, parent]);
    const siblings = this.#childrenByParent.get(parent) ?? new Set();
    if (!siblings.has(node.id)) {
      this.#childrenByParent.set(parent, siblings.add(node.id));
      this.#undoLog.push(() => siblings.delete(node.id));
    }
  }

  setField(target: ViewNode, field: string, value: Value): void {
    this.#putEntry(this.#markChanged(target).fields, field, value);
  }

  /** Records that `top` and its descendants can have children that the view lacks. */
  markChildrenUnknown(top: ViewNode): void {
    const nodes = [top];
    for (const each of nodes) {
      const node = this.#markChanged(each);
      this.getChildren(node.id).forEach((child) => nodes.push(child));
      const previous = node.scope;
      node.scope = previous.carriesFields ? Scope.FIELDS : Scope.STUB;
      this.#undoLog.push(() => (node.scope = previous));
    }
  }

  endNode(target: ViewNode): void {
    const node = this.#markChanged(target);
    node.hasEnded = true;
    this.#undoLog.push(() => (node.hasEnded = false));
  }

  /** Records that a local operation inserted, ensured or moved `id`, also if it had no effect. */
  markPositioned(id: NodeId): void {
    if (!this.#positionedIds.has(id)) {
      this.#positionedIds.add(id);
      this.#undoLog.push(() => this.#positionedIds.delete(id));
    }
  }

  isPositionedByAuthor(id: NodeId): boolean {
    return this.#positionedIds.has(id);
  }

  getSavepoint(): number {
    return this.#undoLog.length;
  }

  rollBack(savepoint: number): void {
    while (this.#undoLog.length > savepoint) {
      this.#undoLog.pop()?.();
    }
  }

  /** Makes the changes so far permanent, and returns the nodes and parents that they touched. */
  keepChanges(): NodeId[] {
    const touchedIds = this.#changeLog.slice(this.#keptChangeCount).flat();
    this.#keptChangeCount = this.#changeLog.length;
    this.#undoLog.length = 0;
    return touchedIds;
  }

  #createPosition(parent: NodeId, name: string): Position {
    const parentIncarnation = this.#changedNodes.get(parent)?.incarnation ?? BASE_INCARNATION;
    return { parent, parentIncarnation, name };
  }

  /** Returns the last holder that is still at `position`. */
  #findHolder(position: Position, excludedId: NodeId | undefined): Holder | undefined {
    let holder = this.#holdersByPosition.get(getPositionKey(position));
    while (
      holder &&
      (holder.id === excludedId || !isAt(this.#changedNodes.get(holder.id), position))
    ) {
      holder = holder.hidden;
    }
    return holder;
  }

  #markChanged(node: ViewNode): ViewNode {
    const changed = this.#changedNodes.get(node.id) ?? node;
    if (!this.#changedNodes.has(node.id)) {
      this.#putEntry(this.#changedNodes, node.id, node);
    }
    this.#logChange([node.id, changed.position?.parent ?? node.id]);
    return changed;
  }

  #logChange(change: Change): void {
    this.#changeLog.push(change);
    this.#undoLog.push(() => this.#changeLog.push(change));
  }

  #putEntry<K, V>(map: Map<K, V>, key: K, value: V): void {
    const previous = map.get(key);
    map.set(key, value);
    this.#undoLog.push(() => (previous === undefined ? map.delete(key) : map.set(key, previous)));
  }
}

function getPositionKey({ parent, parentIncarnation, name }: Position): string {
  return `${parent}${parentIncarnation}/${name}`;
}

function isAt(node: ViewNode | undefined, position: Position): boolean {
  return isChild(node, position) && node?.position?.name === position.name;
}

function isChild(node: ViewNode | undefined, { parent, parentIncarnation }: Position): boolean {
  return (
    node?.position?.parent === parent &&
    node.position.parentIncarnation === parentIncarnation &&
    !node.hasEnded
  );
}
