import { dequal } from "dequal";
import type { ChunkLog } from "../generated/nomadtree/web/store_pb.js";
import { toTimestamp, type NodeId } from "../model/ids.js";
import { findCreatedNode, listNodes } from "../model/operation.js";
import { Scope } from "../model/scope.js";
import type { SubjectSelection } from "../model/token-subject.js";
import type { Commit, ResolvedRefusal, Verdict } from "../model/transaction.js";
import { QueryCache } from "../query/query-cache.js";
import { DeviceStore, ignoreStoreFailure, UNKNOWN_SEQUENCE } from "../store/device-store.js";
import { LocalLocks } from "../store/local-locks.js";
import { MemoryReplica } from "../store/memory-replica.js";
import type { OutboxEntry } from "../store/outbox-entry.js";
import { clearLog, discardStagedChunks } from "../store/replica-log.js";
import { loadReplica, needsMigration, rewriteReplica } from "../store/replica-store.js";
import {
  uniteChangedIds,
  type ChangedIds,
  type LoadedReplica,
  type Replica,
} from "../store/replica.js";
import { STATE_LOCK, type Storage } from "../store/storage.js";
import { writeIndexes } from "../store/stored-indexes.js";
import { StoredTotals } from "../store/stored-totals.js";
import { listStoreNames, openSubjectStore, recordLastSubject } from "../store/subject-stores.js";
import { LocalView } from "../view/local-view.js";
import { OverlayReader, type Dependencies } from "../view/tree-reader.js";
import { Listeners, type Dispatcher } from "./listeners.js";
import { LiveQueries, type Query } from "./live-queries.js";
import { canRecoverEntries, recoverEntries } from "./outbox-recovery.js";
import { loadRepairedOutbox } from "./outbox-repair.js";
import { Outbox } from "./outbox.js";

/** Why the local view, the outbox, the list of refusals or the subscriptions changed. */
export type ChangeCause =
  | "transactionSaved"
  | "retryQueued"
  | "verdictsReceived"
  | "downloadApplied"
  | "rulesChanged"
  | "subscriptionsChanged"
  | "attachmentsChanged"
  | "cacheReset"
  | "subjectChanged"
  | "otherTab";

const EMPTY = new Uint8Array();

/**
 * The store, outbox and local view of one device. Reads are synchronous, and see only what is
 * durable. Every change runs under the storage's state lock, which is never held during network
 * I/O, after catching up with what other tabs have written. Listeners and live queries run once
 * that lock is released, because one that opens a dialog would block all other tabs.
 */
export class LocalState {
  readonly #notifications: (() => void)[] = [];
  readonly #dispatch: Dispatcher = (notify) => this.#notifications.push(notify);
  /** While a listener runs, no further request of this tab may be granted the state lock. */
  readonly #queue = new LocalLocks();
  readonly changeListeners = new Listeners<ChangeCause>(this.#dispatch);
  readonly verdictListeners = new Listeners<Verdict>(this.#dispatch);
  readonly commitListeners = new Listeners<Commit>(this.#dispatch);
  readonly resolutionListeners = new Listeners<ResolvedRefusal>(this.#dispatch);
  readonly liveQueries = new LiveQueries(
    (query, dependencies) => this.read(query, dependencies),
    this.#dispatch,
  );
  readonly #totals: StoredTotals = new StoredTotals(this);
  readonly #queries = new QueryCache((key) => this.liveQueries.usesQueryKey(key), this.#totals);
  store: DeviceStore;
  outbox: Outbox;
  #replica: Replica = new MemoryReplica();
  /** Built on first use, so that a sync with many verdict frames replays the outbox once. */
  #view: LocalView | undefined;
  /** The subject of the last token that had one, or empty. */
  #subject = "";
  #tokenNumber = 0;
  /** The stores whose replaced files have been read. A bad sector can take seconds to fail. */
  readonly #recoveredStoreNames = new Set<string>();
  /** The log whose replica has failed. A later version of its file can be readable. */
  #unreadableLog: ChunkLog | undefined;
  #isLoaded = false;
  /** Whether the replica differs from the store, although the state has not changed. */
  #isReloadDue = false;
  #isCatchUpQueued = false;
  #isIndexWriteQueued = false;
  #isClosed = false;

  constructor(readonly storage: Storage) {
    this.store = new DeviceStore(storage);
    this.outbox = new Outbox(this.store);
    storage.setWriteListener?.(() => this.#queueCatchUp());
  }

  get replica(): Replica {
    return this.#replica;
  }

  /** Closes the former replica, unless it is the same. */
  setReplica(replica: Replica): void {
    if (replica !== this.#replica) {
      this.#replica.close?.();
      this.#replica = replica;
      this.#view = undefined;
    }
  }

  /** Whether `replica` is empty although the store has a replica and a scope. */
  get isReplicaUnreadable(): boolean {
    return this.#isUnreadable(this.store.chunkLog);
  }

  getView(): LocalView {
    this.#dropFailedReplica();
    try {
      this.#view ??= this.#buildView();
    } catch (error) {
      if (!this.replica.hasFailed) {
        throw error;
      }
    }
    return this.#view && !this.replica.hasFailed ? this.#view : this.getView();
  }

  read<T>(query: Query<T>, dependencies?: Dependencies): T {
    const reader = new OverlayReader(this.getView(), dependencies);
    try {
      return query(reader);
    } finally {
      reader.close();
      this.#queries.evictQueries();
      this.#dropFailedReplica();
      this.#queueIndexWrite();
    }
  }

  /**
   * Runs `action` on the store's current content, while no other tab can change it.
   *
   * @param pendingSelection selects that subject's store first, unless it is empty or outdated
   */
  async runExclusive<T>(
    action: () => T | Promise<T>,
    pendingSelection?: SubjectSelection | Promise<SubjectSelection>,
  ): Promise<T> {
    if (this.#isClosed) {
      throw new Error("the device is closed");
    }
    return this.#queue.runLocked(STATE_LOCK, async () => {
      const selection = await pendingSelection;
      if (selection?.subject && selection.tokenNumber > this.#tokenNumber) {
        this.#subject = selection.subject;
        this.#tokenNumber = selection.tokenNumber;
      }
      try {
        return await this.storage.runLocked(STATE_LOCK, async () => {
          this.#isCatchUpQueued = false;
          await this.#catchUp();
          if (selection && !selection.isAutomatic) {
            await recordLastSubject(this.storage, this.store);
          }
          return action();
        });
      } finally {
        this.#notifications.splice(0).forEach((notify) => notify());
      }
    });
  }

  /** Removes the replica, and its bytes from the files. The caller is inside `runExclusive`. */
  async eraseReplica(): Promise<void> {
    // Windows cannot delete an open file.
    this.#dropReplica();
    this.#isReloadDue = true;
    await clearReplica(this.store);
    this.#isReloadDue = false;
    this.publishRebuild("cacheReset", "all");
  }

  /** As the function `rewriteReplica`. The caller is inside `runExclusive`. */
  rewriteReplica(): Promise<void> {
    return rewriteReplica(this.store, this.replica, (replica) => this.setReplica(replica));
  }

  /** Stores the indexes and totals that an erasure has deleted. The caller is inside `runExclusive`. */
  async rewriteQueries(): Promise<void> {
    this.#queries.replaceSnapshots(() => this.getView().overlay);
    await this.#writeQueries();
  }

  /** Checks a part of the replica, and drops a damaged one. The caller is inside `runExclusive`. */
  async verifyReplica(): Promise<void> {
    try {
      this.replica.verifyNextNodes?.();
    } catch (error) {
      ignoreStoreFailure(error);
    }
    await this.#catchUp();
  }

  /**
   * Looks for lost transactions, once for each store, and returns whether it has queued any. After a
   * failure of the store, the next call looks again.
   */
  async queueRecoveredEntries(): Promise<boolean> {
    const isDue = () =>
      !this.#recoveredStoreNames.has(this.store.name) && canRecoverEntries(this.store, this.outbox);
    if (!isDue()) {
      return false;
    }
    return this.runExclusive(async () => {
      if (!isDue()) {
        return false;
      }
      await recoverEntries(this.store, this.outbox).then(
        () => this.#recoveredStoreNames.add(this.store.name),
        ignoreStoreFailure,
      );
      this.publishRebuild("retryQueued", []);
      return this.outbox.pending.length > 0;
    });
  }

  /**
   * Shows `entries`, which the outbox has gained since `view` was current. They are durable, so a failed
   * read of the replica must not fail their save: the user would enter them again.
   */
  publishSave(view: LocalView, entries: readonly OutboxEntry[]): void {
    if (view === this.#view) {
      try {
        entries.forEach(({ transaction }) => view.applyPending(transaction));
      } catch (error) {
        ignoreStoreFailure(error);
      }
    }
    if (view !== this.#view || this.replica.hasFailed) {
      this.publishRebuild("transactionSaved", "all");
    } else {
      this.liveQueries.update(view.keepChanges());
      this.changeListeners.publish("transactionSaved");
    }
  }

  /** Discards the view after a change of the verdicts, or of the replica's `changedIds`. */
  publishRebuild(cause: ChangeCause, changedIds: ChangedIds, verdicts: readonly Verdict[] = []) {
    const formerLog = this.#view?.overlay.changeLog ?? [];
    this.#queries.markChanged(changedIds);
    this.#view = undefined;
    if (!this.liveQueries.isEmpty) {
      const localIds = [formerLog, this.getView().overlay.changeLog].flat(2);
      this.liveQueries.update(uniteChangedIds([changedIds, localIds]));
    }
    verdicts.forEach((verdict) => this.verdictListeners.publish(verdict));
    this.changeListeners.publish(cause);
  }

  /** Waits for the changes that have been requested, and closes the storage. */
  async close(): Promise<void> {
    if (!this.#isClosed) {
      this.#isClosed = true;
      await this.#queue.runLocked(STATE_LOCK, () => {
        this.replica.close?.();
        return this.storage.close();
      });
    }
  }

  #isUnreadable({ generation, fileVersion }: ChunkLog): boolean {
    const unreadable = this.#unreadableLog;
    return generation === unreadable?.generation && fileVersion === unreadable.fileVersion;
  }

  #dropReplica(): void {
    this.setReplica(new MemoryReplica());
    this.#queries.markChanged("all");
  }

  /** Continues with an empty replica after a failed read, so that saves still work. */
  #dropFailedReplica(): void {
    if (this.replica.hasFailed) {
      this.#unreadableLog = this.store.chunkLog;
      this.#dropReplica();
      this.#isReloadDue = true;
      this.#queueCatchUp();
    }
  }

  #queueIndexWrite(): void {
    const isDue = this.replica.indexes.isStoreDue && !this.isReplicaUnreadable;
    if (this.store.cache && (isDue || this.#totals.isWriteDue) && !this.#isIndexWriteQueued) {
      this.#isIndexWriteQueued = true;
      this.runExclusive(() => this.#writeQueries())
        .catch(() => undefined)
        .finally(() => (this.#isIndexWriteQueued = false));
    }
  }

  async #writeQueries(): Promise<void> {
    await writeIndexes(this.store, this.replica);
    await this.#totals.write();
  }

  #queueCatchUp(): void {
    if (!this.#isCatchUpQueued) {
      this.#isCatchUpQueued = true;
      // The next change catches up too, and reports a lasting failure to its caller.
      this.runExclusive(() => undefined).catch(() => undefined);
    }
  }

  async #catchUp(): Promise<void> {
    const wasLoaded = this.#isLoaded;
    const store = await this.#loadStore();
    this.#dropFailedReplica();
    const needsReload = this.#isReloadDue || this.replica.isOutdated;
    if (store.isSameRevision(this.store) && !needsReload) {
      return;
    }
    const isSameSubject = store.name === this.store.name;
    const isContinued = isSameSubject && !this.#isReloadDue;
    const former = this.replica;
    const loadingTotals = this.#totals.load(store);
    // It comes first, because it can write the state of an interrupted download.
    const loaded: LoadedReplica = this.#isUnreadable(store.chunkLog)
      ? { apply: () => "unreadable" }
      : await loadReplica(store, former, isContinued ? this.store.chunkLog : undefined);
    const { outbox, verdicts } = await this.#loadOutbox(store, wasLoaded && isSameSubject).catch(
      (error: unknown) => {
        loaded.cancel?.();
        throw error;
      },
    );
    await loadingTotals;

    const result = loaded.apply();
    if (result === "unreadable") {
      // The failure can be temporary, so the replica stays until a whole download replaces it.
      if (store.state.cursor.length > 0 || !this.#isUnreadable(store.chunkLog)) {
        await discardStagedChunks(store, { cursor: EMPTY, resumeToken: EMPTY });
      }
      this.#unreadableLog = store.chunkLog;
    } else if (result === "lost") {
      // A damaged replica can be downloaded again, and must not block the outbox.
      this.#dropReplica();
      this.#isReloadDue = true;
      await clearReplica(store);
    }
    const isSameScope = isSameSubject && dequal(store.state.scope, this.store.state.scope);
    const hasFailed = needsReload && typeof result === "string";
    const { replica, changedIds } =
      typeof result === "string"
        ? { replica: new MemoryReplica(), changedIds: "all" as const }
        : result;
    this.setReplica(replica);
    this.#isReloadDue = false;
    this.store = store;
    this.outbox = outbox;
    const cause = !isSameSubject ? "subjectChanged" : hasFailed ? "cacheReset" : "otherTab";
    this.publishRebuild(cause, isSameScope ? changedIds : "all", verdicts);
    if (!isContinued || !wasLoaded) {
      await this.#tryMigrateReplica();
      await this.replica.preloadNodes?.(listViewNodes(outbox));
    }
  }

  /** Without enough space, the replica stays in memory until the next open. */
  async #tryMigrateReplica(): Promise<void> {
    if (needsMigration(this.store) && !this.isReplicaUnreadable) {
      await this.rewriteReplica().catch(ignoreStoreFailure);
    }
  }

  /** @param isKnown whether `store` is a later revision of the one that this device shows */
  async #loadOutbox(store: DeviceStore, isKnown: boolean) {
    // The lost write can be that of any subject.
    for (const name of this.storage.hasLostLastWrite ? await listStoreNames(this.storage) : []) {
      if (name !== store.name) {
        await loadRepairedOutbox(await DeviceStore.load(this.storage, name), true);
      }
    }
    const outbox = await loadRepairedOutbox(store, this.storage.hasLostLastWrite ?? false);
    this.storage.hasLostLastWrite &&= false;
    if (!isKnown) {
      await store.addMissingChecksums(outbox.lastSequence).catch(ignoreStoreFailure);
    }
    if (store.state.unverifiedSequence === UNKNOWN_SEQUENCE) {
      // The replica had no checksums either. It stays readable until a download replaces it.
      const state = { cursor: EMPTY, resumeToken: EMPTY, unverifiedSequence: outbox.lastSequence };
      await discardStagedChunks(store, state).catch(ignoreStoreFailure);
    }
    return { outbox, verdicts: isKnown ? await this.#readNewVerdicts(store, outbox) : [] };
  }

  async #loadStore(): Promise<DeviceStore> {
    const former = this.#isLoaded
      ? await DeviceStore.load(this.storage, this.store.name)
      : undefined;
    if (former && ["", former.state.subject].includes(this.#subject)) {
      return former;
    }
    const store = await openSubjectStore(this.storage, this.#subject, former?.state.subscriptions);
    this.#isLoaded = true;
    this.#subject = store.state.subject;
    return store;
  }

  /** Returns the verdicts that `store` has for the transactions that had none here. */
  async #readNewVerdicts(store: DeviceStore, outbox: Outbox): Promise<Verdict[]> {
    const getFirstUndecided = (each: Outbox) => each.pending[0]?.sequence ?? each.lastSequence + 1n;
    const firstSequence = getFirstUndecided(this.outbox);
    const count = Number(getFirstUndecided(outbox) - firstSequence);
    const entries = count > 0 ? await store.readEntries(firstSequence, count) : [];
    return entries.flatMap((entry) => entry.verdict ?? []);
  }

  #buildView(): LocalView {
    const { watermark, epoch, rules } = this.store.state;
    const scope = this.isReplicaUnreadable ? [] : this.store.state.scope;
    const view = new LocalView(
      this.replica,
      Scope.from(scope),
      toTimestamp(watermark),
      rules,
      this.#queries,
    );
    for (const { transaction, verdict, verdictMessage } of this.outbox.uncovered) {
      // A copy of the store can have uploaded it, so that a download covered it before its verdict.
      const isInReplica = verdictMessage.epoch === epoch && verdictMessage.timestamp <= watermark;
      if (verdict.status === "committed" && !isInReplica) {
        view.applyCommitted(transaction, verdict);
      }
    }
    this.outbox.pending.forEach(({ transaction }) => view.applyPending(transaction));
    view.keepChanges();
    return view;
  }
}

/** Returns the nodes that building a view looks up. */
function listViewNodes({ uncovered, pending }: Outbox): NodeId[] {
  return [...uncovered, ...pending].flatMap(({ transaction: { id, operations } }) =>
    operations.flatMap((operation, index) =>
      listNodes(operation).concat(findCreatedNode(id, index, operation) ?? []),
    ),
  );
}

function clearReplica(store: DeviceStore): Promise<void> {
  return clearLog(store, { cursor: EMPTY, resumeToken: EMPTY, scope: [] });
}
