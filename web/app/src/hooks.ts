import type { Query, SyncStatus } from "@nomadtree/sdk";
import { createContext } from "preact";
import { useContext, useEffect, useLayoutEffect, useMemo, useState } from "preact/hooks";
import { formatError } from "../../site-support/errors.js";
import { listCurrentNotices, NOTICES_NAME, type Notice } from "./notices.js";
import { getCurrentMonth, type Month } from "./sales.js";
import type { Session } from "./session.js";
import { useStoredState } from "./stored-state.js";
import { listFailedWork } from "./work.js";

/** Longer than the interval of a double tap. */
const INPUT_DELAY_MILLIS = 1000;
/** One timer for the month's end would miss a change of the clock or the zone, and a sleep. */
const MONTH_POLL_MILLIS = 1000;

export const SyncStateContext = createContext<SyncStatus["state"]>("connecting");
export const SessionContext = createContext<Session | undefined>(undefined);

export function useSession(): Session {
  const session = useContext(SessionContext);
  if (!session) {
    throw new Error("useSession is called outside a SessionContext");
  }
  return session;
}

/** Returns the current result of `query`. It starts anew when one of its `inputs` changes. */
export function useLiveQuery<T>(query: Query<T>, inputs: readonly unknown[] = []): T {
  const { device } = useSession();
  const current = useMemo(() => ({ result: device.read(query) }), [device, ...inputs]);
  const [, setRenderKey] = useState<object>();
  useLayoutEffect(
    () =>
      device.watch(query, (result) => {
        current.result = result;
        setRenderKey({});
      }),
    [current],
  );
  return current.result;
}

export function useCurrentMonth(): Month {
  const [month, setMonth] = useState(getCurrentMonth);
  useEffect(() => {
    const timer = setInterval(() => {
      const current = getCurrentMonth();
      setMonth((former) => (former.min === current.min ? former : current));
    }, MONTH_POLL_MILLIS);
    return () => clearInterval(timer);
  }, []);
  return month;
}

/** Returns the work that is only saved, the work that needs attention, and the notices. */
export function useOutbox() {
  const { device, repName } = useSession();
  const notices = (useStoredState(repName, NOTICES_NAME) ?? []) as Notice[];
  const readOutbox = () => ({
    pending: device.getPendingTransactions(),
    photos: device.getPendingAttachments(),
    failures: listFailedWork(device),
  });
  const [outbox, setOutbox] = useState(readOutbox);
  useLayoutEffect(() => device.addChangeListener(() => setOutbox(readOutbox())), [device]);
  return { ...outbox, notices: listCurrentNotices(device, notices, outbox.failures) };
}

/**
 * Returns true for `INPUT_DELAY_MILLIS` after mounting and after each change of `layoutKey`. A tap
 * in that time was aimed at the previous layout, and must not reach a button that has moved there.
 */
export function useInputDelay(layoutKey: string): boolean {
  const layout = useMemo(() => Symbol(layoutKey), [layoutKey]);
  const [stableLayout, setStableLayout] = useState<symbol>();
  useEffect(() => {
    const timer = setTimeout(() => setStableLayout(layout), INPUT_DELAY_MILLIS);
    return () => clearTimeout(timer);
  }, [layout]);
  return stableLayout !== layout;
}

/** Keeps the device in sync while the component is mounted. */
export function useAutoSync(): SyncStatus {
  const { device } = useSession();
  const [status, setStatus] = useState<SyncStatus>({ state: "connecting" });
  useEffect(() => device.startAutoSync(setStatus), [device]);
  return status;
}

/** Runs one save at a time, so that a double tap places one order, and keeps its error. */
export function useSave() {
  const [lock] = useState({ isHeld: false });
  const [error, setError] = useState<string>();
  const save = (action: () => Promise<unknown>) => {
    if (!lock.isHeld) {
      lock.isHeld = true;
      setError(undefined);
      void action()
        .catch((failure: unknown) => setError(`Nothing was saved: ${formatError(failure)}`))
        .finally(() => (lock.isHeld = false));
    }
  };
  return { save, error };
}
