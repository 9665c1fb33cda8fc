import { formatTarget, requestJson, type Query } from "./api.js";
import { useReply } from "./hooks.js";
import type { NodePage } from "./replies.js";

/** Loads one page of `/v1/nodes`, with all parts of its last node. */
export function useNodePage(query: Query) {
  return useReply(formatTarget("/v1/nodes", query), loadNodePage);
}

export async function loadNodePage(target: string): Promise<NodePage> {
  const page = await requestJson<NodePage>(target);
  const last = page.nodes.at(-1);
  if (!last?.hasMoreFields || page.nextPageToken === null) {
    return page;
  }
  const rest = await loadNodePage(
    formatTarget("/v1/nodes", { pageToken: page.nextPageToken, limit: 1 }),
  );
  const joined = rest.nodes.map((part) => ({
    ...part,
    fields: { ...last.fields, ...part.fields },
  }));
  return { ...rest, nodes: [...page.nodes.slice(0, -1), ...joined] };
}
