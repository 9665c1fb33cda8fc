import { dequal } from "dequal";
import { ROOT_ID, type NodeId } from "../model/ids.js";
import type { Change, Overlay } from "../view/overlay.js";
import { BASE_INCARNATION, getName, type ViewNode } from "../view/view-node.js";
import { EncodedNode } from "../wire/encoded-node.js";
import type { Row, Selection } from "./selection.js";

export interface Match {
  readonly id: NodeId;
  readonly row: Row;
}

/** A query's result, which a `MatchTree` changes by one block of matches at a time. */
export interface Accumulator<Block = unknown> {
  /** A node can be added to its new block before its former block is removed. */
  addMatches(matches: readonly Match[]): Block;
  /** Takes a result of `addMatches` from an earlier update. */
  removeBlock(block: Block): void;
  finishUpdate(): void;
}

/** A block, or a node whose children are entries. A block without matches has no entry. */
interface Entry {
  readonly id: NodeId;
  readonly level: number;
  readonly incarnation: number;
  readonly row: Row;
  /** Undefined for a block. */
  readonly children: Set<Entry> | undefined;
  parent: Entry | undefined;
  block: unknown;
}

/** A scanned subtree, with the matches that the accumulator does not have yet. */
interface Scan {
  readonly entry: Entry;
  readonly matches: Match[];
  readonly nodeCount: number;
}

const MAX_BLOCK_NODE_COUNT = 64;

/**
 * Keeps an accumulator equal to the matches of a selection. It mirrors only the top of the tree: a
 * small subtree is one block, which is scanned again after any change in it. So the memory grows
 * with the orders and not with their lines, and an update reads the changed blocks and their
 * ancestors. It is unusable after an exception.
 */
export class MatchTree<A extends Accumulator> {
  /** The nodes that changed since the last update, with their former and new parents. */
  readonly #changedIds = new Set([ROOT_ID]);
  /** Those of them that can have lost a child. */
  readonly #changedParents = new Set<NodeId>();
  readonly #entries = new Map<NodeId, Entry>();

  constructor(
    private readonly selection: Selection,
    readonly accumulator: A,
  ) {}

  get changedCount(): number {
    return this.#changedIds.size;
  }

  recordChange([id, parent]: Change): void {
    this.#changedIds.add(id).add(parent);
    this.#changedParents.add(parent);
  }

  update(overlay: Overlay): void {
    if (this.#changedIds.size > 0) {
      const { selection, accumulator } = this;
      new Update(overlay, selection, accumulator, this.#entries, this.#changedParents).run(
        this.#changedIds,
      );
      this.#changedIds.clear();
      this.#changedParents.clear();
      this.accumulator.finishUpdate();
    }
  }
}

/**
 * Detaches the entries of the changed nodes and their ancestors, and then descends to those nodes
 * from the root. It attaches an entry again if that still describes its subtree.
 */
class Update {
  readonly #markedIds = new Set<NodeId>();
  /** The root is the child of undefined. */
  readonly #markedChildren = new Map<NodeId | undefined, ViewNode[]>();
  readonly #detached = new Map<NodeId, Entry>();

  constructor(
    private readonly overlay: Overlay,
    private readonly selection: Selection,
    private readonly accumulator: Accumulator,
    private readonly entries: Map<NodeId, Entry>,
    private readonly changedParents: ReadonlySet<NodeId>,
  ) {}

  run(changedIds: ReadonlySet<NodeId>): void {
    changedIds.forEach((id) => this.#markLineage(id));
    for (const root of this.#markedChildren.get(undefined) ?? []) {
      this.#addScan(undefined, this.#visitNode(root, 0, this.selection.emptyRow));
    }
    this.#detached.forEach((entry) => this.#removeSubtree(entry));
  }

  #markLineage(changedId: NodeId): void {
    for (let id: NodeId | undefined = changedId; id && !this.#markedIds.has(id);) {
      this.#markedIds.add(id);
      const entry = this.entries.get(id);
      if (entry) {
        this.#detached.set(id, entry);
        entry.parent?.children?.delete(entry);
      }
      const node = this.overlay.findLiveNode(id);
      id = node?.position?.parent;
      if (node && !this.#markedChildren.get(id)?.push(node)) {
        this.#markedChildren.set(id, [node]);
      }
    }
  }

  #visitNode(node: ViewNode | EncodedNode, level: number, parentRow: Row): Scan {
    const row = this.selection.extendRow(parentRow, level, node);
    const entry = this.#detached.get(node.id);
    if (
      entry?.level !== level ||
      (!entry.children && this.#hasChangeBelow(node.id)) ||
      entry.incarnation !== getIncarnation(node) ||
      !dequal(entry.row, row)
    ) {
      return this.#scanSubtree(node, level, row);
    }
    this.#detached.delete(node.id);
    for (const child of this.#markedChildren.get(node.id) ?? []) {
      if (this.selection.acceptsChildName(level, getName(child))) {
        this.#addScan(entry, this.#visitNode(child, level + 1, row));
      }
    }
    // The count makes its parent keep it as an entry.
    return { entry, matches: [], nodeCount: MAX_BLOCK_NODE_COUNT + 1 };
  }

  #hasChangeBelow(id: NodeId): boolean {
    return this.changedParents.has(id) || this.#markedChildren.has(id);
  }

  #scanSubtree(node: ViewNode | EncodedNode, level: number, row: Row): Scan {
    const { selection } = this;
    const { id } = node;
    const matches = selection.isMatch(level, row) ? [{ id, row }] : [];
    const children = selection.canHaveMatchBelow(level, row)
      ? selection.listChildren(this.overlay, id, level)
      : [];
    const scans = children.map((child) => this.#visitNode(child, level + 1, row));
    const nodeCount = scans.reduce((sum, scan) => sum + scan.nodeCount, 1);
    const entry: Entry = {
      id,
      level,
      incarnation: getIncarnation(node),
      row,
      children: nodeCount > MAX_BLOCK_NODE_COUNT ? new Set() : undefined,
      parent: undefined,
      block: undefined,
    };
    for (const scan of scans) {
      if (entry.children) {
        this.#addScan(entry, scan);
      } else {
        matches.push(...scan.matches);
      }
    }
    return { entry, matches, nodeCount };
  }

  #addScan(parent: Entry | undefined, { entry, matches }: Scan): void {
    if (matches.length > 0) {
      entry.block = this.accumulator.addMatches(matches);
    }
    if (entry.block !== undefined || entry.children) {
      this.entries.set(entry.id, entry);
      entry.parent = parent;
      parent?.children?.add(entry);
    }
  }

  #removeSubtree(entry: Entry): void {
    // A scan can have made a new entry for the same node.
    if (this.entries.get(entry.id) === entry) {
      this.entries.delete(entry.id);
    }
    if (entry.block !== undefined) {
      this.accumulator.removeBlock(entry.block);
    }
    entry.children?.forEach((child) => this.#removeSubtree(child));
  }
}

function getIncarnation(node: ViewNode | EncodedNode): number {
  return node instanceof EncodedNode ? BASE_INCARNATION : node.incarnation;
}
