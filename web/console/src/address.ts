/** The part of the URL after `#`: `/PAGE/PATH?QUERY`. It holds what a reload or a link must keep. */
import { useLayoutEffect, useState } from "preact/hooks";
import { useRoute } from "../../site-support/route.js";
import { formatTarget } from "./api.js";

const RELOAD_EVENT = "address-reload";

export type AddressQuery = Record<string, string | undefined>;

export interface Address {
  readonly pageName: string;
  /** The decoded path below the page's name, which begins with a slash. */
  readonly path: string;
  /** It has no empty values. */
  readonly query: AddressQuery;
}

export function useAddress(): Address {
  const [target = "", ...queryParts] = useRoute().join("/").split("?");
  const [pageName = "", ...names] = target.split("/");
  const entries = [...new URLSearchParams(queryParts.join("?"))];
  return {
    pageName: pageName || "cluster",
    path: `/${names.filter(Boolean).map(decodeName).join("/")}`,
    query: Object.fromEntries(entries.filter(([, value]) => value !== "")),
  };
}

export function formatAddress(pageName: string, query: AddressQuery): string {
  return formatTarget(`#/${pageName}`, query);
}

/** @param node a node ID, or a path whose leading slash is optional */
export function formatTreeAddress(node: string, query: AddressQuery): string {
  if (/^[0-9a-f]{40}$/i.test(node)) {
    return formatAddress("tree", { ...query, node: node.toLowerCase() });
  }
  const names = node.split("/").filter(Boolean).map(encodeURIComponent);
  return formatAddress(["tree", ...names].join("/"), { ...query, node: undefined });
}

/** Adds an entry to the browser's history. */
export function openAddress(address: string): void {
  location.hash = address;
}

/** Like `openAddress`, but the page loads all its data again, also if the address is unchanged. */
export function reloadAddress(address: string): void {
  openAddress(address);
  // The browser's own event comes later, which would first reload the previous address.
  dispatchEvent(new Event("hashchange"));
  dispatchEvent(new Event(RELOAD_EVENT));
}

/** Returns the number of calls of `reloadAddress`. */
export function useReloadCount(): number {
  const [reloadCount, setReloadCount] = useState(0);
  useLayoutEffect(() => {
    const countReload = () => setReloadCount((count) => count + 1);
    addEventListener(RELOAD_EVENT, countReload);
    return () => removeEventListener(RELOAD_EVENT, countReload);
  }, []);
  return reloadCount;
}

/** A percent sign that was typed into the address bar and begins no escape stands for itself. */
export function decodeName(name: string): string {
  try {
    return decodeURIComponent(name);
  } catch {
    return name;
  }
}
