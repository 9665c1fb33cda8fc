/**
 * The durable form of a replica: a log of the downloaded chunks, decompressed for a fast start. A
 * download costs one record for each chunk instead of one for each node, and becomes the replica's
 * with a single write of the log's bounds. See journal/typescript-store.md.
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
import { uniteChangedIds, type ChangedIds, type Replica, type ReplicaPatch } from "./replica.js";

/** What a record costs beyond its content, so that many tiny downloads are compacted too. */
const RECORD_OVERHEAD_BYTES = 4096;
const MIN_COMPACTED_DELTA_BYTES = 256n << 10n;
const NODES_PER_COMPACTED_CHUNK = 4096;

type StateChange = Partial<DeviceState>;

/**
 * Applies consecutive downloads of the log to `replica`, and returns the nodes that changed. If a
 * record is damaged it returns undefined, and the caller must discard the replica.
 */
export function replayChunks(
  replica: Replica,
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

/**
 * Makes the staged chunks and `lastContents` durable as one download, and passes the patch of
 * `replica` to `applyPatch`. No read can run between the new state and that call.
 */
export async function commitDownload(
  store: DeviceStore,
  replica: Replica,
  lastContents: readonly Uint8Array[],
  state: StateChange,
  applyPatch: (patch: ReplicaPatch) => void,
): Promise<void> {
  const log = store.chunkLog;
  const newChunks = createChunks(log, lastContents.map(decompressChunk));
  const staged = await store.readChunks(log.appliedEndIndex, log.endIndex);
  if (typeof staged === "string") {
    throw new NomadtreeError("INTERNAL", "a staged download chunk is missing");
  }
  const chunks = [...staged.map(parseRecord), ...newChunks];
  const patch = replica.createPatch(chunks.map(decodeChunk), store.state.cursor.length === 0);
  const endIndex = log.endIndex + BigInt(newChunks.length);
  const deltaBytes = log.deltaBytes + countBytes(chunks);
  const chunkLog = patch.clearsReplica
    ? createLog(log.appliedEndIndex, chunks)
    : { ...log, appliedEndIndex: endIndex, endIndex, deltaBytes };
  await store.write({ state, chunkLog, newChunks, onCommit: () => applyPatch(patch) });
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
  const nodes = replica.listNodes();
  const contents = [];
  for (let index = 0; index < nodes.length; index += NODES_PER_COMPACTED_CHUNK) {
    contents.push(encodeNodes(nodes.slice(index, index + NODES_PER_COMPACTED_CHUNK)));
  }
  const newChunks = createChunks(log, contents);
  await store.write({ chunkLog: createLog(log.endIndex, newChunks), newChunks });
  replica.indexes.markUnstored();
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
