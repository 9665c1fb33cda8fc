import { GuardError, SaveOutcomeUnknownError } from "../model/errors.js";
import { drawKey } from "../model/ids.js";
import { getResolvedIds, type Transaction } from "../model/transaction.js";
import type { OutboxEntry } from "../store/outbox-entry.js";
import { isWriteInDoubt } from "../store/storage-errors.js";
import { TransactionDraft } from "../view/transaction-draft.js";
import { encodeTransaction } from "../wire/transaction-codec.js";
import { decodeTransactionId, encodeTransactionId } from "../wire/value-codec.js";
import type { LocalState } from "./local-state.js";

/** A transaction that is durable in the outbox. Only a verdict says whether it is committed. */
export interface SavedTransaction<T = void> extends Transaction {
  /** What the callback returned. */
  readonly result: T;
  /** The operations whose `otherwise` list ran on the local view. The server decides again. */
  readonly fallbackIndexes: readonly number[];
}

/** Builds consecutive transactions on the view, and queues them with one durable write. */
export class TransactionBatch {
  readonly #homeKey: bigint;
  readonly #transactions: SavedTransaction[] = [];
  readonly #entries: OutboxEntry[] = [];
  readonly #contents = new Map<string, readonly Uint8Array[]>();

  private constructor(private readonly local: LocalState) {
    this.#homeKey = local.store.state.homeKey || drawKey();
  }

  /** Returns the transactions that `fill` adds. The view keeps nothing of them. */
  static build(local: LocalState, fill: (batch: TransactionBatch) => void): TransactionBatch {
    const { overlay } = local.getView();
    const savepoint = overlay.getSavepoint();
    const batch = new TransactionBatch(local);
    try {
      fill(batch);
    } finally {
      // Reads continue during the write, and must not see what is not durable yet.
      overlay.rollBack(savepoint);
    }
    return batch;
  }

  /** Adds the transaction that `body` makes. If it returns false or throws, nothing changes. */
  addTransaction(body: (draft: TransactionDraft) => boolean): void {
    const view = this.local.getView();
    const savepoint = view.overlay.getSavepoint();
    const id = decodeTransactionId({ homeKey: this.#homeKey, nonce: drawKey() });
    const draft = new TransactionDraft(view, id);
    let isAdded = false;
    try {
      if (body(draft)) {
        const transaction = draft.finish();
        this.#checkNotResolved(transaction);
        this.#entries.push(this.#createEntry(transaction));
        draft.contents.forEach((chunks, value) => this.#contents.set(value, chunks));
        const { fallbackIndexes } = draft;
        this.#transactions.push({ ...transaction, result: undefined, fallbackIndexes });
        isAdded = true;
      }
    } finally {
      draft.reader.close();
      if (!isAdded) {
        view.overlay.rollBack(savepoint);
      }
    }
  }

  /** Queues the transactions. The caller has held the state lock since `build`. */
  async save(): Promise<SavedTransaction[]> {
    const { local } = this;
    if (this.#entries.length > 0) {
      const view = local.getView();
      await local.outbox
        .append(this.#entries, this.#homeKey, undefined, this.#contents)
        .catch((error: unknown) => {
          const ids = this.#transactions.map(({ id }) => id);
          throw isWriteInDoubt(error) ? new SaveOutcomeUnknownError(ids, error) : error;
        });
      local.publishSave(view, this.#entries);
    }
    return this.#transactions;
  }

  #checkNotResolved(transaction: Transaction): void {
    const { pendingResolutions } = this.local.outbox;
    const id = getResolvedIds(transaction).find((each) => pendingResolutions.has(each));
    if (id !== undefined) {
      throw new GuardError(
        "ALREADY_RESOLVED",
        `a pending retry or dismissal already resolves transaction ${id}`,
      );
    }
  }

  #createEntry(transaction: Transaction): OutboxEntry {
    const { outbox, store } = this.local;
    const predecessor = this.#entries.at(-1) ?? outbox.last;
    // Before the first download, the view holds only what verdicts have confirmed.
    const epoch = store.state.epoch || (outbox.uncovered.at(-1)?.verdictMessage.epoch ?? 0);
    const position = {
      epoch,
      storeSecret: predecessor?.storeSecret ?? drawKey(),
      predecessorNonce: predecessor ? encodeTransactionId(predecessor.transaction.id).nonce : 0n,
      pendingPredecessorCount: outbox.pending.length + this.#entries.length,
    };
    const bytes = encodeTransaction(transaction, position);
    return { ...position, sequence: (predecessor?.sequence ?? 0n) + 1n, transaction, bytes };
  }
}
