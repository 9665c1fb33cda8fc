import { ApiError, formatTarget, requestJson } from "./api.js";
import { useReply } from "./hooks.js";
import type { HistoryPage, Operation, Refusal, Verdict } from "./replies.js";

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
  const conflictNode = candidates.find((id) => id === verdict.conflict?.node);
  // The conflict names the root of a deleted subtree, which any of the candidates can have been in.
  if (conflictNode === undefined && candidates.length > 1) {
    for (const candidate of candidates) {
      if (await isDeleted(candidate)) {
        return candidate;
      }
    }
  }
  return conflictNode ?? candidates[0] ?? null;
}

function listRequiredNodes({ node, parent, into, target, value, fields }: Operation): string[] {
  const referenceTargets = [value, ...Object.values(fields ?? {})].map((each) =>
    each && typeof each === "object" && "ref" in each && !each.pinned ? each.ref : undefined,
  );
  return [node, parent, into, target, ...referenceTargets].filter((id) => id !== undefined);
}

/** A node that the failed transaction was to insert has no history. */
async function isDeleted(node: string): Promise<boolean> {
  try {
    const page = await requestJson<HistoryPage>(formatTarget("/v1/history", { node, limit: 1 }));
    return page.versions[0]?.change === "deleted";
  } catch (error) {
    if (error instanceof ApiError && error.status === 404) {
      return false;
    }
    throw error;
  }
}
