/**
 * Loads and changes the replica of a store. It is in a SQLite file if the storage has those, and
 * otherwise in memory, with the chunk log as its durable form. See journal/typescript-sqlite.md.
 *
 * A file is written first, and then the state that names it. Where an update replaces the former
 * version, it also holds its state, which the next load writes if a kill has come between them.
 */
import { create, equals } from "@bufbuild/protobuf";
import { randomBytes } from "@noble/hashes/utils.js";
import { DeviceStateSchema, type DeviceState } from "../generated/nomadtree/client/store_pb.js";
import { ChunkLogSchema, type ChunkLog } from "../generated/nomadtree/web/store_pb.js";
import { describeError, NomadtreeError } from "../model/errors.js";
import { drawKey, ROOT_ID, type NodeId } from "../model/ids.js";
import type { Changes } from "../wire/changes-codec.js";
import { ignoreStoreFailure, type DeviceStore } from "./device-store.js";
import { MemoryReplica } from "./memory-replica.js";
import * as replicaLog from "./replica-log.js";
import type { ChangedIds, LoadedReplica, Replica } from "./replica.js";
import { isOutOfSpace } from "./space-reserve.js";
import { openNodeTable } from "./sqlite/earlier-node-table.js";
import { NodeTable } from "./sqlite/node-table.js";
import type { FileWrite, ReplicaFile, ReplicaFiles } from "./sqlite/replica-files.js";
import { ReplicaWriter } from "./sqlite/replica-writer.js";
import { SqliteError } from "./sqlite/sql-database.js";
import { SqliteReplica } from "./sqlite/sqlite-replica.js";
import { VersionTable } from "./sqlite/version-table.js";
import { callStorage, createStoreError, isWriteInDoubt } from "./storage-errors.js";
import { readIndexes } from "./stored-indexes.js";

const FILE_KEY_BYTES = 32;

type StateChange = Partial<DeviceState>;

/** Makes `replica` the device's. It runs in the same step that replaces the store's state. */
export type ReplicaListener = (replica: Replica, changedIds: ChangedIds) => void;

/**
 * Reads what `store` has beyond the replica `former`, without changing that.
 *
 * @param formerLog the log of `former`, or undefined if that belongs to another store
 */
export async function loadReplica(
  store: DeviceStore,
  former: Replica,
  formerLog: ChunkLog | undefined,
): Promise<LoadedReplica> {
  const log = store.chunkLog;
  const known = formerLog?.generation === log.generation ? formerLog : undefined;
  if (log.fileVersion === 0) {
    return replicaLog.loadLog(store, former instanceof MemoryReplica ? former : undefined, known);
  }
  const current = known && former instanceof SqliteReplica ? former : undefined;
  if (current && !current.isOutdated && known?.fileVersion === log.fileVersion) {
    return { apply: () => ({ replica: current, changedIds: [] }) };
  }
  let file: ReplicaFile | undefined;
  try {
    file = await store.files?.open(log);
    if (!file || !(await tryCompleteUpdate(store, file))) {
      file?.database.close();
      return { apply: () => "lost" };
    }
    return await prepareFile(store, file, current, known);
  } catch (error) {
    file?.database.close();
    if (error instanceof NomadtreeError) {
      throw error;
    }
    return { apply: () => "unreadable" };
  }
}

async function prepareFile(
  store: DeviceStore,
  file: ReplicaFile,
  current: SqliteReplica | undefined,
  known: ChunkLog | undefined,
): Promise<LoadedReplica> {
  const versions = new VersionTable(file.database);
  const replica = current ?? new SqliteReplica(file);
  const changedIds = current && known ? versions.readChangedIds(known.fileVersion) : "all";
  const stored = current ? undefined : await readIndexes(store);
  if (stored) {
    replica.indexes.restore(stored.indexes);
    replica.indexes.update(versions.readChangedIds(stored.fileVersion));
  }
  return {
    apply: () => {
      current?.replaceFile(file, changedIds);
      return { replica, changedIds };
    },
    cancel: () => file.database.close(),
  };
}

/** Writes the state of an update that a kill has interrupted. Returns whether both match now. */
async function tryCompleteUpdate(store: DeviceStore, file: ReplicaFile): Promise<boolean> {
  const log = store.chunkLog;
  const last = new VersionTable(file.database).findLast(log.fileVersion);
  if (
    last?.version === log.fileVersion + 1 &&
    last.state &&
    last.formerState &&
    equals(DeviceStateSchema, last.formerState, omitUnrelatedFields(store.state))
  ) {
    const { lastSubject, link } = store.state;
    const state = { ...last.state, lastSubject, link };
    await store.write({ state, chunkLog: advanceLog(log, last.version) });
  }
  return last?.version === store.chunkLog.fileVersion;
}

/** Leaves out what can change between an interrupted update and the next load of its store. */
function omitUnrelatedFields(state: DeviceState): DeviceState {
  return { ...state, lastSubject: "", link: undefined, resumeToken: new Uint8Array() };
}

/** Makes the staged chunks and `lastContents` durable as one download, together with `state`. */
export async function commitDownload(
  store: DeviceStore,
  replica: Replica,
  lastContents: readonly Uint8Array[],
  state: StateChange,
  onCommit: ReplicaListener,
): Promise<void> {
  const { files } = store;
  const readParts = replicaLog.openDownload(store, lastContents);
  let clearsReplica = store.state.cursor.length === 0;
  let isEmpty = true;
  const removedIds: NodeId[] = [];
  for await (const { removed, nodes, updates } of files && !clearsReplica ? readParts() : []) {
    removed.forEach((id) => removedIds.push(id));
    isEmpty &&= removed.length + nodes.length + updates.length === 0;
  }
  clearsReplica ||= removedIds.includes(ROOT_ID);

  if (files && clearsReplica) {
    const log = advanceLog(createFileLog(store.chunkLog), 1);
    await createFile(store, files, replica, log, state, onCommit, async (table, flush) => {
      await putParts(new ReplicaWriter(table, true), readParts(), flush);
    });
  } else if (replica instanceof SqliteReplica && isEmpty) {
    const chunkLog = advanceLog(store.chunkLog, store.chunkLog.fileVersion);
    await store.write({ state, chunkLog, onCommit: () => onCommit(replica, []) });
  } else if (replica instanceof SqliteReplica) {
    await updateFile(store, replica, state, onCommit, async (writer, flush) => {
      for (const id of removedIds) {
        await writer.removeSubtree(id, flush);
      }
      await putParts(writer, readParts(), flush);
    }).catch((cause: unknown) => {
      // A smaller scope can fit into a new file, although its removal does not fit into the log.
      const needsNewFile = isOutOfSpace(cause) && removedIds.length > 0;
      throw needsNewFile
        ? new NomadtreeError("CURSOR_INVALID", "no space to update the replica")
        : cause;
    });
  } else if (!(replica instanceof MemoryReplica) || isDropped(store, replica)) {
    throw new NomadtreeError("CURSOR_INVALID", "the replica has failed during the download");
  } else {
    await replicaLog.appendDownload(store, replica, lastContents, state, (changedIds) =>
      onCommit(replica, changedIds),
    );
    // It only frees space, and runs again after the next download.
    await replicaLog.compactLog(store, replica).catch(ignoreStoreFailure);
  }
}

/** Stores the current nodes anew, and deletes each file that has former ones. */
export async function rewriteReplica(
  store: DeviceStore,
  replica: Replica,
  onCommit: ReplicaListener,
): Promise<void> {
  const { files } = store;
  if (isDropped(store, replica)) {
    throw new NomadtreeError("STORE_FAILED", "cannot rewrite a replica that has failed");
  }
  if (!files) {
    return replicaLog.rewriteLog(store, replica);
  }
  await createFile(
    store,
    files,
    replica,
    createFileLog(store.chunkLog),
    {},
    onCommit,
    async (table, flush) => {
      for (const page of replica.listNodePages()) {
        page.forEach((node) => table.putNode(node));
        await flush();
      }
    },
  );
  await callStorage("erase", () => files.retainGeneration(store.chunkLog.generation));
}

/** Returns whether the replica is in the log of formats 1 to 3, although it can have a file. */
export function needsMigration({ files, chunkLog }: DeviceStore): boolean {
  return files !== undefined && chunkLog.appliedEndIndex > chunkLog.firstIndex;
}

/** Returns whether `replica` is the empty one that stands for a file whose read has failed. */
function isDropped({ chunkLog }: DeviceStore, replica: Replica): boolean {
  return chunkLog.fileVersion > 0 && !(replica instanceof SqliteReplica);
}

async function putParts(
  writer: ReplicaWriter,
  parts: AsyncIterable<Changes>,
  flush: () => Promise<void>,
): Promise<void> {
  for await (const changes of parts) {
    writer.putNodes(changes);
    await flush();
  }
}

async function createFile(
  store: DeviceStore,
  files: ReplicaFiles,
  former: Replica,
  chunkLog: ChunkLog,
  state: StateChange,
  onCommit: ReplicaListener,
  fillTable: (table: NodeTable, flush: () => Promise<void>) => Promise<void>,
): Promise<void> {
  // It only frees space, and the next file deletes what this call leaves.
  const deleteUnusedFiles = () =>
    files.retainGeneration(store.chunkLog.generation).catch(() => undefined);
  const write: FileWrite = async (database, flush) => {
    const [table, versions] = [new NodeTable(database), new VersionTable(database)];
    table.createTable();
    versions.createTable();
    versions.append(chunkLog.fileVersion, "all");
    await fillTable(table, flush);
  };
  await deleteUnusedFiles();
  try {
    const file = await writeFile(() => files.create(chunkLog, write));
    await commitFile(store, file, chunkLog, state, () => {
      const replica = former instanceof SqliteReplica ? former : new SqliteReplica(file);
      if (replica === former) {
        replica.replaceFile(file, "all");
      }
      onCommit(replica, "all");
    });
  } catch (error) {
    // The next open can find the state that names the new file.
    if (!isWriteInDoubt(error)) {
      await deleteUnusedFiles();
    }
    throw error;
  }
  await deleteUnusedFiles();
}

async function updateFile(
  store: DeviceStore,
  replica: SqliteReplica,
  state: StateChange,
  onCommit: ReplicaListener,
  applyDownload: (writer: ReplicaWriter, flush: () => Promise<void>) => Promise<void>,
): Promise<void> {
  const chunkLog = advanceLog(store.chunkLog, store.chunkLog.fileVersion + 1);
  let changedIds: ChangedIds = "all";
  const write: FileWrite = async (database, flush) => {
    const writer = new ReplicaWriter(openNodeTable(database), false);
    await applyDownload(writer, flush);
    changedIds = writer.changedIds;
    new VersionTable(database).append(chunkLog.fileVersion, writer.changedIds, {
      formerState: omitUnrelatedFields(store.state),
      state: { ...store.state, ...state },
    });
  };
  replica.isOutdated = true;
  const file = await writeFile(() => replica.file.update(write));
  await commitFile(store, file, chunkLog, state, () => {
    replica.replaceFile(file, changedIds);
    onCommit(replica, changedIds);
  });
  // It only frees space, and runs again after the next download.
  await file.trimVersions().catch(() => undefined);
}

/** Damage makes the sync start again with the whole scope. */
function writeFile(write: () => Promise<ReplicaFile>): Promise<ReplicaFile> {
  return write().catch((cause: unknown) => {
    if (cause instanceof SqliteError && cause.isDamage) {
      const message = `the replica is damaged: ${describeError(cause)}`;
      throw new NomadtreeError("CURSOR_INVALID", message, { cause });
    }
    throw cause instanceof NomadtreeError ? cause : createStoreError("write", cause);
  });
}

/** Writes the state that names `file`, or closes `file`. */
async function commitFile(
  store: DeviceStore,
  file: ReplicaFile,
  chunkLog: ChunkLog,
  state: StateChange,
  onCommit: () => void,
): Promise<void> {
  try {
    await store.write({ state, chunkLog, onCommit });
  } finally {
    if (store.chunkLog !== chunkLog) {
      file.database.close();
    }
  }
}

/** Returns the log of a new file that has the applied chunks of `log`. The staged ones stay. */
function createFileLog({ appliedEndIndex, endIndex }: ChunkLog): ChunkLog {
  return create(ChunkLogSchema, {
    generation: drawKey(),
    firstIndex: appliedEndIndex,
    appliedEndIndex,
    endIndex,
    fileVersion: 1,
    fileKey: randomBytes(FILE_KEY_BYTES),
  });
}

/** Returns `log` after its staged chunks have become a part of its file. */
function advanceLog(log: ChunkLog, fileVersion: number): ChunkLog {
  return { ...log, firstIndex: log.endIndex, appliedEndIndex: log.endIndex, fileVersion };
}
