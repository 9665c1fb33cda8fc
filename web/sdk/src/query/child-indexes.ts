import type { StoredIndex } from "../generated/nomadtree/web/store_pb.js";
import type { NodeId } from "../model/ids.js";
import type { ChangedIds, Replica } from "../store/replica.js";
import type { EncodedNode } from "../wire/encoded-node.js";
import { FieldSelector } from "../wire/field-selector.js";
import { ChildIndex, createEntry, type IndexEntry } from "./child-index.js";
import { PackedStrings } from "./packed-strings.js";

/** Fewer children are sorted for each query. */
const MIN_INDEXED_CHILD_COUNT = 256;
const MAX_INDEX_COUNT = 16;
/** The first query checks each child that has changed since the indexes were stored. */
const MAX_UNSTORED_CHANGE_COUNT = 200;

interface Registration {
  readonly parent: NodeId;
  readonly fields: readonly string[];
  index: ChildIndex;
  /** What has changed in the replica, and not yet in `index`. */
  changedIds?: Set<NodeId> | "all" | undefined;
}

/** The indexes of a replica's large nodes. The first query that needs one builds it. */
export class ChildIndexes {
  /** The least recently used comes first. */
  readonly #registrations = new Map<string, Registration>();
  /** Infinity once an index differs from its stored form. */
  #unstoredChangeCount = 0;

  constructor(private readonly replica: Replica) {}

  /** Whether the stored form should be replaced. */
  get isStoreDue(): boolean {
    return this.#unstoredChangeCount > MAX_UNSTORED_CHANGE_COUNT;
  }

  /** @param fields as from `listIndexFields` */
  getIndex(parent: NodeId, fields: readonly string[]): ChildIndex {
    const known = this.#registrations.get(formatName(parent, fields));
    const index = known ? this.#refreshIndex(known) : this.#buildIndex(parent, fields);
    if (known || index.entryCount >= MIN_INDEXED_CHILD_COUNT) {
      this.#register({ parent, fields, index });
      this.#unstoredChangeCount += known ? 0 : Infinity;
    }
    return index;
  }

  /** Records the downloads that changed `changedIds`. It reads no node. */
  update(changedIds: ChangedIds): void {
    if (this.#registrations.size === 0) {
      return;
    }
    const ids = changedIds === "all" ? "all" : new Set(changedIds);
    for (const registration of this.#registrations.values()) {
      const former = registration.changedIds ?? [];
      if (ids === "all" || former === "all") {
        registration.changedIds = "all";
      } else if (ids.has(registration.parent)) {
        registration.changedIds = new Set([...former, ...ids]);
      }
    }
    // A store lists only the last changes.
    this.#unstoredChangeCount += ids === "all" ? Infinity : ids.size;
  }

  /** Applies the recorded changes, so that no query has to. */
  refresh(): void {
    this.#registrations.forEach((registration) => this.#refreshIndex(registration));
  }

  /** Adds indexes that are older than the replica. The caller then calls `update`. */
  restore(messages: readonly StoredIndex[]): void {
    for (const { parent, fields, positions, texts } of messages) {
      const index = new ChildIndex(
        PackedStrings.fromMessage(positions),
        PackedStrings.fromMessage(texts),
      );
      this.#register({ parent: parent as NodeId, fields, index });
    }
  }

  /** Returns the `StoredIndex` messages, and counts them as stored. It follows `refresh`. */
  exportMessages() {
    this.#unstoredChangeCount = 0;
    return [...this.#registrations.values()].map(({ parent, fields, index }) => ({
      parent,
      fields: [...fields],
      positions: index.positions.toMessage(),
      texts: index.texts.toMessage(),
    }));
  }

  /** Records that the stored form is gone. */
  markUnstored(): void {
    this.#unstoredChangeCount += this.#registrations.size > 0 ? Infinity : 0;
  }

  #refreshIndex(registration: Registration): ChildIndex {
    const { parent, fields, index, changedIds } = registration;
    if (changedIds === "all") {
      registration.index = this.#buildIndex(parent, fields);
    } else if (changedIds) {
      const children = [...changedIds]
        .flatMap((id) => this.replica.findNode(id) ?? [])
        .filter((node) => node.parent === parent);
      const entries = createEntries(children, fields);
      // Most downloads change only other fields, such as a price.
      const isUnchanged =
        this.replica.countChildren(parent) === index.entryCount &&
        entries.every((entry) => index.hasEntry(entry));
      registration.index = isUnchanged ? index : index.replace(changedIds, entries);
    }
    registration.changedIds = undefined;
    this.#unstoredChangeCount += registration.index === index ? 0 : Infinity;
    return registration.index;
  }

  #register(registration: Registration): void {
    const name = formatName(registration.parent, registration.fields);
    this.#registrations.delete(name);
    this.#registrations.set(name, registration);
    for (const obsoleteName of [...this.#registrations.keys()].slice(0, -MAX_INDEX_COUNT)) {
      this.#registrations.delete(obsoleteName);
    }
  }

  #buildIndex(parent: NodeId, fields: readonly string[]): ChildIndex {
    return ChildIndex.build(createEntries(this.replica.getChildren(parent), fields));
  }
}

function formatName(parent: NodeId, fields: readonly string[]): string {
  return parent + JSON.stringify(fields);
}

function createEntries(nodes: Iterable<EncodedNode>, fields: readonly string[]): IndexEntry[] {
  const selector = new FieldSelector(fields);
  return Array.from(nodes, (node) => createEntry(node.id, node.selectValues(selector)));
}
