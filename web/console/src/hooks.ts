import { useEffect, useRef, useState } from "preact/hooks";
import type { AddressQuery } from "./address.js";
import { ApiError, formatTarget, requestJson } from "./api.js";
import { formatError } from "../../site-support/errors.js";

interface Reply<T> {
  /** The last successful reply. It stays while the next one loads. */
  readonly data?: T;
  readonly error?: string;
  /** Whether the error is that of a node or path that does not exist. */
  readonly isNotFound: boolean;
  readonly isLoading: boolean;
  readonly reload: () => void;
}

/**
 * Loads `target`, and again when it changes. One request is in flight at a time, so a slider that
 * moves quickly skips positions instead of flooding the node.
 */
export function useReply<T>(
  target: string,
  load: (target: string) => Promise<T> = requestJson,
): Reply<T> {
  const [reloadCount, setReloadCount] = useState(0);
  const [loaded, setLoaded] = useState<{ key?: string; data?: T; error?: unknown }>({});
  const isInFlight = useRef(false);
  const key = `${reloadCount} ${target}`;
  useEffect(() => {
    if (loaded.key !== key && !isInFlight.current) {
      isInFlight.current = true;
      void load(target)
        .then(
          (data) => ({ key, data }),
          (error: unknown) => ({ key, error }),
        )
        .then((result) => {
          isInFlight.current = false;
          setLoaded(result);
        });
    }
  }, [key, loaded]);
  return {
    data: loaded.data,
    error: loaded.error === undefined ? undefined : formatError(loaded.error),
    isNotFound: loaded.error instanceof ApiError && loaded.error.status === 404,
    isLoading: loaded.key !== key,
    reload: () => setReloadCount((count) => count + 1),
  };
}

export interface Notice {
  readonly text: string;
  readonly isError: boolean;
}

/** Runs one action at a time, keeps its notice, and calls `onFinish` after it. */
export function useAction(onFinish: () => void) {
  const [isRunning, setIsRunning] = useState(false);
  const [notice, setNotice] = useState<Notice>();
  const runAction = (action: () => Promise<Notice>) => {
    setIsRunning(true);
    setNotice(undefined);
    void action()
      .catch((error: unknown) => ({ text: formatError(error), isError: true }))
      .then((result) => {
        setNotice(result);
        setIsRunning(false);
        onFinish();
      });
  };
  return { runAction, isRunning, notice };
}

/**
 * Loads one page of the listing at `path`. It keeps the search text, and the `after` parameters of
 * the pages visited so far. A later page that has become empty gives way to the previous one.
 */
export function useListing<T extends { nextAfter: string | null }>(
  path: string,
  limit: number,
  countItems: (page: T) => number,
  firstSearch: AddressQuery = {},
) {
  const [search, setSearch] = useState(firstSearch);
  const [cursors, setCursors] = useState<string[]>([]);
  const reply = useReply<T>(formatTarget(path, { ...search, after: cursors.at(-1), limit }));
  const { data, isLoading } = reply;
  const isPastEnd = !isLoading && data?.nextAfter === null && countItems(data) === 0;
  useEffect(() => {
    if (isPastEnd && cursors.length > 0) {
      setCursors(cursors.slice(0, -1));
    }
  }, [isPastEnd, cursors]);
  const startSearch = (values: AddressQuery) => {
    setSearch(values);
    setCursors([]);
    reply.reload();
  };
  const paging: Paging = { cursors, setCursors, nextAfter: data?.nextAfter };
  return { ...reply, isEmpty: isPastEnd && cursors.length === 0, search, startSearch, paging };
}

export interface Paging {
  readonly cursors: string[];
  readonly setCursors: (cursors: string[]) => void;
  readonly nextAfter: string | null | undefined;
}
