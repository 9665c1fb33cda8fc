/** JSON values in `localStorage`. They belong to one rep, and all of that rep's tabs share them. */
import { useLayoutEffect, useState } from "preact/hooks";

const CHANGE_EVENTS = ["storage", "local-write"] as const;

const getStorageKey = (repName: string, name: string) => `state/${repName}/${name}`;

export function readStoredState(repName: string, name: string): unknown {
  return JSON.parse(localStorage.getItem(getStorageKey(repName, name)) ?? "null") ?? undefined;
}

/** Removes the value if `value` is undefined. */
export function writeStoredState(repName: string, name: string, value: unknown): void {
  if (value === undefined) {
    localStorage.removeItem(getStorageKey(repName, name));
  } else {
    localStorage.setItem(getStorageKey(repName, name), JSON.stringify(value));
  }
  // The browser sends "storage" only to the other tabs.
  dispatchEvent(new Event("local-write"));
}

/** Like `useState`, but the value outlasts the component, a reload and a sign-out. */
export function useStoredState<T>(
  repName: string,
  name: string,
): [T | undefined, (value: T | undefined) => void] {
  const [, setChangeCount] = useState(0);
  useLayoutEffect(() => {
    const countChange = () => setChangeCount((count) => count + 1);
    CHANGE_EVENTS.forEach((type) => addEventListener(type, countChange));
    return () => CHANGE_EVENTS.forEach((type) => removeEventListener(type, countChange));
  }, []);
  return [
    readStoredState(repName, name) as T | undefined,
    (value) => writeStoredState(repName, name, value),
  ];
}
