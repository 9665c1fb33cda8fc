import type { NodeId } from "../model/ids.js";
import type { Replica } from "../store/replica.js";
import type { EncodedNode } from "../wire/encoded-node.js";
import { FieldSelector } from "../wire/field-selector.js";
import { ChildIndex, createEntry, getEntryId, type IndexEntry } from "./child-index.js";

/** Fewer children are sorted for each query. */
const MIN_INDEXED_CHILD_COUNT = 256;
const MAX_INDEX_COUNT = 16;

interface Registration {
  readonly parent: NodeId;
  readonly selector: FieldSelector;
  index: ChildIndex;
}

/** The indexes of a replica's large nodes. The first query that needs one builds it. */
export class ChildIndexes {
  /** The least recently used comes first. */
  readonly #registrations = new Map<string, Registration>();

  constructor(private readonly replica: Replica) {}

  /** @param fields as from `listIndexFields` */
  getIndex(parent: NodeId, fields: readonly string[]): ChildIndex {
    const name = parent + JSON.stringify(fields);
    const known = this.#registrations.get(name);
    const selector = known?.selector ?? new FieldSelector(fields);
    const index = known?.index ?? this.#buildIndex(parent, selector);
    this.#registrations.delete(name);
    if (index.entries.length >= MIN_INDEXED_CHILD_COUNT) {
      this.#registrations.set(name, { parent, selector, index });
      for (const obsoleteName of [...this.#registrations.keys()].slice(0, -MAX_INDEX_COUNT)) {
        this.#registrations.delete(obsoleteName);
      }
    }
    return index;
  }

  /** @param changedIds the nodes that a download changed, and their former and new parents */
  update(changedIds: ReadonlySet<NodeId> | "all"): void {
    for (const registration of this.#registrations.values()) {
      const { parent, selector, index } = registration;
      if (changedIds === "all") {
        registration.index = this.#buildIndex(parent, selector);
      } else if (changedIds.has(parent)) {
        const children = [...changedIds]
          .flatMap((id) => this.replica.findNode(id) ?? [])
          .filter((node) => node.parent === parent);
        const entries = children.map((node) => toEntry(node, selector));
        // Most downloads change only other fields, such as a price.
        const isUnchanged =
          this.replica.countChildren(parent) === index.entries.length &&
          entries.every((entry) => index.hasEntry(entry));
        if (!isUnchanged) {
          const kept = index.entries.filter((entry) => !changedIds.has(getEntryId(entry)));
          registration.index = new ChildIndex(kept.concat(entries));
        }
      }
    }
  }

  #buildIndex(parent: NodeId, selector: FieldSelector): ChildIndex {
    const children = this.replica.getChildren(parent);
    return new ChildIndex(Array.from(children, (node) => toEntry(node, selector)));
  }
}

function toEntry(node: EncodedNode, selector: FieldSelector): IndexEntry {
  return createEntry(node.id, node.selectValues(selector));
}
