/** Outcomes that differ from what the rep sent. Each is kept until the rep acknowledges it. */
import {
  type CommittedVerdict,
  type Device,
  type Resolution,
  type Transaction,
  type TransactionId,
} from "@nomadtree/sdk";
import { formatTime } from "./format.js";
import { readStoredState, writeStoredState } from "./stored-state.js";
import { describeFallbacks, describeWork, type Work } from "./work.js";

export interface Notice {
  readonly transactionId: TransactionId;
  readonly work: Work;
  readonly state: "committed" | "dismissed";
  readonly text: string;
}

export const NOTICES_NAME = "notices";

/** Stores a notice for each hold or backorder, and for each refusal that the office resolves. */
export function recordNotices(device: Device, repName: string): void {
  const addNotice = (transaction: Transaction, state: Notice["state"], text: string) => {
    const notice = { transactionId: transaction.id, work: describeWork(transaction), state, text };
    writeStoredState(repName, NOTICES_NAME, [notice, ...listOtherNotices(repName, transaction.id)]);
  };
  const recordFallbacks = (transaction: Transaction, { fallbackIndexes }: CommittedVerdict) => {
    if (fallbackIndexes.length > 0) {
      addNotice(transaction, "committed", describeFallbacks(transaction, fallbackIndexes));
    }
  };
  const recordResolution = (transaction: Transaction, { resolvedBy, dismissed }: Resolution) => {
    if (resolvedBy.author !== repName) {
      const cause = `${resolvedBy.author ?? "the office"} on ${formatTime(device.toDate(resolvedBy.commitTimestamp))}`;
      if (dismissed) {
        addNotice(transaction, "dismissed", `This was dismissed by ${cause}. It was not applied.`);
      } else {
        addNotice(transaction, "committed", `This was sent again by ${cause}, possibly amended.`);
      }
    }
  };

  // Verdict listeners run before change listeners, so this list still has a verdict's transaction.
  let pending = device.getPendingTransactions();
  device.addChangeListener(() => (pending = device.getPendingTransactions()));
  device.addVerdictListener((verdict) => {
    const transaction = pending.find(({ id }) => id === verdict.transaction);
    if (transaction && verdict.status === "committed") {
      recordFallbacks(transaction, verdict);
    }
  });
  device.addResolutionListener(({ transaction, ...resolution }) =>
    recordResolution(transaction, resolution),
  );
}

export function acknowledgeNotice(repName: string, notice: Notice): void {
  writeStoredState(repName, NOTICES_NAME, listOtherNotices(repName, notice.transactionId));
}

function listOtherNotices(repName: string, excludedId: TransactionId): Notice[] {
  const notices = (readStoredState(repName, NOTICES_NAME) ?? []) as Notice[];
  return notices.filter(({ transactionId }) => transactionId !== excludedId);
}
