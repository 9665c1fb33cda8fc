/** Keeps the indexes of queries beside the replica, so that opening a store need not build them. */
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { StoredIndexesSchema, type StoredIndexes } from "../generated/nomadtree/web/store_pb.js";
import { FOLDING_VERSION } from "../query/sort-keys.js";
import { INDEX_KEY } from "./chunk-cache.js";
import { ignoreStoreFailure, type DeviceStore } from "./device-store.js";
import type { Replica } from "./replica.js";

/** Returns undefined unless the indexes belong to the store's log. It ignores a failure. */
export async function readIndexes(store: DeviceStore): Promise<StoredIndexes | undefined> {
  const record = await store.cache?.readRecord(INDEX_KEY, store.queryKey).catch(() => undefined);
  const stored = record && fromBinary(StoredIndexesSchema, record);
  const { generation, appliedEndIndex } = store.chunkLog;
  const isUsable =
    stored?.foldingVersion === FOLDING_VERSION &&
    stored.generation === generation &&
    stored.appliedEndIndex <= appliedEndIndex;
  return isUsable ? stored : undefined;
}

/**
 * Brings the indexes up to date, and stores them if that is due. It ignores a failure, since they
 * can be built again.
 */
export async function writeIndexes(store: DeviceStore, replica: Replica): Promise<void> {
  try {
    replica.indexes.refresh();
  } catch (error) {
    ignoreStoreFailure(error);
    return;
  }
  if (store.cache && replica.indexes.isStoreDue) {
    const { generation, appliedEndIndex, fileVersion } = store.chunkLog;
    const indexes = replica.indexes.exportMessages();
    const message = create(StoredIndexesSchema, {
      generation,
      appliedEndIndex,
      fileVersion,
      indexes,
      foldingVersion: FOLDING_VERSION,
    });
    await store.cache
      .replaceRecord(INDEX_KEY, toBinary(StoredIndexesSchema, message), store.queryKey)
      .catch(() => undefined);
  }
}
