import { describeError, NomadtreeError } from "../../model/errors.js";
import { drawKey, formatKey, ROOT_ID, type NodeId } from "../../model/ids.js";
import { ChildIndexes } from "../../query/child-indexes.js";
import { EMPTY_ROOT, type EncodedNode } from "../../wire/encoded-node.js";
import type { ChangedIds, Replica } from "../replica.js";
import { openNodeTable } from "./earlier-node-table.js";
import type { NodeTable } from "./node-table.js";
import type { ReplicaFile } from "./replica-files.js";
import { VersionTable } from "./version-table.js";

const LISTED_PAGE_SIZE = 2000;
/** About 50 ms of reads. */
const VERIFIED_NODE_COUNT = 10_000;
/** The last characters of a node ID. */
const ORDINAL_LENGTH = 8;

/** The downloaded nodes of one watermark, which each read takes from a SQLite database. */
export class SqliteReplica implements Replica {
  readonly indexes: ChildIndexes = new ChildIndexes(this);
  /** Whether a read has failed. The replica must then be downloaded again. */
  hasFailed = false;
  /** Whether it is closed, or its file can be ahead of the store's state. It must be loaded again. */
  isOutdated = false;
  #file: ReplicaFile;
  #openedTable: NodeTable | undefined;
  #isClosed = false;
  #hasCheckedEntryCounts = false;
  /** The check begins anywhere, so that short runs of a program reach all nodes too. */
  readonly #firstVerifiedId = formatKey(drawKey());
  #verification: { lastId: string; hasWrapped: boolean } | undefined = {
    lastId: this.#firstVerifiedId,
    hasWrapped: false,
  };

  constructor(file: ReplicaFile) {
    this.#file = file;
  }

  /** The first call reads the schema, and can fail like any read. */
  get #table(): NodeTable {
    return (this.#openedTable ??= openNodeTable(this.#file.database));
  }

  get file(): ReplicaFile {
    return this.#file;
  }

  findNode(id: NodeId): EncodedNode | undefined {
    const node = this.#read(() => this.#table.findNode(id));
    if (!node) {
      this.#checkAbsence(() => this.#table.checkAbsentNode(id));
    }
    return node ?? (id === ROOT_ID ? EMPTY_ROOT : undefined);
  }

  findChild(parent: NodeId, name: string): EncodedNode | undefined {
    const child = this.#read(() => this.#table.findChild(parent, name));
    if (!child && name !== "") {
      this.#checkAbsence(() => this.#table.checkAbsentChild(parent, name));
    }
    return child;
  }

  getChildren(parent: NodeId): Iterable<EncodedNode> {
    const children = this.#read(() => this.#table.getChildren(parent));
    this.#checkAbsence(() => this.#table.checkChildCount(parent, children.length));
    return children;
  }

  countChildren(parent: NodeId): number {
    const count = this.#read(() => this.#table.countChildren(parent));
    this.#checkAbsence(() => this.#table.checkChildCount(parent, count));
    return count;
  }

  *listNodePages(): Iterable<EncodedNode[]> {
    for (let lastId: string | undefined = ""; lastId !== undefined;) {
      const page = this.#listNodes(lastId, LISTED_PAGE_SIZE);
      yield page;
      lastId = page.at(-1)?.id;
    }
  }

  async preloadNodes(ids: Iterable<NodeId>): Promise<void> {
    if (!this.#file.preload) {
      return;
    }
    // The nodes that one transaction has created are adjacent in the index.
    const samples = new Map(Array.from(ids, (id) => [id.slice(0, -ORDINAL_LENGTH), id]));
    const foundIds = new Set<NodeId>();
    const reads = Array.from(samples.values(), (firstId) => {
      let id: NodeId | undefined = firstId;
      return () => {
        while (id && !foundIds.has(id)) {
          const parent: NodeId | undefined = this.#table.findNode(id)?.parent;
          foundIds.add(id);
          id = parent;
        }
      };
    });
    await this.#file.preload(reads).catch(() => undefined);
  }

  readChangedIds(fileVersion: number): ChangedIds {
    return this.#read(() => new VersionTable(this.#file.database).readChangedIds(fileVersion));
  }

  /** Checks the next nodes, until it has checked each once. Damage sets `hasFailed`, and throws. */
  verifyNextNodes(): void {
    for (let count = VERIFIED_NODE_COUNT; count > 0 && this.#verification;) {
      const { lastId, hasWrapped } = this.#verification;
      const page = this.#listNodes(lastId, count);
      const id = page.at(-1)?.id;
      count -= page.length;
      this.#verification =
        hasWrapped && (!id || id > this.#firstVerifiedId)
          ? undefined
          : { lastId: id ?? "", hasWrapped: hasWrapped || !id };
    }
  }

  /** Continues with `file`, and closes the former one. */
  replaceFile(file: ReplicaFile, changedIds: ChangedIds): void {
    this.close();
    this.#file = file;
    this.#openedTable = undefined;
    this.#isClosed = this.isOutdated = this.hasFailed = false;
    this.indexes.update(changedIds);
  }

  close(): void {
    if (!this.#isClosed) {
      this.#isClosed = this.isOutdated = true;
      this.#file.database.close();
    }
  }

  #listNodes(lastId: string, maxCount: number): EncodedNode[] {
    this.#checkEntryCounts();
    return this.#read(() => this.#table.listNodes(lastId, maxCount));
  }

  /** Throws if damage can have hidden a node from the read that `checkNeighbors` follows. */
  #checkAbsence(checkNeighbors: () => void): void {
    this.#read(checkNeighbors);
    this.#checkEntryCounts();
  }

  #checkEntryCounts(): void {
    if (!this.#hasCheckedEntryCounts && !this.#file.hasPageChecksums) {
      this.#read(() => this.#table.checkEntryCounts());
      this.#hasCheckedEntryCounts = true;
    }
  }

  #read<T>(read: () => T): T {
    if (this.#isClosed) {
      throw new Error("the device is closed");
    }
    try {
      return read();
    } catch (cause) {
      this.hasFailed = true;
      const message = `cannot read the replica: ${describeError(cause)}`;
      throw new NomadtreeError("STORE_FAILED", message, { cause });
    }
  }
}
