import { create, toBinary } from "@bufbuild/protobuf";
import { OutboxAttachments, type NewContents } from "../attachments/outbox-attachments.js";
import type { OutboxRecord } from "../generated/nomadtree/v1/erasure_pb.js";
import { TransactionSchema } from "../generated/nomadtree/v1/transaction_pb.js";
import { StoredEntrySchema } from "../generated/nomadtree/web/store_pb.js";
import { parseKey, type TransactionId } from "../model/ids.js";
import {
  DependencyGraph,
  summarizeResolvedWork,
  type ResolutionSummary,
} from "../retry/dependency-graph.js";
import {
  getFirstAttempt,
  getResolvedIds,
  isDismissal,
  isWaiting,
  type Refusal,
  type Resolution,
} from "../model/transaction.js";
import type { DeviceStore } from "../store/device-store.js";
import {
  decodeEntry,
  isDecided,
  type DecidedEntry,
  type OutboxEntry,
} from "../store/outbox-entry.js";
import { decodeTransactionId } from "../wire/value-codec.js";
import { collectLostNonces, isRecoveredPlaceholder } from "./lost-entries.js";

const MAX_UPLOAD_COUNT = 2000;
const MAX_SCAN_PAGE_SIZE = 1024;

/**
 * The queue of a store's transactions. In sequence order, entries are covered (decided at or below
 * the watermark, and kept on disk for a resend), uncovered (decided above it) or pending. Each
 * change is written to the store before it is made in memory.
 */
export class Outbox {
  uncovered: DecidedEntry[] = [];
  pending: OutboxEntry[] = [];
  /** The refused and invalid entries that nobody is known to have resolved. */
  unresolved: DecidedEntry[] = [];
  last: OutboxEntry | undefined;
  /** The transactions that a pending retry or dismissal resolves. */
  pendingResolutions = new Set<TransactionId>();

  readonly attachments: OutboxAttachments;

  constructor(private readonly store: DeviceStore) {
    this.attachments = new OutboxAttachments(store);
  }

  static async load(store: DeviceStore): Promise<Outbox> {
    const outbox = new Outbox(store);
    const { coveredSequence, unresolvedSequences } = store.state;
    // The last covered entry is never deleted, so that its successor can name it.
    const entries = await store.readEntries(coveredSequence);
    outbox.last = entries.at(-1);
    outbox.uncovered = entries.filter(isDecided).filter((e) => e.sequence > coveredSequence);
    outbox.#addPending(entries.filter((entry) => !isDecided(entry)));
    const unresolved = unresolvedSequences.map((sequence) => store.readEntries(sequence, 1));
    outbox.unresolved = (await Promise.all(unresolved)).flat().filter(isDecided);
    await outbox.attachments.load();
    return outbox;
  }

  get lastSequence(): bigint {
    return this.last?.sequence ?? 0n;
  }

  /** The `resendSequence` that uploads every retained entry again, or 0 if there is none. */
  get fullResendSequence(): bigint {
    return this.#lastDecidedSequence === 0n ? 0n : 1n;
  }

  get #lastDecidedSequence(): bigint {
    return this.lastSequence - BigInt(this.pending.length);
  }

  /** The sequence number of the oldest entry that was pending when a pending one was made. */
  get #firstPredecessorSequence(): bigint {
    const [first] = this.pending;
    return first ? first.sequence - BigInt(first.pendingPredecessorCount) : this.lastSequence + 1n;
  }

  /**
   * Returns the `resendSequence` after a restore has lost the history above `cut`: that of the first
   * entry whose verdict or resolution can be lost, or 0.
   */
  async findResendSequence(cut: bigint): Promise<bigint> {
    const { resendSequence, lastResolutionTimestamp, unresolvedSequences } = this.store.state;
    const isLost = ({ sequence, verdict, verdictMessage }: DecidedEntry) =>
      verdictMessage.timestamp > cut ||
      // The resend after an earlier restore has not reached it.
      (resendSequence !== 0n && sequence >= resendSequence) ||
      (lastResolutionTimestamp > cut &&
        verdict.status !== "committed" &&
        !unresolvedSequences.includes(sequence));
    for (let sequence = 1n; ;) {
      const page = (await this.store.readEntries(sequence, MAX_SCAN_PAGE_SIZE)).filter(isDecided);
      const lost = page.find(isLost);
      if (lost) {
        return lost.sequence;
      }
      const last = page.at(-1);
      if (!last) {
        return 0n;
      }
      sequence = last.sequence + 1n;
    }
  }

  /**
   * Returns `resolutions` without the dismissals of recovered placeholders. Whoever made one may
   * have seen no operations, so it only acknowledges the loss.
   */
  selectResolutions(resolutions: ReadonlyMap<TransactionId, Resolution>) {
    const isIgnored = (id: TransactionId) =>
      this.unresolved.some((entry) => entry.transaction.id === id && isRecoveredPlaceholder(entry));
    return new Map([...resolutions].filter(([id, { dismissed }]) => !dismissed || !isIgnored(id)));
  }

  isPending(id: TransactionId): boolean {
    return this.pending.some(({ transaction }) => transaction.id === id);
  }

  /** Returns each attempt of the failed work that has no pending retry or dismissal. */
  getFailedAttempts(): Refusal[] {
    const graph = new DependencyGraph(this.store.state.resolvedWork, this.unresolved, this.pending);
    const waitingIds = new Set<TransactionId>();
    return this.unresolved.flatMap(({ transaction, verdict }) => {
      const isAmended = verdict.status === "invalid" && verdict.error.code === "AMENDMENT_REFUSED";
      if (isWaiting(verdict) && !isAmended) {
        waitingIds.add(getFirstAttempt(transaction));
      } else if (waitingIds.has(getFirstAttempt(transaction))) {
        // The server accepts only a retry of the attempt that waits.
        return [];
      }
      if (
        isDismissal(transaction) ||
        verdict.status === "committed" ||
        this.pendingResolutions.has(getFirstAttempt(transaction))
      ) {
        return [];
      }
      const dependencyRedirects = graph.listRedirects(transaction.id);
      return {
        transaction,
        verdict,
        ...(dependencyRedirects.length > 0 && { dependencyRedirects }),
      };
    });
  }

  /** Returns the decided entries that are in the view, or were in that of a pending transaction. */
  async readDecidedInViews(): Promise<DecidedEntry[]> {
    let entries = this.uncovered;
    const [first] = this.pending;
    if (!first) return entries;
    const firstPendingSequence = this.#firstPredecessorSequence;
    const base = parseKey(first.transaction.base);
    let endSequence = first.sequence - BigInt(entries.length);
    for (let pageSize = 1; endSequence > 1n; pageSize *= 2) {
      const count = Math.min(pageSize, Number(endSequence - 1n));
      const page = (await this.store.readEntries(endSequence - BigInt(count), count))
        .filter(isDecided)
        .filter(
          ({ sequence, verdictMessage }) =>
            sequence < endSequence &&
            (sequence >= firstPendingSequence || verdictMessage.timestamp > base),
        );
      entries = [...page, ...entries];
      if (page.length < count) break;
      endSequence -= BigInt(count);
    }
    return entries;
  }

  async append(
    entries: readonly OutboxEntry[],
    homeKey: bigint,
    lostNonces = this.store.state.lostNonces,
    contents: NewContents = new Map(),
  ): Promise<void> {
    const write = { state: { homeKey, lostNonces }, entries };
    await this.store.write(this.attachments.addContents(write, contents));
    this.#addPending(entries);
    this.last = entries.at(-1) ?? this.last;
  }

  /** Replaces the transaction of a covered placeholder, which is unresolved afterwards. */
  async fillPlaceholder(entry: DecidedEntry): Promise<void> {
    const unresolved = mergeEntries(this.unresolved, [entry]);
    const unresolvedSequences = unresolved.map(({ sequence }) => sequence);
    const lostNonces = Object.fromEntries(
      Object.entries(this.store.state.lostNonces).filter(([key]) => BigInt(key) !== entry.sequence),
    );
    const state = { unresolvedSequences, lostNonces };
    await this.store.write({ state, entries: [removeVerdict(entry)] });
    this.unresolved = unresolved;
  }

  /** Replaces the entries that have the IDs of `records`. */
  async replaceRedacted(records: readonly OutboxRecord[]): Promise<void> {
    const entriesBySequence = new Map<bigint, OutboxEntry>();
    for (const { transaction, verdict } of records) {
      const id = decodeTransactionId(transaction?.id);
      const entry =
        this.pending.find((each) => each.transaction.id === id) ??
        (await this.store.findDecidedEntry(id));
      if (entry && transaction) {
        const redacted = create(StoredEntrySchema, {
          sequence: entry.sequence,
          transaction: toBinary(TransactionSchema, transaction),
          verdict: verdict ?? entry.verdictMessage,
        });
        entriesBySequence.set(entry.sequence, decodeEntry(redacted));
      }
    }
    await this.store.write({ replacedEntries: [...entriesBySequence.values()] });
    const replace = (entry: OutboxEntry) => entriesBySequence.get(entry.sequence) ?? entry;
    this.pending = this.pending.map(replace);
    this.uncovered = this.uncovered.map(replace).filter(isDecided);
    this.unresolved = this.unresolved.map(replace).filter(isDecided);
    this.last &&= replace(this.last);
  }

  /** Returns the next consecutive entries to upload: at most `maxBytes`, or a single one. */
  async selectUpload(maxBytes: number): Promise<OutboxEntry[]> {
    const { resendSequence } = this.store.state;
    const candidates =
      resendSequence === 0n
        ? this.pending.slice(0, MAX_UPLOAD_COUNT)
        : await this.store.readEntries(resendSequence, MAX_UPLOAD_COUNT);
    let byteCount = 0;
    const endIndex = candidates.findIndex((entry, index) => {
      byteCount += entry.bytes.length;
      const previous = candidates[index - 1];
      return previous && (byteCount > maxBytes || entry.sequence !== previous.sequence + 1n);
    });
    return endIndex < 0 ? candidates : candidates.slice(0, endIndex);
  }

  /** Stores the verdicts of consecutive entries, and drops the refusals in `resolutions`. */
  async storeVerdicts(
    decided: readonly DecidedEntry[],
    resolutions: ReadonlyMap<TransactionId, Resolution>,
  ): Promise<void> {
    const { state } = this.store;
    const failed = mergeEntries(this.unresolved, decided).filter(
      ({ transaction, verdict }) => verdict.status !== "committed" && !isDismissal(transaction),
    );
    const unresolved = removeResolved(failed, [
      ...resolutions.keys(),
      ...decided.flatMap(listResolvedIds),
    ]);
    const lastSequence = decided.at(-1)?.sequence ?? 0n;
    const remaining = this.pending.filter((entry) => entry.sequence > lastSequence);
    const allResolutions = new Map<TransactionId, ResolutionSummary>([
      ...resolutions,
      ...decided.flatMap(listOwnResolutions),
    ]);
    let resolvedWork = [...state.resolvedWork, ...summarizeResolvedWork(failed, allResolutions)];
    // The dependencies of an entry are unknown until its verdict.
    if (remaining.length === 0) {
      resolvedWork = DependencyGraph.selectDependencies(resolvedWork, unresolved);
    }
    let { resendSequence } = state;
    if (resendSequence !== 0n && lastSequence !== 0n) {
      resendSequence = lastSequence < this.#lastDecidedSequence ? lastSequence + 1n : 0n;
    }
    const unresolvedSequences = unresolved.map((entry) => entry.sequence);
    const lostNonces = { ...collectLostNonces(failed, allResolutions), ...state.lostNonces };
    const lastResolutionTimestamp = [...resolutions.values()]
      .map(({ resolvedBy }) => parseKey(resolvedBy.commitTimestamp))
      .reduce((left, right) => (left > right ? left : right), state.lastResolutionTimestamp);
    await this.store.write({
      state: {
        resendSequence,
        unresolvedSequences,
        resolvedWork,
        lostNonces,
        lastResolutionTimestamp,
      },
      entries: decided,
    });

    this.unresolved = unresolved;
    this.uncovered = mergeEntries(this.uncovered, decided);
    this.dropCovered();
    this.pending = [];
    this.pendingResolutions = new Set();
    this.#addPending(remaining);
  }

  /** Returns the `coveredSequence` that goes with `watermark`. */
  getCoveredSequence(watermark: bigint): bigint {
    const index = this.uncovered.findIndex((entry) => entry.verdictMessage.timestamp > watermark);
    const lastCovered = index < 0 ? this.uncovered.at(-1) : this.uncovered[index - 1];
    return lastCovered?.sequence ?? this.store.state.coveredSequence;
  }

  dropCovered(): void {
    const { coveredSequence } = this.store.state;
    this.uncovered = this.uncovered.filter((entry) => entry.sequence > coveredSequence);
  }

  /** Deletes the covered entries up to `backupHorizon` that are resolved. */
  async deleteExpired(backupHorizon: bigint, attachmentGap: bigint): Promise<void> {
    const { coveredSequence, resendSequence, unresolvedSequences } = this.store.state;
    const isExpired = ({ sequence, verdictMessage }: OutboxEntry) => {
      const timestamp = verdictMessage?.timestamp ?? 0n;
      return (
        sequence < coveredSequence &&
        sequence < this.#firstPredecessorSequence &&
        timestamp <= backupHorizon
      );
    };
    await this.attachments.voidConfirmations(attachmentGap);
    await this.attachments.releaseStored(backupHorizon);
    const attachingSequences = this.attachments.records.map(({ sequence }) => sequence);
    const keptSequences = new Set([...unresolvedSequences, ...attachingSequences]);
    let firstSequence = resendSequence === 0n ? 1n : undefined;
    for (let count = 1; firstSequence; count = Math.min(2 * count, MAX_SCAN_PAGE_SIZE)) {
      const entries: OutboxEntry[] = await this.store.readEntries(firstSequence, count);
      const endIndex = entries.findIndex((entry) => !isExpired(entry));
      const expired = endIndex < 0 ? entries : entries.slice(0, endIndex);
      const deletedEntries = expired.filter((entry) => !keptSequences.has(entry.sequence));
      if (deletedEntries.length > 0) {
        await this.store.write({ deletedEntries });
      }
      const lastEntry = expired[count - 1];
      firstSequence = lastEntry && lastEntry.sequence + 1n;
    }
  }

  #addPending(entries: readonly OutboxEntry[]): void {
    for (const entry of entries) {
      this.pending.push(entry);
      getResolvedIds(entry.transaction).forEach((id) => this.pendingResolutions.add(id));
    }
  }
}

/** Returns the transactions that the verdict of `entry` shows to be resolved. */
function listResolvedIds({ transaction, verdict }: DecidedEntry): TransactionId[] {
  if (verdict.status === "committed") {
    return getResolvedIds(transaction);
  }
  // A resent retry that meets a dismissal undoes it, and waits.
  const isSuperseded =
    verdict.operationIndex === 0 &&
    verdict.guardFailure === "ALREADY_RESOLVED" &&
    !isWaiting(verdict);
  return isSuperseded ? getResolvedIds(transaction).slice(0, 1) : [];
}

/** Of a decided entry, the store would write only the verdict. */
function removeVerdict(entry: DecidedEntry): OutboxEntry {
  return { ...entry, verdict: undefined, verdictMessage: undefined };
}

function listOwnResolutions({ transaction, verdict }: DecidedEntry) {
  const summary = { dismissed: isDismissal(transaction), redirects: transaction.redirects };
  const ids = verdict.status === "committed" ? getResolvedIds(transaction) : [];
  return ids.map((id) => [id, summary] as const);
}

/** Removes all attempts of the work that one of `resolvedIds` is an attempt of. */
function removeResolved(entries: readonly DecidedEntry[], resolvedIds: readonly TransactionId[]) {
  const ids = new Set(resolvedIds);
  for (const { transaction } of entries) {
    if (ids.has(transaction.id)) {
      ids.add(getFirstAttempt(transaction));
    }
  }
  return entries.filter(({ transaction }) => !ids.has(getFirstAttempt(transaction)));
}

/** Returns the union in sequence order. An entry of `newer` replaces one of `older`. */
function mergeEntries(older: readonly DecidedEntry[], newer: readonly DecidedEntry[]) {
  const entries = new Map([...older, ...newer].map((entry) => [entry.sequence, entry]));
  return [...entries.values()].sort((left, right) => (left.sequence < right.sequence ? -1 : 1));
}
