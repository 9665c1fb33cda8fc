import { NomadtreeError } from "../model/errors.js";
import type { NodeId } from "../model/ids.js";
import type { ChildIndexes } from "../query/child-indexes.js";
import type { EncodedNode } from "../wire/encoded-node.js";

/** The nodes that changed, and their former and new parents. */
export type ChangedIds = Iterable<NodeId> | "all";

export function uniteChangedIds(parts: readonly ChangedIds[]): ChangedIds {
  return parts.includes("all") ? "all" : parts.flatMap((ids) => [...(ids as Iterable<NodeId>)]);
}

/** The downloaded nodes of one watermark. A read that fails throws, and sets `hasFailed`. */
export interface Replica {
  readonly indexes: ChildIndexes;
  readonly hasFailed?: boolean;
  /** Whether it must be loaded again, although the store's state has not changed. */
  readonly isOutdated?: boolean;
  findNode(id: NodeId): EncodedNode | undefined;
  findChild(parent: NodeId, name: string): EncodedNode | undefined;
  getChildren(parent: NodeId): Iterable<EncodedNode>;
  countChildren(parent: NodeId): number;
  /** Yields all nodes, a few thousand at a time. */
  listNodePages(): Iterable<EncodedNode[]>;
  /** Makes the next reads of those nodes and their ancestors faster. It ignores a failure. */
  preloadNodes?(ids: Iterable<NodeId>): Promise<void>;
  /** Returns what has changed since that version of its file. */
  readChangedIds?(fileVersion: number): ChangedIds;
  /** Checks a part of the stored nodes for damage. */
  verifyNextNodes?(): void;
  close?(): void;
}

/** A replica that has been read from the store. The caller runs one of the two steps. */
export interface LoadedReplica {
  /** Can change the former replica. A lost one is lost for good, unlike an unreadable one. */
  readonly apply: () => { replica: Replica; changedIds: ChangedIds } | "lost" | "unreadable";
  readonly cancel?: () => void;
}

export function createMissingNodeError(id: NodeId): NomadtreeError {
  return new NomadtreeError(
    "CURSOR_INVALID",
    `download updates node ${id}, which the replica lacks`,
  );
}
