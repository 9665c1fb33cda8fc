import { create } from "@bufbuild/protobuf";
import { parseAttachment, type Attachment } from "./attachments/attachment.js";
import {
  DeviceAttachments,
  type AttachmentResult,
  type PendingAttachment,
} from "./attachments/device-attachments.js";
import { SubscriptionSchema } from "./generated/nomadtree/v1/tree_pb.js";
import { checkSynchronous } from "./model/errors.js";
import {
  parseTransactionId,
  toDate,
  toTimestamp,
  type Timestamp,
  type TransactionId,
} from "./model/ids.js";
import { addSpellings } from "./model/node-names.js";
import { Scope, type Subscription } from "./model/scope.js";
import { findSubject } from "./model/token-subject.js";
import {
  getFirstAttempt,
  type Refusal,
  type Commit,
  type ResolvedRefusal,
  type Transaction,
  type Verdict,
} from "./model/transaction.js";
import type { RetryConflict } from "./retry/conflict.js";
import { addRetry, getAmendedRefusal } from "./retry/manual-retry.js";
import { getRefusal, listLatestAttempts } from "./retry/refusals.js";
import { Replayer, type Amendments } from "./retry/replayer.js";
import { ServerClient } from "./server-client.js";
import { reportUncaught } from "./state/listeners.js";
import type { Query } from "./state/live-queries.js";
import { LocalState, type ChangeCause } from "./state/local-state.js";
import { TransactionBatch, type SavedTransaction } from "./state/transaction-batch.js";
import { callStorage } from "./store/storage-errors.js";
import type { Storage } from "./store/storage.js";
import { AutoSync, type SyncStatus } from "./sync/auto-sync.js";
import { createEndpoint, type ClientOptions, type RequestOptions } from "./sync/failover.js";
import { Synchronizer, type SyncOptions, type SyncResult } from "./sync/synchronizer.js";
import { TransactionBuilder } from "./transaction-builder.js";

/**
 * A replica of part of the tree, with a durable outbox. Reads are synchronous. A change resolves
 * once it is durable, and listeners hear of it just before. Only `sync`, `startAutoSync`,
 * `uploadAttachments`, `readAttachment` and `server` use the network.
 *
 * Each token subject has its own outbox and replica. The device selects those of the current token
 * when it opens, and at each change and sync.
 */
export class Device {
  /** A client for online reads that shares this device's choice of node. */
  readonly server: ServerClient;
  readonly #local: LocalState;
  readonly #options: ClientOptions;
  readonly #synchronizer: Synchronizer;
  readonly #attachments: DeviceAttachments;

  private constructor(local: LocalState, options: ClientOptions) {
    const endpoint = createEndpoint(options);
    this.server = new ServerClient(options, endpoint);
    this.#local = local;
    this.#options = options;
    this.#synchronizer = new Synchronizer(local, endpoint);
    this.#attachments = new DeviceAttachments(local, this.#synchronizer);
  }

  /** Opens a device that owns `storage`. */
  static async open(storage: Storage, options: ClientOptions): Promise<Device> {
    const local = new LocalState(storage);
    try {
      return await local.runExclusive(() => new Device(local, options), findSubject(options));
    } catch (error) {
      await local.close();
      throw error;
    }
  }

  /** Replaces the subscriptions from the next sync on. A string is a whole subtree. */
  async subscribe(entries: readonly (string | Subscription)[]): Promise<void> {
    const parsed = entries.map((entry) => (typeof entry === "string" ? { path: entry } : entry));
    Scope.from(parsed);
    const expanded = addSpellings(parsed);
    Scope.from(expanded);
    const subscriptions = expanded.map(({ path, depth, excludedPaths = [] }) =>
      create(SubscriptionSchema, { path, depth, excludedPaths: [...excludedPaths] }),
    );
    await this.#runAsSubject(async () => {
      await this.#local.store.write({ state: { subscriptions } });
      this.#local.changeListeners.publish("subscriptionsChanged");
    });
  }

  /** Returns the token subject whose work the device shows, or "" if it has seen no token. */
  getSubject(): string {
    return this.#local.store.state.subject;
  }

  getSubscriptions(): Subscription[] {
    return this.#local.store.state.subscriptions.map(({ path, depth, excludedPaths }) => ({
      path,
      depth,
      excludedPaths,
    }));
  }

  /**
   * Runs the synchronous callback `body` once, and resolves when its transaction is durable in the
   * outbox and visible in the local view. If `body` throws, nothing changes.
   */
  async transact<T>(body: (transaction: TransactionBuilder) => T): Promise<SavedTransaction<T>> {
    let result!: T;
    const saved = await this.#saveTransactions((batch) =>
      batch.addTransaction((draft) => {
        result = body(new TransactionBuilder(draft));
        checkSynchronous(result);
        return true;
      }),
    );
    return { ...(saved as [SavedTransaction])[0], result };
  }

  /** Runs the synchronous callback `query` on the local view. */
  read<T>(query: Query<T>): T {
    return this.#local.read(query);
  }

  /**
   * A live query: calls `onResult` with the result of `query` now, and whenever it differs, until
   * the returned function is called. A query that throws runs again when its data changes.
   */
  watch<T>(
    query: Query<T>,
    onResult: (result: T) => void,
    onError: (error: unknown) => void = reportUncaught,
  ): () => void {
    return this.#local.liveQueries.add(query, onResult, onError);
  }

  /**
   * Uploads the outbox and downloads what changed, retrying until the timeout. After it the result
   * is incomplete, and the next sync continues from there. It rejects if no retry can succeed, as
   * with a rejected token; the verdicts received before are stored.
   */
  sync(options: SyncOptions = {}): Promise<SyncResult> {
    return this.#synchronizer.sync(options);
  }

  /**
   * Uploads the attachments whose transactions have verdicts, retrying until the timeout. The next
   * call continues each where it has stopped. It pauses while the device syncs, and rejects if no
   * retry can succeed.
   */
  uploadAttachments(options: RequestOptions = {}): Promise<AttachmentResult> {
    return this.#attachments.uploadAll(options);
  }

  /** Returns the attachments that the server has not stored yet, in queue order. */
  getPendingAttachments(): PendingAttachment[] {
    return this.#attachments.listPending();
  }

  /**
   * Frees space: deletes the copies of the attachments that the server has stored, without waiting
   * for the backups. It keeps those of unresolved work. The device can then no longer upload them
   * again after a restore.
   */
  deleteStoredAttachments(): Promise<void> {
    return this.#runAsSubject(() => this.#local.outbox.attachments.releaseStored(Infinity));
  }

  /** Returns the device's own copy if it has one, and otherwise downloads the content. */
  async readAttachment(
    attachment: Attachment | string,
    options: RequestOptions = {},
  ): Promise<Uint8Array<ArrayBuffer>> {
    return this.#attachments.readContent(parseAttachment(attachment), options);
  }

  /**
   * Syncs now, after each save, and whenever the server reports a change in scope, and then uploads
   * the attachments, until the returned function is called or the device is closed. `onStatus`
   * hears of each new state, and of each new error in the state `failed`.
   */
  startAutoSync(onStatus: (status: SyncStatus) => void = () => undefined): () => void {
    const controller = new AbortController();
    void new AutoSync(
      this.#local,
      this.#synchronizer,
      this.#attachments,
      onStatus,
      controller.signal,
    ).run();
    return () => controller.abort();
  }

  /** Returns the timestamp of the replica, which is `ZERO_TIMESTAMP` before the first sync. */
  getWatermark(): Timestamp {
    return toTimestamp(this.#local.store.state.watermark);
  }

  /** Returns the date of a timestamp, with the cluster's corrections as of the last download. */
  toDate(timestamp: Timestamp): Date {
    return toDate(timestamp, this.#local.store.state.timeCorrections);
  }

  /** Returns the transactions that have no verdict, in queue order. */
  getPendingTransactions(): Transaction[] {
    return this.#local.outbox.pending.map((entry) => entry.transaction);
  }

  /**
   * Returns the pending transactions that an SDK before 0.3.0 saved. It stored no checksums, so a
   * changed byte in one would go unnoticed.
   */
  getUnverifiedTransactions(): Transaction[] {
    const { outbox, store } = this.#local;
    return outbox.pending
      .filter(({ sequence }) => sequence <= store.state.unverifiedSequence)
      .map(({ transaction }) => transaction);
  }

  /** Returns undefined if the transaction is pending, unknown, or no longer retained. */
  findVerdict(id: TransactionId): Promise<Verdict | undefined> {
    return this.#local.runExclusive(
      async () => (await this.#local.store.findDecidedEntry(parseTransactionId(id)))?.verdict,
    );
  }

  /**
   * Returns the latest attempt of each piece of work that is refused or invalid, and that has no
   * pending or committed retry or dismissal.
   */
  getRefusals(): Refusal[] {
    return listLatestAttempts(this.#local.outbox.getFailedAttempts());
  }

  /** Returns the operations that would fail in `retry`, and queues nothing. */
  previewRetry(
    id: TransactionId,
    amendments: Amendments = {},
    refusals: readonly Refusal[] = this.#local.outbox.getFailedAttempts(),
  ): RetryConflict[] {
    const refusal = getAmendedRefusal(id, amendments, refusals);
    let conflicts: RetryConflict[] = [];
    TransactionBatch.build(this.#local, (batch) =>
      batch.addTransaction((draft) => {
        conflicts = new Replayer(amendments.redirects).replayAmended(refusal, amendments, draft);
        return false;
      }),
    );
    return conflicts;
  }

  /**
   * Queues a replay of refused work, and then of each dependent that holds on the local view. It
   * overwrites or discards only what its author observed. Anything else needs `amendments.consent`,
   * except for the `foundValue` of the refusal. Inserted nodes keep their IDs.
   *
   * It rejects with a `RetryConflictError` if `previewRetry` is not empty.
   *
   * @param id any attempt of the work
   * @param refusals the default is the device's own; an administrator can pass the server's
   */
  retry(
    id: TransactionId,
    amendments: Amendments = {},
    refusals?: readonly Refusal[],
  ): Promise<SavedTransaction[]> {
    return this.#saveTransactions((batch) =>
      addRetry(batch, id, amendments, refusals ?? this.#local.outbox.getFailedAttempts()),
    );
  }

  /** Queues the dismissal of all attempts of refused work. Its dependents stay listed. */
  dismiss(id: TransactionId, refusals?: readonly Refusal[]): Promise<SavedTransaction> {
    return this.transact((tx) => {
      const { transaction } = getRefusal(id, refusals ?? this.#local.outbox.getFailedAttempts());
      tx.setMetadata("dismissal", transaction.metadata.businessKey);
      tx.append({ op: "resolve", transaction: getFirstAttempt(transaction), dismissed: true });
    });
  }

  /**
   * Erases the replica, as for a logout. The outbox, refusals and subscriptions stay.
   *
   * @param options.force also deletes the unreadable pages of `hasPendingErasure`. An unsent
   *   transaction in one of them can then no longer be recovered
   */
  resetCache(options: { readonly force?: boolean } = {}): Promise<void> {
    const { storage } = this.#local;
    return this.#runAsSubject(async () => {
      await this.#local.eraseReplica();
      if (options.force) {
        await callStorage("erase", async () => storage.eraseDeleted?.(true));
      }
    });
  }

  /**
   * Returns whether `resetCache` or a revocation has kept unreadable disk pages, which can hold
   * downloaded data or an unsent transaction. Each open tries to complete the erasure.
   */
  async hasPendingErasure(): Promise<boolean> {
    return (await this.#local.storage.hasPendingErasure?.()) ?? false;
  }

  /** Adds a listener for every change, and returns a function that removes it. */
  addChangeListener(listener: (cause: ChangeCause) => void): () => void {
    return this.#local.changeListeners.add(listener);
  }

  /** Adds a listener for each new verdict, and returns a function that removes it. */
  addVerdictListener(listener: (verdict: Verdict) => void): () => void {
    return this.#local.verdictListeners.add(listener);
  }

  /**
   * Adds a listener for each new commit, and returns a function that removes it. It runs in the tab
   * that syncs, before the verdict is stored, so a crash can repeat a call but not omit it.
   */
  addCommitListener(listener: (commit: Commit) => void): () => void {
    return this.#local.commitListeners.add(listener);
  }

  /**
   * Adds a listener for each refusal that the server reports as retried or dismissed, and returns
   * a function that removes it. It runs in the tab that syncs, before the refusal leaves the store,
   * so a crash can repeat a call but not omit it.
   */
  addResolutionListener(listener: (resolved: ResolvedRefusal) => void): () => void {
    return this.#local.resolutionListeners.add(listener);
  }

  /** Ends all syncs, waits for the transactions that are being saved, and closes the storage. */
  async close(): Promise<void> {
    await this.#synchronizer.close();
    await this.#local.close();
  }

  #saveTransactions(fill: (batch: TransactionBatch) => void): Promise<SavedTransaction[]> {
    return this.#runAsSubject(() => TransactionBatch.build(this.#local, fill).save());
  }

  #runAsSubject<T>(action: () => Promise<T>): Promise<T> {
    return this.#local.runExclusive(action, findSubject(this.#options));
  }
}
