import { dequal } from "dequal";
import { toTimestamp, type NodeId } from "../model/ids.js";
import { Scope } from "../model/scope.js";
import type { SubjectSelection } from "../model/token-subject.js";
import type { Commit, ResolvedRefusal, Verdict } from "../model/transaction.js";
import { DeviceStore, ignoreStoreFailure, UNKNOWN_SEQUENCE } from "../store/device-store.js";
import { LocalLocks } from "../store/local-locks.js";
import { clearLog, discardStagedChunks, replayChunks } from "../store/replica-log.js";
import { Replica, uniteChangedIds, type ChangedIds } from "../store/replica.js";
import type { Storage } from "../store/storage.js";
import { readIndexes, replayLog, writeIndexes } from "../store/stored-indexes.js";
import { listStoreNames, openSubjectStore, recordLastSubject } from "../store/subject-stores.js";
import { LocalView } from "../view/local-view.js";
import { OverlayReader } from "../view/tree-reader.js";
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

const STATE_LOCK = "state";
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
  store: DeviceStore;
  outbox: Outbox;
  replica = new Replica();
  /** Built on first use, so that a sync with many verdict frames replays the outbox once. */
  #view: LocalView | undefined;
  /** The subject of the last token that had one, or empty. */
  #subject = "";
  #tokenNumber = 0;
  /** The stores whose replaced files have been read. A bad sector can take seconds to fail. */
  readonly #recoveredStoreNames = new Set<string>();
  #unreadableGeneration: bigint | undefined;
  #isLoaded = false;
  #isCatchUpQueued = false;
  #isIndexWriteQueued = false;
  #isClosed = false;

  constructor(readonly storage: Storage) {
    this.store = new DeviceStore(storage);
    this.outbox = new Outbox(this.store);
    storage.setWriteListener?.(() => this.#queueCatchUp());
  }

  /** Whether `replica` is empty although the store has chunks and a scope. */
  get isReplicaUnreadable(): boolean {
    return this.store.chunkLog.generation === this.#unreadableGeneration;
  }

  getView(): LocalView {
    this.#view ??= this.#buildView();
    return this.#view;
  }

  read<T>(query: Query<T>, dependencies?: Set<NodeId>): T {
    const reader = new OverlayReader(this.getView().overlay, dependencies);
    try {
      return query(reader);
    } finally {
      reader.close();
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
    await clearReplica(this.store);
    this.replica = new Replica();
    this.publishRebuild("cacheReset", "all");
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

  /** Discards the view after a change of the verdicts, or of the replica's `changedIds`. */
  publishRebuild(cause: ChangeCause, changedIds: ChangedIds, verdicts: readonly Verdict[] = []) {
    const formerIds = this.#view?.changedIds ?? [];
    this.#view = undefined;
    if (!this.liveQueries.isEmpty) {
      this.liveQueries.update(uniteChangedIds([changedIds, formerIds, this.getView().changedIds]));
    }
    verdicts.forEach((verdict) => this.verdictListeners.publish(verdict));
    this.changeListeners.publish(cause);
  }

  /** Waits for the changes that have been requested, and closes the storage. */
  async close(): Promise<void> {
    if (!this.#isClosed) {
      this.#isClosed = true;
      await this.#queue.runLocked(STATE_LOCK, () => this.storage.close());
    }
  }

  #queueIndexWrite(): void {
    const isDue = this.replica.indexes.isStoreDue && !this.isReplicaUnreadable;
    if (this.store.cache && isDue && !this.#isIndexWriteQueued) {
      this.#isIndexWriteQueued = true;
      this.runExclusive(() => writeIndexes(this.store, this.replica))
        .catch(() => undefined)
        .finally(() => (this.#isIndexWriteQueued = false));
    }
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
    if (store.isSameRevision(this.store)) {
      return;
    }
    const isSameSubject = store.name === this.store.name;
    // The lost write can be that of any subject.
    for (const name of this.storage.hasLostLastWrite ? await listStoreNames(this.storage) : []) {
      if (name !== store.name) {
        await loadRepairedOutbox(await DeviceStore.load(this.storage, name), true);
      }
    }
    const outbox = await loadRepairedOutbox(store, this.storage.hasLostLastWrite ?? false);
    this.storage.hasLostLastWrite &&= false;
    if (!wasLoaded || !isSameSubject) {
      await store.addMissingChecksums(outbox.lastSequence).catch(ignoreStoreFailure);
    }
    if (store.state.unverifiedSequence === UNKNOWN_SEQUENCE) {
      // The replica had no checksums either. It stays readable until a download replaces it.
      const state = { cursor: EMPTY, resumeToken: EMPTY, unverifiedSequence: outbox.lastSequence };
      await discardStagedChunks(store, state).catch(ignoreStoreFailure);
    }
    const verdicts = wasLoaded && isSameSubject ? await this.#readNewVerdicts(store, outbox) : [];
    const log = store.chunkLog;
    const isSameLog = isSameSubject && log.generation === this.store.chunkLog.generation;
    const firstIndex = isSameLog ? this.store.chunkLog.appliedEndIndex : log.firstIndex;
    const [chunks, indexes] = await Promise.all([
      store.readChunks(firstIndex, log.appliedEndIndex),
      isSameLog ? undefined : readIndexes(store),
    ]);

    const replica = isSameLog ? this.replica : new Replica();
    const changedIds =
      typeof chunks === "string"
        ? undefined
        : indexes
          ? replayLog(store, replica, chunks, indexes)
          : replayChunks(replica, chunks);
    if (chunks === "unreadable") {
      // The failure can be temporary, so the chunks stay until a whole download replaces them.
      await discardStagedChunks(store, { cursor: EMPTY, resumeToken: EMPTY });
      this.#unreadableGeneration = log.generation;
    } else if (changedIds === undefined) {
      // A damaged replica can be downloaded again, and must not block the outbox.
      await clearReplica(store);
    }
    const isSameScope = isSameLog && dequal(store.state.scope, this.store.state.scope);
    this.replica = changedIds ? replica : new Replica();
    this.store = store;
    this.outbox = outbox;
    const cause = isSameSubject ? "otherTab" : "subjectChanged";
    this.publishRebuild(cause, changedIds && isSameScope ? changedIds : "all", verdicts);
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
    const view = new LocalView(this.replica, Scope.from(scope), toTimestamp(watermark), rules);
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

function clearReplica(store: DeviceStore): Promise<void> {
  return clearLog(store, { cursor: EMPTY, resumeToken: EMPTY, scope: [] });
}
