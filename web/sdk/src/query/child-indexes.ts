import type { NodeId } from "../model/ids.js";
import type { Replica } from "../store/replica.js";
import type { EncodedNode } from "../wire/encoded-node.js";
import { FieldSelector } from "../wire/field-selector.js";
import { comparePositions, createEntry, type IndexEntry } from "./child-query.js";

/** Fewer children are sorted for each query. */
const MIN_INDEXED_CHILD_COUNT = 256;
const MAX_INDEX_COUNT = 16;

interface ChildIndex {
  readonly parent: NodeId;
  readonly selector: FieldSelector;
  entries: IndexEntry[];
}

/** The sorted children of a replica's large nodes. The first query that needs an index builds it. */
export class ChildIndexes {
  /** The least recently used comes first. */
  readonly #indexes = new Map<string, ChildIndex>();

  constructor(private readonly replica: Replica) {}

  /** @param fields as from `listIndexFields` */
  getEntries(parent: NodeId, fields: readonly string[]): readonly IndexEntry[] {
    const name = parent + JSON.stringify(fields);
    const index = this.#indexes.get(name) ?? this.#buildIndex(parent, new FieldSelector(fields));
    this.#indexes.delete(name);
    if (index.entries.length >= MIN_INDEXED_CHILD_COUNT) {
      this.#indexes.set(name, index);
      for (const obsoleteName of [...this.#indexes.keys()].slice(0, -MAX_INDEX_COUNT)) {
        this.#indexes.delete(obsoleteName);
      }
    }
    return index.entries;
  }

  /** @param changedIds the nodes that a download changed, and their former and new parents */
  update(changedIds: ReadonlySet<NodeId> | "all"): void {
    for (const [name, index] of this.#indexes) {
      if (changedIds === "all") {
        this.#indexes.set(name, this.#buildIndex(index.parent, index.selector));
      } else if (changedIds.has(index.parent)) {
        index.entries = index.entries.filter(({ id }) => !changedIds.has(id));
        for (const id of changedIds) {
          const node = this.replica.findNode(id);
          if (node?.parent === index.parent) {
            index.entries.push(toEntry(node, index.selector));
          }
        }
        // The engine's merge sort takes linear time for the part that is still in order.
        index.entries.sort(comparePositions);
      }
    }
  }

  #buildIndex(parent: NodeId, selector: FieldSelector): ChildIndex {
    const entries = Array.from(this.replica.getChildren(parent), (node) => toEntry(node, selector));
    return { parent, selector, entries: entries.sort(comparePositions) };
  }
}

function toEntry(node: EncodedNode, selector: FieldSelector): IndexEntry {
  return createEntry(node.id, node.selectValues(selector));
}
