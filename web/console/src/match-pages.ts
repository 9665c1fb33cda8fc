/** The pages of a query on a server index. */
import type { AddressQuery } from "./address.js";
import { formatTarget, requestJson } from "./api.js";
import type { MatchPage } from "./replies.js";

const PAGE_SIZE = 50;
const NUMBER = /^[+-]?(\d+\.?\d*|\.\d+)(e[+-]?\d+)?$/i;
/** Marks the token of a page that follows the numbers. No page token has a dot. */
const TEXT_TOKEN_PREFIX = "text.";

/**
 * The API reads bounds such as 10000 as numbers, although the field can hold texts of digits. So
 * without a `type`, the texts within such bounds follow the numbers, from the same snapshot.
 */
export async function loadMatchPage(query: AddressQuery, token?: string): Promise<MatchPage> {
  if (token?.startsWith(TEXT_TOKEN_PREFIX)) {
    return markTextPage(await requestPage({ pageToken: token.slice(TEXT_TOKEN_PREFIX.length) }));
  }
  const page = await requestPage(token === undefined ? query : { pageToken: token });
  if (page.nextPageToken !== null || !hasAmbiguousBounds(query)) {
    return page;
  }
  const texts = markTextPage(await requestPage({ ...query, type: "text", at: page.timestamp }));
  return { ...texts, matches: [...page.matches, ...texts.matches] };
}

export function hasAmbiguousBounds({ type, min, max }: AddressQuery): boolean {
  const bounds = [min, max].filter((bound) => bound !== undefined);
  return type === undefined && bounds.length > 0 && bounds.every((bound) => NUMBER.test(bound));
}

function requestPage(query: AddressQuery): Promise<MatchPage> {
  return requestJson(formatTarget("/v1/query", { ...query, limit: PAGE_SIZE }));
}

function markTextPage(page: MatchPage): MatchPage {
  return { ...page, nextPageToken: page.nextPageToken && TEXT_TOKEN_PREFIX + page.nextPageToken };
}
