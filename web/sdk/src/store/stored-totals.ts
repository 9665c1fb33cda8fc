import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { StoredTotalsSchema, type TotalsSnapshot } from "../generated/nomadtree/web/store_pb.js";
import type { SnapshotStore } from "../query/query-cache.js";
import { FOLDING_VERSION } from "../query/sort-keys.js";
import type { DeviceStore } from "./device-store.js";
import type { Replica } from "./replica.js";
import { formatFileName } from "./sqlite/replica-files.js";

/** Each open reads them. Those that this run of the program has used stay also above it. */
const MAX_BYTE_COUNT = 32 << 20;
const MAX_SNAPSHOT_COUNT = 8;

type Snapshot = Pick<TotalsSnapshot, "key" | "fileVersion" | "content">;

/**
 * The snapshots of large `queryTotals`, in a record that is deleted with its replica file. That
 * file's versions tell what has changed since each. A failure only makes a query scan again.
 */
export class StoredTotals implements SnapshotStore {
  /** Whether `write` has anything to do. */
  isWriteDue = false;
  #generation: bigint | undefined;
  /** The oldest comes first. */
  #snapshots: Snapshot[] = [];
  readonly #usedKeys = new Set<string>();

  /** @param current always has the store and the replica that the queries read */
  constructor(
    private readonly current: { readonly store: DeviceStore; readonly replica: Replica },
  ) {}

  /** Reads the snapshots of `store`, unless its replica file is the same as before. */
  async load({
    chunkLog: { generation, fileVersion },
    cache,
    queryKey,
  }: DeviceStore): Promise<void> {
    if (generation !== this.#generation && fileVersion > 0) {
      const record = await cache
        ?.readRecord(formatRecordKey(generation), queryKey)
        .catch(() => undefined);
      const stored = record && fromBinary(StoredTotalsSchema, record);
      this.#generation = generation;
      this.#snapshots = stored?.foldingVersion === FOLDING_VERSION ? stored.snapshots : [];
    }
  }

  findSnapshot(plan: string): ReturnType<SnapshotStore["findSnapshot"]> {
    const key = hashPlan(plan);
    const { store, replica } = this.current;
    this.#usedKeys.add(key);
    const snapshot = this.#listSnapshots().find((each) => each.key === key);
    if (!snapshot || snapshot.fileVersion > store.chunkLog.fileVersion) {
      return undefined;
    }
    const changedIds = replica.readChangedIds?.(snapshot.fileVersion) ?? "all";
    return changedIds === "all" ? undefined : { content: snapshot.content, changedIds };
  }

  putSnapshot(plan: string, serialize: () => Uint8Array | undefined): void {
    const key = hashPlan(plan);
    const { store, replica } = this.current;
    const content = replica.readChangedIds && serialize();
    if (content) {
      const others = this.#listSnapshots().filter((each) => each.key !== key);
      const isUsed = (snapshot: Snapshot) => this.#usedKeys.has(snapshot.key);
      const snapshots = [
        ...others.filter((each) => !isUsed(each)),
        ...others.filter(isUsed),
        { key, fileVersion: store.chunkLog.fileVersion, content },
      ].slice(-MAX_SNAPSHOT_COUNT);
      let byteCount = snapshots.reduce((sum, each) => sum + each.content.length, 0);
      this.#snapshots = snapshots.filter((snapshot) => {
        const isKept = byteCount <= MAX_BYTE_COUNT || isUsed(snapshot);
        byteCount -= isKept ? 0 : snapshot.content.length;
        return isKept;
      });
      this.#generation = store.chunkLog.generation;
      this.isWriteDue = true;
    }
  }

  /** The caller holds the state lock, so that no erasure comes between the check and the write. */
  async write(): Promise<void> {
    const { chunkLog, cache, queryKey } = this.current.store;
    const snapshots = this.isWriteDue ? this.#listSnapshots() : [];
    this.isWriteDue = false;
    if (snapshots.length > 0) {
      const message = create(StoredTotalsSchema, { foldingVersion: FOLDING_VERSION, snapshots });
      await cache
        ?.replaceRecord(
          formatRecordKey(chunkLog.generation),
          toBinary(StoredTotalsSchema, message),
          queryKey,
        )
        .catch(() => undefined);
    }
  }

  #listSnapshots(): Snapshot[] {
    return this.#generation === this.current.store.chunkLog.generation ? this.#snapshots : [];
  }
}

/** `plan` has the values of the query's conditions, which an erasure can concern. */
function hashPlan(plan: string): string {
  return bytesToHex(sha256(utf8ToBytes(plan)));
}

function formatRecordKey(generation: bigint): string {
  return `${formatFileName(generation)}.totals`;
}
