import { create } from "@bufbuild/protobuf";
import { SubscriptionSchema } from "./generated/nomadtree/v1/tree_pb.js";
import {
  parseTransactionId,
  toDate,
  toTimestamp,
  type Timestamp,
  type TransactionId,
} from "./model/ids.js";
import { addSpellings } from "./model/node-names.js";
import { Scope, type Subscription } from "./model/scope.js";
import type { Refusal, ResolvedRefusal, Transaction, Verdict } from "./model/transaction.js";
import { getRefused, planRetry, type Amendments } from "./retry.js";
import { ServerClient } from "./server-client.js";
import { reportUncaught } from "./state/listeners.js";
import type { Query } from "./state/live-queries.js";
import { LocalState, type ChangeCause } from "./state/local-state.js";
import { saveTransactions, type SavedTransaction } from "./state/transaction-batch.js";
import type { Storage } from "./store/storage.js";
import { AutoSync, type SyncStatus } from "./sync/auto-sync.js";
import { createEndpoint, type ClientOptions } from "./sync/failover.js";
import { Synchronizer, type SyncOptions, type SyncResult } from "./sync/synchronizer.js";
import { TransactionBuilder } from "./transaction-builder.js";
import type { TransactionDraft } from "./view/transaction-draft.js";

/**
 * A replica of part of the tree, with a durable outbox. Reads are synchronous. A change resolves
 * once it is durable, and listeners hear of it just before. Only `sync`, `startAutoSync` and
 * `server` use the network.
 */
export class Device {
  /** A client for online reads that shares this device's choice of node. */
  readonly server: ServerClient;
  readonly #local: LocalState;
  readonly #synchronizer: Synchronizer;

  private constructor(local: LocalState, options: ClientOptions) {
    const endpoint = createEndpoint(options);
    this.server = new ServerClient(options, endpoint);
    this.#local = local;
    this.#synchronizer = new Synchronizer(local, endpoint);
  }

  /** Opens a device that owns `storage`, and loads its replica into memory. */
  static async open(storage: Storage, options: ClientOptions): Promise<Device> {
    const local = new LocalState(storage);
    try {
      return await local.runExclusive(() => new Device(local, options));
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
    await this.#local.runExclusive(async () => {
      await this.#local.store.write({ state: { subscriptions } });
      this.#local.changeListeners.publish("subscriptionsChanged");
    });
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
    const runBody = (draft: TransactionDraft) => body(new TransactionBuilder(draft));
    const saved = await saveTransactions(this.#local, () => [runBody]);
    return (saved as [SavedTransaction<T>])[0];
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
   * Syncs now, after each save, and whenever the server reports a change in scope, until the
   * returned function is called or the device is closed. `onStatus` hears of each new state.
   */
  startAutoSync(onStatus: (status: SyncStatus) => void = () => undefined): () => void {
    const controller = new AbortController();
    void new AutoSync(this.#local, this.#synchronizer, onStatus, controller.signal).run();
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

  /** Returns undefined if the transaction is pending, unknown, or no longer retained. */
  findVerdict(id: TransactionId): Promise<Verdict | undefined> {
    return this.#local.runExclusive(
      async () => (await this.#local.store.findDecidedEntry(parseTransactionId(id)))?.verdict,
    );
  }

  /** Returns the refused and invalid transactions that nobody has retried or dismissed. */
  getRefusals(): Refusal[] {
    return this.#local.outbox.getRefusals();
  }

  /**
   * Queues a copy of a refused transaction and of those that fell with it, on the current base, or
   * none if a guard is false locally.
   *
   * @param refusals the default is `getRefusals()`; an administrator can pass the server's
   */
  retry(
    id: TransactionId,
    amendments: Amendments = {},
    refusals?: readonly Refusal[],
  ): Promise<SavedTransaction[]> {
    return saveTransactions(this.#local, () =>
      planRetry(id, refusals ?? this.getRefusals(), amendments),
    );
  }

  /** Queues the dismissal of a refused transaction. Its dependents stay listed. */
  dismiss(id: TransactionId, refusals?: readonly Refusal[]): Promise<SavedTransaction> {
    return this.transact((transaction) => {
      const { businessKey } = getRefused(id, refusals ?? this.getRefusals()).metadata;
      transaction.setMetadata("dismissal", businessKey);
      transaction.append({ op: "resolve", transaction: id, dismissed: true });
    });
  }

  /** Removes the replica, as for a logout. The outbox, refusals and subscriptions stay. */
  resetCache(): Promise<void> {
    return this.#local.resetCache();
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
}
