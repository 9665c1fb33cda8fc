import { ROOT_ID, type NodeId } from "../model/ids.js";
import type { Change, Overlay } from "../view/overlay.js";
import { BASE_INCARNATION, getName, type ViewNode } from "../view/view-node.js";
import { EncodedNode } from "../wire/encoded-node.js";
import {
  formatRow,
  MatchEntries,
  type Accumulator,
  type Entry,
  type Match,
} from "./match-entries.js";
import type { Row, Selection } from "./selection.js";

/** A scanned subtree, with the matches that the accumulator does not have yet. */
interface Scan {
  readonly entry: Entry;
  readonly row: Row;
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
  readonly #entries: MatchEntries;

  constructor(
    private readonly selection: Selection,
    readonly accumulator: A,
  ) {
    this.#entries = new MatchEntries(accumulator);
  }

  get changedCount(): number {
    return this.#changedIds.size;
  }

  recordChange([id, parent]: Change): void {
    this.#changedIds.add(id).add(parent);
    this.#changedParents.add(parent);
  }

  /** Returns the number of nodes that it has read. */
  update(overlay: Overlay): number {
    if (this.#changedIds.size === 0) {
      return 0;
    }
    const { selection, accumulator } = this;
    const update = new Update(overlay, selection, accumulator, this.#entries, this.#changedParents);
    update.run(this.#changedIds);
    this.#changedIds.clear();
    this.#changedParents.clear();
    accumulator.finishUpdate();
    return update.readCount;
  }

  /** It follows `update`. Returns undefined for a tree that cannot be stored. */
  serialize(overlay: Overlay): Uint8Array | undefined {
    return this.#entries.serialize([...new Set(overlay.changeLog.flat())]);
  }

  /** Takes a result of `serialize`. The caller then records the later changes to the replica. */
  restore(content: Uint8Array): void {
    // The local changes of that view can be gone.
    this.#entries.restore(content).forEach((id) => this.recordChange([id, id]));
  }
}

/**
 * Detaches the entries of the changed nodes and their ancestors, and then descends to those nodes
 * from the root. It attaches an entry again if that still describes its subtree.
 */
class Update {
  readCount = 0;
  readonly #markedIds = new Set<NodeId>();
  /** The root is the child of undefined. */
  readonly #markedChildren = new Map<NodeId | undefined, ViewNode[]>();
  readonly #detached = new Map<NodeId, Entry>();

  constructor(
    private readonly overlay: Overlay,
    private readonly selection: Selection,
    private readonly accumulator: Accumulator,
    private readonly entries: MatchEntries,
    private readonly changedParents: ReadonlySet<NodeId>,
  ) {}

  run(changedIds: ReadonlySet<NodeId>): void {
    changedIds.forEach((id) => this.#markLineage(id));
    const listMarkedEntries = () =>
      [...this.#markedIds].flatMap((id) => this.entries.find(id) ?? []);
    // A changed block has a marked parent, or ends with an ancestor.
    listMarkedEntries().forEach((entry) => this.entries.unpackBlocks(entry));
    for (const entry of listMarkedEntries()) {
      this.#detached.set(entry.id, entry);
      entry.parent?.children?.delete(entry);
    }
    for (const root of this.#markedChildren.get(undefined) ?? []) {
      this.#addScan(undefined, this.#visitNode(root, 0, this.selection.emptyRow));
    }
    this.#detached.forEach((entry) => this.entries.removeSubtree(entry));
  }

  #markLineage(changedId: NodeId): void {
    for (let id: NodeId | undefined = changedId; id && !this.#markedIds.has(id);) {
      this.#markedIds.add(id);
      this.readCount++;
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
      entry.rowText !== formatRow(row)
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
    return { entry, row, matches: [], nodeCount: MAX_BLOCK_NODE_COUNT + 1 };
  }

  #hasChangeBelow(id: NodeId): boolean {
    return this.changedParents.has(id) || this.#markedChildren.has(id);
  }

  #scanSubtree(node: ViewNode | EncodedNode, level: number, row: Row): Scan {
    const { selection } = this;
    const { id } = node;
    this.readCount++;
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
      rowText: "",
      children: nodeCount > MAX_BLOCK_NODE_COUNT ? new Set() : undefined,
      parent: undefined,
      block: undefined,
      packedBlocks: undefined,
    };
    for (const scan of scans) {
      if (entry.children) {
        this.#addScan(entry, scan);
      } else {
        matches.push(...scan.matches);
      }
    }
    if (entry.children) {
      this.entries.packBlocks(entry);
    }
    return { entry, row, matches, nodeCount };
  }

  #addScan(parent: Entry | undefined, { entry, row, matches }: Scan): void {
    if (matches.length > 0) {
      entry.block = this.accumulator.addMatches(matches);
    }
    if (entry.block !== undefined || entry.children) {
      entry.rowText = formatRow(row);
      this.entries.attach(entry, parent);
    }
  }
}

function getIncarnation(node: ViewNode | EncodedNode): number {
  return node instanceof EncodedNode ? BASE_INCARNATION : node.incarnation;
}
