import { useEffect } from "preact/hooks";
import {
  decodeName,
  formatAddress,
  openAddress,
  reloadAddress,
  useAddress,
  type AddressQuery,
} from "./address.js";
import { formatTarget } from "./api.js";
import { useReply } from "./hooks.js";
import type { TransactionEvent, TransactionPage } from "./replies.js";

export interface Paging {
  readonly cursors: string[];
  readonly setCursors: (cursors: string[]) => void;
  readonly nextAfter: string | null | undefined;
}

/** The cursors of the pages visited so far, which the address holds in `after`. */
export function useCursors() {
  const { pageName, query } = useAddress();
  const formatPageAddress = (cursors: string[]) =>
    formatAddress(pageName, { ...query, after: cursors.map(encodeURIComponent).join() });
  return {
    cursors: query.after?.split(",").map(decodeName) ?? [],
    setCursors: (cursors: string[]) => openAddress(formatPageAddress(cursors)),
    formatPageAddress,
  };
}

/**
 * Loads one page of the listing at `path`. The address holds the search and the page. A later page that
 * has become empty gives way to the previous one.
 */
export function useListing<T extends { nextAfter: string | null; missingShards?: number[] }>(
  path: string,
  limit: number,
  countItems: (page: T) => number,
  search: AddressQuery,
) {
  const { pageName, query } = useAddress();
  const { cursors, setCursors, formatPageAddress } = useCursors();
  const reply = useReply<T>(
    formatTarget(path, { ...search, after: cursors.at(-1), limit, partial: "true" }),
  );
  const { data, isLoading } = reply;
  const missingShards = data?.missingShards ?? [];
  const isPastEnd =
    !isLoading && data?.nextAfter === null && countItems(data) === 0 && missingShards.length === 0;
  useEffect(() => {
    if (isPastEnd && cursors.length > 0) {
      location.replace(formatPageAddress(cursors.slice(0, -1)));
    }
  }, [isPastEnd, query.after]);
  const startSearch = (values: AddressQuery) => reloadAddress(formatAddress(pageName, values));
  const paging: Paging = { cursors, setCursors, nextAfter: data?.nextAfter };
  return {
    ...reply,
    isEmpty: isPastEnd && cursors.length === 0,
    missingShards,
    startSearch,
    paging,
  };
}

export function useTransaction(id: string): { event?: TransactionEvent; isLoading: boolean } {
  const { data, isLoading } = useReply<TransactionPage>(formatTarget("/v1/transactions", { id }));
  return { event: isLoading ? undefined : data?.transactions[0], isLoading };
}
