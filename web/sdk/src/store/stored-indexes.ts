/** Keeps the indexes of queries beside the chunk log, so that opening a store need not build them. */
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { StoredIndexesSchema, type StoredIndexes } from "../generated/nomadtree/web/store_pb.js";
import type { DeviceStore } from "./device-store.js";
import { replayChunks } from "./replica-log.js";
import type { Replica } from "./replica.js";

/** Increment it when `foldText` or `foldSearchText` changes. */
const FOLDING_VERSION = 1;

/** Returns undefined unless the indexes belong to the store's log. It ignores a failure. */
export async function readIndexes(store: DeviceStore): Promise<StoredIndexes | undefined> {
  const record = await store.cache?.readIndexRecord().catch(() => undefined);
  const stored = record && fromBinary(StoredIndexesSchema, record);
  const { generation, appliedEndIndex } = store.chunkLog;
  const isUsable =
    stored?.foldingVersion === FOLDING_VERSION &&
    stored.generation === generation &&
    stored.appliedEndIndex <= appliedEndIndex;
  return isUsable ? stored : undefined;
}

/** As `replayChunks` for an empty `replica` and the whole log. It also restores `stored`. */
export function replayLog(
  store: DeviceStore,
  replica: Replica,
  records: readonly Uint8Array[],
  stored: StoredIndexes,
) {
  const indexedCount = Number(stored.appliedEndIndex - store.chunkLog.firstIndex);
  const laterIds =
    replayChunks(replica, records.slice(0, indexedCount)) &&
    replayChunks(replica, records.slice(indexedCount));
  if (laterIds === undefined) {
    return undefined;
  }
  replica.indexes.restore(stored.indexes);
  replica.indexes.update(laterIds);
  return "all";
}

/** Stores the indexes if that is due. It ignores a failure, since they can be built again. */
export async function writeIndexes(store: DeviceStore, replica: Replica): Promise<void> {
  if (store.cache && replica.indexes.isStoreDue) {
    const { generation, appliedEndIndex } = store.chunkLog;
    const indexes = replica.indexes.exportMessages();
    const message = create(StoredIndexesSchema, {
      generation,
      appliedEndIndex,
      indexes,
      foldingVersion: FOLDING_VERSION,
    });
    await store.cache
      .writeIndexRecord(toBinary(StoredIndexesSchema, message))
      .catch(() => undefined);
  }
}
