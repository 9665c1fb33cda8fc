import { useEffect, useRef, useState } from "preact/hooks";
import { ApiError, requestJson } from "./api.js";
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
  const runAction = (action: () => Promise<Notice | undefined>) => {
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
