import { formatTarget, requestJson } from "./api.js";

/** Returns the revert of `transaction`, the revert of that revert, and so on. */
export async function listReverts(transaction: string): Promise<string[]> {
  const { revert } = await requestJson<{ revert: string | null }>(
    formatTarget("/v1/revert/find", { transaction }),
  );
  return revert === null ? [] : [revert, ...(await listReverts(revert))];
}
