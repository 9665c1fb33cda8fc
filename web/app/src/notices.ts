/** Outcomes that differ from what the rep sent. Each is kept until the rep acknowledges it. */
import {
  getFirstAttempt,
  type CommittedVerdict,
  type Device,
  type Refusal,
  type Resolution,
  type Timestamp,
  type Transaction,
  type TransactionId,
  type TreeReader,
} from "@nomadtree/sdk";
import { readText } from "./fields.js";
import { formatTime } from "./format.js";
import { toOrder } from "./sales.js";
import { readStoredState, writeStoredState } from "./stored-state.js";
import {
  describeFallbacks,
  describeShortages,
  describeWork,
  findCommittedNode,
  formatOrder,
  type Work,
} from "./work.js";

export interface Notice {
  /** The first attempt of the work. */
  readonly transactionId: TransactionId;
  readonly work: Work;
  readonly state: "committed" | "dismissed" | "resolved";
  readonly text: string;
  /** The commit of the office's retry, whose outcome only the replica has. */
  readonly retryTimestamp?: Timestamp;
  /** The replica has shown the effect of that retry. A later change does not revoke this. */
  readonly isConfirmed?: boolean;
  /** The retry ran as the rep. Once it is downloaded, only a hold or a backorder is announced. */
  readonly isDeferred?: boolean;
}

export const NOTICES_NAME = "notices";

/** Stores a notice for each hold or backorder, and for each refusal that the office resolves. */
export function recordNotices(device: Device, repName: string): void {
  const addNotice = (
    transaction: Transaction,
    state: Notice["state"],
    text: string,
    retry?: Resolution,
  ) => {
    const transactionId = getFirstAttempt(transaction);
    const sent = describeWork(transaction);
    const account = retry?.redirects?.find(({ from }) => from === sent.account)?.to ?? sent.account;
    const retryTimestamp = retry?.resolvedBy.commitTimestamp;
    const isDeferred = retry?.resolvedBy.author === repName;
    const notice = {
      transactionId,
      work: { ...sent, account },
      state,
      text,
      retryTimestamp,
      isDeferred,
    };
    writeStoredState(repName, NOTICES_NAME, [notice, ...listOtherNotices(repName, transactionId)]);
  };
  const recordFallbacks = (transaction: Transaction, { fallbackIndexes }: CommittedVerdict) => {
    const text = describeFallbacks(transaction, fallbackIndexes);
    if (text !== "") {
      addNotice(transaction, "committed", text);
      return;
    }
    // After a restore, a resend can commit without the hold or backorder of its first commit.
    const former = listNotices(repName).find(
      ({ transactionId }) => transactionId === getFirstAttempt(transaction),
    );
    if (former && isOwnCommit(former)) {
      acknowledgeNotice(repName, former);
    }
  };
  const recordResolution = (transaction: Transaction, resolution: Resolution) => {
    const { resolvedBy, dismissed } = resolution;
    if (resolvedBy.author !== repName) {
      const cause = `${resolvedBy.author ?? "the office"} on ${formatTime(device.toDate(resolvedBy.commitTimestamp))}`;
      if (dismissed) {
        addNotice(transaction, "dismissed", `This was dismissed by ${cause}. It was not applied.`);
      } else {
        const text = `This was sent again by ${cause}, possibly amended.`;
        addNotice(transaction, "committed", text, resolution);
      }
    } else if (!dismissed) {
      // After a restore, the server retries waiting work as its author.
      addNotice(transaction, "committed", "", resolution);
    }
    settleRetries();
  };

  const settleRetries = () => {
    const notices = listNotices(repName);
    const settled = device.read((reader) =>
      notices.flatMap((notice) => settleRetry(reader, device.getWatermark(), notice) ?? []),
    );
    if (notices.some((notice, index) => notice !== settled[index])) {
      writeStoredState(repName, NOTICES_NAME, settled);
    }
  };

  device.addChangeListener(settleRetries);
  device.addCommitListener(({ transaction, verdict }) => recordFallbacks(transaction, verdict));
  device.addResolutionListener(({ transaction, ...resolution }) =>
    recordResolution(transaction, resolution),
  );
}

/** Returns `notices` as the replica completes them, without those of work that is in `failures`. */
export function listCurrentNotices(
  device: Device,
  notices: readonly Notice[],
  failures: readonly Refusal[],
): Notice[] {
  const failedIds = new Set(failures.map(({ transaction }) => getFirstAttempt(transaction)));
  // The notice of a commit precedes its verdict.
  const pendingIds = new Set(device.getPendingTransactions().map(getFirstAttempt));
  return device.read((reader) =>
    notices
      .filter((notice) => !isOwnCommit(notice) || !pendingIds.has(notice.transactionId))
      .filter(({ transactionId, isDeferred }) => !isDeferred && !failedIds.has(transactionId))
      .map((notice) => completeNotice(reader, device.getWatermark(), notice)),
  );
}

function isOwnCommit({ state, retryTimestamp }: Notice): boolean {
  return state === "committed" && !retryTimestamp;
}

/** Records the outcome of a downloaded retry. Returns undefined if it needs no notice. */
function settleRetry(reader: TreeReader, watermark: Timestamp, notice: Notice): Notice | undefined {
  const { transactionId, work, state, retryTimestamp } = notice;
  if (!retryTimestamp || watermark < retryTimestamp || notice.isConfirmed) {
    return notice;
  }
  if (!notice.isDeferred) {
    return isApplied(reader, work) ? { ...notice, isConfirmed: true } : notice;
  }
  const node = findCommittedNode(reader, work);
  const text = node && describeShortages(toOrder(reader, node)).join("\n");
  return text ? { transactionId, work, state, text } : undefined;
}

function isApplied(reader: TreeReader, work: Work): boolean {
  return work.edit && work.account
    ? readText(reader.findNode(work.account), work.edit.field) === work.content
    : findCommittedNode(reader, work) !== undefined;
}

/**
 * A redirect or a merge changes the account of an order or note, a retry can skip any part, and the
 * office can lift a hold or a backorder.
 */
function completeNotice(reader: TreeReader, watermark: Timestamp, notice: Notice): Notice {
  const { work, text, retryTimestamp } = notice;
  const node = findCommittedNode(reader, work);
  const container = node?.parent && reader.findNode(node.parent);
  if (!node || !container) {
    if (!retryTimestamp || notice.isConfirmed || isApplied(reader, work)) {
      return notice;
    }
    const explanation =
      watermark < retryTimestamp
        ? "The result arrives with the next sync."
        : `${work.edit ? "This account does not have that value" : "It is in none of your accounts"}. Ask the office what was applied.`;
    return { ...notice, state: "resolved", text: `${text}\n${explanation}` };
  }
  const account = container.parent;
  const isDownloaded = !!node.validFrom && node.validFrom <= watermark;
  if (container.name !== "orders" || !(retryTimestamp ?? isDownloaded)) {
    return { ...notice, work: { ...work, account } };
  }
  const order = toOrder(reader, node);
  const sentences = [...(retryTimestamp ? [text] : []), ...describeShortages(order)];
  return {
    ...notice,
    work: { ...work, account, content: formatOrder(order.lines, order.total) },
    text: sentences.join("\n") || "This order no longer has a hold or a backorder.",
  };
}

export function acknowledgeNotice(repName: string, notice: Notice): void {
  writeStoredState(repName, NOTICES_NAME, listOtherNotices(repName, notice.transactionId));
}

function listOtherNotices(repName: string, excludedId: TransactionId): Notice[] {
  return listNotices(repName).filter(({ transactionId }) => transactionId !== excludedId);
}

function listNotices(repName: string): Notice[] {
  return (readStoredState(repName, NOTICES_NAME) ?? []) as Notice[];
}
