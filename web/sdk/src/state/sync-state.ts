import { create } from "@bufbuild/protobuf";
import { dequal } from "dequal";
import {
  LinkEstimateSchema,
  type LinkEstimate,
  type LocalAttachment,
} from "../generated/nomadtree/client/store_pb.js";
import {
  SyncRequestSchema,
  type SyncEnd,
  type SyncRequest,
} from "../generated/nomadtree/v1/api_pb.js";
import type { OutboxRecord } from "../generated/nomadtree/v1/erasure_pb.js";
import type { RuleSet } from "../generated/nomadtree/v1/rules_pb.js";
import type { Subscription } from "../generated/nomadtree/v1/tree_pb.js";
import { NomadtreeError } from "../model/errors.js";
import type { TransactionId } from "../model/ids.js";
import { PROTOCOL_VERSION } from "../model/limits.js";
import { parseSubject, type SubjectSelection } from "../model/token-subject.js";
import { getFirstAttempt, isDismissal, type Resolution } from "../model/transaction.js";
import { listLatestAttempts } from "../retry/refusals.js";
import { ignoreStoreFailure } from "../store/device-store.js";
import type { DecidedEntry, OutboxEntry } from "../store/outbox-entry.js";
import * as replicaLog from "../store/replica-log.js";
import { commitDownload } from "../store/replica-store.js";
import { isOutOfSpace } from "../store/space-reserve.js";
import { writeIndexes } from "../store/stored-indexes.js";
import { encodeTransactionId } from "../wire/value-codec.js";
import { findClaim } from "./claims.js";
import { advanceState, getRequestPosition } from "./epochs.js";
import { isEmptyPlaceholder } from "./lost-entries.js";
import type { LocalState } from "./local-state.js";

export interface Upload {
  /** Without its transactions, which are those of `entries`. */
  readonly request: SyncRequest;
  readonly entries: readonly OutboxEntry[];
  /** Whether no entry that needs a verdict follows `entries`. */
  readonly isLast: boolean;
}

/** The cursor of a download, and the resume token of the chunks that have been staged. */
export interface DownloadPosition {
  /** It differs once the store was cleared, or the device has selected another subject's. */
  readonly homeKey: bigint;
  readonly cursor: Uint8Array;
  readonly resumeToken: Uint8Array;
}

const MAX_UNRESOLVED_NONCE_COUNT = 10_000;
const EMPTY = new Uint8Array();

/** What a sync reads from and writes to a `LocalState`. Each method is atomic and durable. */
export class SyncState {
  /** Aborts if another tab has taken the sync lock. Every method then fails with its reason. */
  lostLockSignal: AbortSignal | undefined;

  constructor(
    private readonly local: LocalState,
    private readonly isAutomatic: boolean,
  ) {}

  get scope(): Subscription[] {
    return this.local.store.state.scope;
  }

  get linkEstimate(): LinkEstimate {
    return this.local.store.state.link ?? create(LinkEstimateSchema);
  }

  /** Ignores a failure of the store, since the estimate can be learned again. */
  async storeLinkEstimate(link: LinkEstimate): Promise<void> {
    await this.local
      .runExclusive(() => this.local.store.write({ state: { link } }))
      .catch(ignoreStoreFailure);
  }

  /** Whether the watermark covers every verdict, and nothing has to be resent. */
  get areVerdictsCovered(): boolean {
    return this.local.outbox.uncovered.length === 0 && this.local.store.state.resendSequence === 0n;
  }

  /** Makes the next download replace the replica if the part that it checks is damaged. */
  verifyReplica(): Promise<void> {
    return this.#runExclusive(() => this.local.verifyReplica());
  }

  /** Keeps the current key if a transaction has picked one meanwhile. */
  proposeHomeKey(homeKey: bigint): Promise<void> {
    return this.#runExclusive(() => {
      const { store } = this.local;
      return store.write({ state: { homeKey: store.state.homeKey || homeKey } });
    });
  }

  /**
   * Returns a request with the next transactions of the subject of `token`, of at most `maxBytes`
   * unless it is one. Returns undefined if a later token has selected another subject.
   */
  createUpload(maxBytes: number, token: string, tokenNumber: number): Promise<Upload | undefined> {
    const subject = parseSubject(token);
    return this.#runExclusive(
      async () => {
        const { outbox, store, storage } = this.local;
        if (subject !== "" && subject !== store.state.subject) {
          return undefined;
        }
        const { homeKey, subscriptions, cursor, resumeToken } = store.state;
        const entries = await outbox.selectUpload(maxBytes);
        const position = await getRequestPosition(store.state, outbox);
        const request = create(SyncRequestSchema, {
          protocolVersion: PROTOCOL_VERSION,
          homeKey,
          subscriptions,
          cursor,
          pinProof: cursor.length === 0 ? store.state.pinProof : EMPTY,
          resumeToken,
          rulesDigest: store.state.rules?.digest ?? 0n,
          erasures: {
            revision: store.state.erasureRevision,
            hasUnerasableCopy: storage.hasUnerasableCopy,
          },
          ...position,
          failedNonces: entries
            .filter(({ verdict }) => verdict && verdict.status !== "committed")
            .map(getNonce),
          claims: Object.fromEntries(
            entries.flatMap((entry) => {
              const claim = findClaim(entry, position.epoch);
              return claim ? [[getNonce(entry).toString(), claim]] : [];
            }),
          ),
          unresolvedNonces: outbox.unresolved.slice(0, MAX_UNRESOLVED_NONCE_COUNT).map(getNonce),
        });
        const isLast = (entries.at(-1) ?? outbox.last)?.sequence === outbox.last?.sequence;
        return { request, entries, isLast };
      },
      { subject, tokenNumber, isAutomatic: this.isAutomatic },
    );
  }

  /**
   * @param homeKey that of the upload. A store that was cleared has none, or a new one
   * @param newlyDecided those of `decided` whose verdict the device did not have
   */
  async storeVerdicts(
    homeKey: bigint,
    decided: readonly DecidedEntry[],
    newlyDecided: readonly DecidedEntry[],
    reportedResolutions: ReadonlyMap<TransactionId, Resolution>,
  ): Promise<void> {
    const getResolutions = () => this.local.outbox.selectResolutions(reportedResolutions);
    if (reportedResolutions.size > 0 || newlyDecided.length > 0) {
      // The listeners run before the write, so that a crash cannot omit their call.
      await this.#runExclusive(() => {
        if (this.local.store.state.homeKey === homeKey) {
          this.#publishCommits(newlyDecided);
          this.#publishResolutions(getResolutions());
        }
      });
    }
    return this.#runExclusive(async () => {
      if (this.local.store.state.homeKey !== homeKey) {
        throw new NomadtreeError(
          "UNAVAILABLE",
          "the store was cleared, or the subject changed, during the upload",
        );
      }
      await this.local.outbox.storeVerdicts(decided, getResolutions());
      this.local.publishRebuild(
        "verdictsReceived",
        [],
        newlyDecided.map(({ verdict }) => verdict),
      );
    });
  }

  /** Has no effect unless the store is still the one with `homeKey`. */
  storeRules(homeKey: bigint, rules: RuleSet): Promise<void> {
    return this.#runExclusive(async () => {
      if (this.local.store.state.homeKey === homeKey) {
        await this.local.store.write({ state: { rules } });
        this.local.publishRebuild("rulesChanged", []);
      }
    });
  }

  /** Queues the lost transactions that are readable again, and returns whether there are any. */
  queueRecoveredEntries(): Promise<boolean> {
    return this.local.queueRecoveredEntries();
  }

  /** Whether a page that a rewrite of the files would destroy can hold an unsent order. */
  get canRecoverLostWork(): boolean {
    const { store, outbox } = this.local;
    return (
      Object.values(store.state.lostNonces).some((nonce) => nonce !== 0n) ||
      outbox.unresolved.some(isEmptyPlaceholder)
    );
  }

  isUnresolved(sequence: bigint): boolean {
    return this.local.store.state.unresolvedSequences.includes(sequence);
  }

  readEntries(homeKey: bigint, firstSequence: bigint, maxCount: number): Promise<OutboxEntry[]> {
    return this.#runOnStore(homeKey, () => this.local.store.readEntries(firstSequence, maxCount));
  }

  /** Replaces the entries that have the IDs of `records`. */
  storeRedacted(homeKey: bigint, records: readonly OutboxRecord[]): Promise<void> {
    return this.#runOnStore(homeKey, async () => {
      if (records.length > 0) {
        await this.local.outbox.replaceRedacted(records);
        this.local.publishRebuild("verdictsReceived", []);
      }
    });
  }

  /** Returns the attachments for which only the server can tell whether an erasure covers them. */
  listUncheckedAttachments(homeKey: bigint): Promise<LocalAttachment[]> {
    return this.#runOnStore(homeKey, async () => {
      const { attachments } = this.local.outbox;
      const unchecked = [];
      for (const record of attachments.records) {
        if (!(await attachments.findDecidingEntry(record))) {
          unchecked.push(record);
        }
      }
      return unchecked;
    });
  }

  deleteAttachment(homeKey: bigint, record: LocalAttachment): Promise<void> {
    return this.#runOnStore(homeKey, async () => {
      await this.local.outbox.attachments.deleteRecords([record]);
      this.local.changeListeners.publish("attachmentsChanged");
    });
  }

  /**
   * Removes all replaced data from the store's files, and then records `erasureRevision`. Returns
   * false if the store has to keep unreadable pages.
   */
  tryPurgeFiles(homeKey: bigint, erasureRevision: bigint): Promise<boolean> {
    return this.#runOnStore(homeKey, async () => {
      const { store, storage } = this.local;
      if (await storage.hasPendingErasure?.()) {
        return false;
      }
      await this.local.rewriteReplica();
      await this.local.outbox.attachments.deleteErased();
      if (!(await store.tryPurgeFiles())) {
        return false;
      }
      await store.write({ state: { erasureRevision } });
      await this.local.rewriteQueries();
      return true;
    });
  }

  /** Schedules all retained transactions for upload, and returns whether there are any. */
  startResend(): Promise<boolean> {
    return this.#runExclusive(async () => {
      const resendSequence = this.local.outbox.fullResendSequence;
      await this.local.store.write({ state: { resendSequence } });
      return resendSequence !== 0n;
    });
  }

  /** Continues on a restored cluster, which has lost the history above `cut`. */
  enterEpoch(serverEpoch: number, cut: bigint): Promise<void> {
    return this.#runExclusive(async () => {
      const { store, outbox } = this.local;
      await replicaLog.discardStagedChunks(store, {
        serverEpoch,
        resendSequence: await outbox.findResendSequence(cut),
        cursor: store.state.watermark <= cut ? store.state.cursor : EMPTY,
        resumeToken: EMPTY,
      });
    });
  }

  /** Stages `chunks`, which follow `position` and precede `resumeToken`. */
  stageChunks(
    position: DownloadPosition,
    chunks: readonly Uint8Array[],
    resumeToken: Uint8Array,
  ): Promise<void> {
    return this.#runExclusive(() => {
      this.#checkUnchanged(position);
      return this.#writeDownload(replicaLog.stageChunks(this.local.store, chunks, { resumeToken }));
    });
  }

  /** Makes the next download start anew: from the cursor, or with the whole scope. */
  restartDownload(keepsCursor: boolean): Promise<void> {
    return this.#runExclusive(() => {
      const { store } = this.local;
      const cursor = keepsCursor ? store.state.cursor : EMPTY;
      return replicaLog.discardStagedChunks(store, { cursor, resumeToken: EMPTY });
    });
  }

  /** Moves the replica to the watermark of `end`, with the `chunks` that follow `position`. */
  applyDownload(
    position: DownloadPosition,
    chunks: readonly Uint8Array[],
    end: SyncEnd,
  ): Promise<void> {
    return this.#runExclusive(async () => {
      this.#checkUnchanged(position);
      const { store, outbox, replica } = this.local;
      const isSameScope = dequal(store.state.scope, end.scope);
      const state = advanceState(store.state, outbox, end);
      await this.#writeDownload(
        commitDownload(store, replica, chunks, state, (committed, changedIds) => {
          this.local.setReplica(committed);
          outbox.dropCovered();
          this.local.publishRebuild("downloadApplied", isSameScope ? changedIds : "all");
        }),
      );
      // It only frees space, and runs again after the next download.
      await outbox.deleteExpired(end.backupHorizon, end.attachmentGap).catch(ignoreStoreFailure);
      await writeIndexes(store, this.local.replica);
    });
  }

  /**
   * Erases the replica of the revoked subject whose store has `homeKey`. Returns false if work must
   * be uploaded first, for the office to review.
   */
  tryEraseReplica(homeKey: bigint): Promise<boolean> {
    return this.#runExclusive(async () => {
      const { store, outbox } = this.local;
      if (
        store.state.homeKey !== homeKey ||
        outbox.pending.length > 0 ||
        store.state.resendSequence !== 0n
      ) {
        return false;
      }
      if (store.chunkLog.endIndex > store.chunkLog.firstIndex || store.chunkLog.fileVersion > 0) {
        await this.local.eraseReplica();
      }
      return true;
    });
  }

  #publishCommits(entries: readonly DecidedEntry[]): void {
    for (const { transaction, verdict } of entries) {
      if (verdict.status === "committed") {
        this.local.commitListeners.publish({ transaction, verdict });
      }
    }
  }

  #publishResolutions(resolutions: ReadonlyMap<TransactionId, Resolution>): void {
    for (const { transaction } of listLatestAttempts(this.local.outbox.unresolved)) {
      const resolution = resolutions.get(getFirstAttempt(transaction));
      if (resolution && !isDismissal(transaction)) {
        this.local.resolutionListeners.publish({ transaction, ...resolution });
      }
    }
  }

  /** Discards a download that does not fit, so that it neither holds the space nor is resumed. */
  async #writeDownload<T>(writing: Promise<T>): Promise<T> {
    try {
      return await writing;
    } catch (error) {
      if (isOutOfSpace(error)) {
        await (this.local.isReplicaUnreadable
          ? this.local.eraseReplica()
          : replicaLog.discardStagedChunks(this.local.store, { resumeToken: EMPTY }));
      }
      throw error;
    }
  }

  #runExclusive<T>(action: () => T | Promise<T>, selection?: SubjectSelection): Promise<T> {
    return this.local.runExclusive(() => {
      this.lostLockSignal?.throwIfAborted();
      return action();
    }, selection);
  }

  #runOnStore<T>(homeKey: bigint, action: () => Promise<T>): Promise<T> {
    return this.#runExclusive(() => {
      if (this.local.store.state.homeKey !== homeKey) {
        throw new NomadtreeError("UNAVAILABLE", "the store was cleared, or the subject changed");
      }
      return action();
    });
  }

  #checkUnchanged(position: DownloadPosition): void {
    const { cursor, resumeToken, homeKey } = this.local.store.state;
    if (
      homeKey !== position.homeKey ||
      !areBytesEqual(cursor, position.cursor) ||
      !areBytesEqual(resumeToken, position.resumeToken)
    ) {
      throw new NomadtreeError("UNAVAILABLE", "the cache was reset during the download");
    }
  }
}

function getNonce(entry: OutboxEntry): bigint {
  return encodeTransactionId(entry.transaction.id).nonce;
}

function areBytesEqual(left: Uint8Array, right: Uint8Array): boolean {
  return left.length === right.length && left.every((byte, index) => byte === right[index]);
}
