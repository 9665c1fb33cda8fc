/**
 * The log of downloaded chunks. It holds a download until that is complete. Without SQLite it is
 * also the durable form of the replica: a download then costs one record for each chunk, and becomes
 * the replica's with a single write of the log's bounds. See journal/typescript-store.md.
 */
import { create, fromBinary } from "@bufbuild/protobuf";
import { decompress } from "fzstd";
import type { DeviceState } from "../generated/nomadtree/client/store_pb.js";
import {
  ChunkLogSchema,
  StoredChunkSchema,
  type ChunkLog,
  type StoredChunk,
} from "../generated/nomadtree/web/store_pb.js";
import { describeError, NomadtreeError } from "../model/errors.js";
import { drawKey } from "../model/ids.js";
import { decodeChanges, encodeNodes, type Changes } from "../wire/changes-codec.js";
import type { DeviceStore } from "./device-store.js";
import { MemoryReplica } from "./memory-replica.js";
import { uniteChangedIds, type ChangedIds, type LoadedReplica, type Replica } from "./replica.js";
import { readIndexes } from "./stored-indexes.js";

/** What a record costs beyond its content, so that many tiny downloads are compacted too. */
const RECORD_OVERHEAD_BYTES = 4096;
const MIN_COMPACTED_DELTA_BYTES = 256n << 10n;
/** The staged chunks that are in memory at a time. */
const READ_CHUNK_COUNT = 16n;

type StateChange = Partial<DeviceState>;

/** As `loadReplica`, for a log without a file. `known` is the log of `former`, if it is earlier. */
export async function loadLog(
  store: DeviceStore,
  former: MemoryReplica | undefined,
  known: ChunkLog | undefined,
): Promise<LoadedReplica> {
  const log = store.chunkLog;
  const current = known && former;
  const firstIndex = current ? known.appliedEndIndex : log.firstIndex;
  const [records, stored] = await Promise.all([
    store.readChunks(firstIndex, log.appliedEndIndex),
    current ? undefined : readIndexes(store),
  ]);
  return {
    apply: () => {
      if (typeof records === "string") {
        return records;
      }
      const replica = current ?? new MemoryReplica();
      const indexedCount = stored ? Number(stored.appliedEndIndex - firstIndex) : 0;
      const isIntact = replayChunks(replica, records.slice(0, indexedCount)) !== undefined;
      replica.indexes.restore(stored?.indexes ?? []);
      const changedIds = isIntact && replayChunks(replica, records.slice(indexedCount));
      return changedIds ? { replica, changedIds: current ? changedIds : "all" } : "lost";
    },
  };
}

/**
 * Applies consecutive downloads of the log to `replica`, and returns the nodes that changed. If a
 * record is damaged it returns undefined, and the caller must discard the replica.
 */
function replayChunks(
  replica: MemoryReplica,
  records: readonly Uint8Array[],
): ChangedIds | undefined {
  const downloads: Changes[][] = [];
  try {
    for (const chunk of records.map(parseRecord)) {
      if (chunk.startsDownload) {
        downloads.push([]);
      }
      downloads.at(-1)?.push(decodeChunk(chunk));
    }
    return uniteChangedIds(
      downloads.map((download) => replica.applyPatch(replica.createPatch(download, false))),
    );
  } catch (error) {
    if (error instanceof NomadtreeError) {
      return undefined;
    }
    throw error;
  }
}

/** Appends compressed chunks to the staged download. The replica does not change. */
export function stageChunks(
  store: DeviceStore,
  contents: readonly Uint8Array[],
  state: StateChange,
): Promise<void> {
  const endIndex = store.chunkLog.endIndex + BigInt(contents.length);
  const newChunks = createChunks(store.chunkLog, contents.map(decompressChunk));
  return store.write({ state, chunkLog: { ...store.chunkLog, endIndex }, newChunks });
}

export function discardStagedChunks(store: DeviceStore, state: StateChange): Promise<void> {
  const chunkLog = { ...store.chunkLog, endIndex: store.chunkLog.appliedEndIndex };
  return store.write({ state, chunkLog });
}

/** Returns a function that yields the staged chunks, and then the compressed `lastContents`. */
export function openDownload(
  store: DeviceStore,
  lastContents: readonly Uint8Array[],
): () => AsyncGenerator<Changes> {
  const { appliedEndIndex, endIndex } = store.chunkLog;
  return async function* () {
    for (let index = appliedEndIndex; index < endIndex; index += READ_CHUNK_COUNT) {
      const nextIndex = index + READ_CHUNK_COUNT < endIndex ? index + READ_CHUNK_COUNT : endIndex;
      for (const chunk of await readStagedChunks(store, index, nextIndex)) {
        yield decodeChunk(chunk);
      }
    }
    for (const content of lastContents) {
      yield decodeChunk(create(StoredChunkSchema, { content, isCompressed: true }));
    }
  };
}

/** As `commitDownload`, for a log without a file. */
export async function appendDownload(
  store: DeviceStore,
  replica: MemoryReplica,
  lastContents: readonly Uint8Array[],
  state: StateChange,
  onCommit: (changedIds: ChangedIds) => void,
): Promise<void> {
  const log = store.chunkLog;
  const newChunks = createChunks(log, lastContents.map(decompressChunk));
  const chunks = [
    ...(await readStagedChunks(store, log.appliedEndIndex, log.endIndex)),
    ...newChunks,
  ];
  const patch = replica.createPatch(chunks.map(decodeChunk), store.state.cursor.length === 0);
  const endIndex = log.endIndex + BigInt(newChunks.length);
  const deltaBytes = log.deltaBytes + countBytes(chunks);
  const chunkLog = patch.clearsReplica
    ? createLog(log.appliedEndIndex, chunks)
    : { ...log, appliedEndIndex: endIndex, endIndex, deltaBytes };
  await store.write({
    state,
    chunkLog,
    newChunks,
    onCommit: () => onCommit(replica.applyPatch(patch)),
  });
}

export function clearLog(store: DeviceStore, state: StateChange): Promise<void> {
  return store.eraseChunks({ state, chunkLog: createLog(store.chunkLog.endIndex, []) });
}

/** Rewrites a log without staged chunks from `replica`, once its deltas outweigh its base. */
export async function compactLog(store: DeviceStore, replica: Replica): Promise<void> {
  const log = store.chunkLog;
  if (log.deltaBytes > log.baseBytes && log.deltaBytes > MIN_COMPACTED_DELTA_BYTES) {
    await rewriteLog(store, replica);
  }
}

/** Replaces a log without staged chunks with the current nodes of `replica`. */
export async function rewriteLog(store: DeviceStore, replica: Replica): Promise<void> {
  const log = store.chunkLog;
  const newChunks = createChunks(log, Array.from(replica.listNodePages(), encodeNodes));
  await store.write({ chunkLog: createLog(log.endIndex, newChunks), newChunks });
  replica.indexes.markUnstored();
}

async function readStagedChunks(store: DeviceStore, firstIndex: bigint, endIndex: bigint) {
  const records = await store.readChunks(firstIndex, endIndex);
  if (typeof records === "string") {
    throw new NomadtreeError("INTERNAL", "a staged download chunk is missing");
  }
  return records.map(parseRecord);
}

function createLog(firstIndex: bigint, chunks: readonly StoredChunk[]): ChunkLog {
  const endIndex = firstIndex + BigInt(chunks.length);
  return create(ChunkLogSchema, {
    generation: drawKey(),
    firstIndex,
    appliedEndIndex: endIndex,
    endIndex,
    baseBytes: countBytes(chunks),
  });
}

function createChunks(log: ChunkLog, contents: readonly Uint8Array[]): StoredChunk[] {
  return contents.map((content, index) => {
    const startsDownload = index === 0 && log.endIndex === log.appliedEndIndex;
    return create(StoredChunkSchema, { content, startsDownload });
  });
}

function parseRecord(record: Uint8Array): StoredChunk {
  return runDecoder(() => fromBinary(StoredChunkSchema, record));
}

function decompressChunk(content: Uint8Array): Uint8Array {
  return runDecoder(() => decompress(content));
}

/** Version 0.1 stored the chunks as the server compressed them. */
function decodeChunk({ content, isCompressed }: StoredChunk): Changes {
  return runDecoder(() => decodeChanges(isCompressed ? decompressChunk(content) : content));
}

function runDecoder<T>(decode: () => T): T {
  try {
    return decode();
  } catch (cause) {
    throw new NomadtreeError("INTERNAL", `download chunk is corrupt: ${describeError(cause)}`, {
      cause,
    });
  }
}

function countBytes(chunks: readonly StoredChunk[]): bigint {
  return BigInt(
    chunks.reduce((sum, { content }) => sum + content.length + RECORD_OVERHEAD_BYTES, 0),
  );
}
