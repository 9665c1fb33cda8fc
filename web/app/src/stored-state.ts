/** JSON values in `localStorage`. They belong to one rep, and all of that rep's tabs share them. */
import { useLayoutEffect, useState } from "preact/hooks";
import { writeItem } from "./durable-items.js";

const CHANGE_EVENTS = ["storage", "local-write"] as const;

const getStorageKey = (repName: string, name: string) => `state/${repName}/${name}`;

export function readStoredState(repName: string, name: string): unknown {
  return JSON.parse(localStorage.getItem(getStorageKey(repName, name)) ?? "null") ?? undefined;
}

/** Removes the value if `value` is undefined. */
export function writeStoredState(repName: string, name: string, value: unknown): void {
  writeItem(getStorageKey(repName, name), value === undefined ? null : JSON.stringify(value));
  // The browser sends "storage" only to the other tabs.
  dispatchEvent(new Event("local-write"));
}

export function listStoredNames(repName: string): string[] {
  const prefix = getStorageKey(repName, "");
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(prefix));
  return keys.map((key) => key.slice(prefix.length)).sort();
}

/** Renders the component again after each write, of any tab. */
export function useStorageChanges(): void {
  const [, setChangeCount] = useState(0);
  useLayoutEffect(() => {
    const countChange = () => setChangeCount((count) => count + 1);
    CHANGE_EVENTS.forEach((type) => addEventListener(type, countChange));
    return () => CHANGE_EVENTS.forEach((type) => removeEventListener(type, countChange));
  }, []);
}

export function useStoredState(repName: string, name: string): unknown {
  useStorageChanges();
  return readStoredState(repName, name);
}
