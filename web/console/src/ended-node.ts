import { ApiError, formatTarget, requestJson } from "./api.js";
import { useReply } from "./hooks.js";
import type { HistoryPage, Operation, Refusal, TransactionPage, Verdict } from "./replies.js";

/** Returns the node of `failed` that a retry must replace, or null while none is known. */
export function useEndedNode(refusal: Refusal, failed: Operation | undefined): string | null {
  const { data, isLoading } = useReply(refusal.transaction, () =>
    findEndedNode(refusal.verdict, failed),
  );
  return isLoading ? null : (data ?? null);
}

async function findEndedNode(verdict: Verdict, failed?: Operation): Promise<string | null> {
  if (verdict.guardFailure !== "NODE_ENDED" || !failed) {
    return null;
  }
  const candidates = listRequiredNodes(failed);
  // The conflict can name the root of a deleted subtree, or a merge that only forwarded the work.
  for (const candidate of candidates.length > 1 ? candidates : []) {
    const isForwardable = candidate !== failed.node && failed.op !== "merge";
    if (await hasEnded(candidate, isForwardable)) {
      return candidate;
    }
  }
  return candidates.find((id) => id === verdict.conflict?.node) ?? candidates[0] ?? null;
}

/** With `followsMerges`, a merged node has ended only if its survivor has. */
async function hasEnded(node: string, followsMerges: boolean): Promise<boolean> {
  const id = await findEndingTransaction(node);
  if (id === undefined || !followsMerges) {
    return id !== undefined;
  }
  const page = await requestJson<TransactionPage>(formatTarget("/v1/transactions", { id }));
  const merge = page.transactions[0]?.effects.find(
    (each) => each.op === "merge" && each.node === node,
  );
  return merge?.into === undefined || hasEnded(merge.into, true);
}

function listRequiredNodes({ node, parent, into, target, value, fields }: Operation): string[] {
  const referenceTargets = [value, ...Object.values(fields ?? {})].map((each) =>
    each && typeof each === "object" && "ref" in each && !each.pinned ? each.ref : undefined,
  );
  return [node, parent, into, target, ...referenceTargets].filter((id) => id !== undefined);
}

/** A node that the failed transaction was to insert has no history. */
async function findEndingTransaction(node: string): Promise<string | undefined> {
  try {
    const page = await requestJson<HistoryPage>(formatTarget("/v1/history", { node, limit: 1 }));
    return page.versions.find(({ change }) => change === "deleted")?.transaction;
  } catch (error) {
    if (error instanceof ApiError && error.status === 404) {
      return undefined;
    }
    throw error;
  }
}
