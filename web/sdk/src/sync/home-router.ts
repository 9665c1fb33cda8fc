import { findAddress } from "./connection.js";
import type { Endpoint } from "./failover.js";

/** After a failure has led to another node, an unreachable home costs one attempt in this time. */
const RETURN_DELAY_MILLIS = 600_000;

/**
 * Directs a device's syncs to the node that leads its home shard, if one of its URLs has that
 * address.
 */
export class HomeRouter {
  #lastAddress = "";
  #lastSelectionMillis = 0;

  /** @param homeAddress the `home_address` of the last download, or empty */
  selectNode(homeAddress: string, endpoint: Endpoint): void {
    const nowMillis = performance.now();
    const isRecent = nowMillis - this.#lastSelectionMillis < RETURN_DELAY_MILLIS;
    if (homeAddress === "" || (homeAddress === this.#lastAddress && isRecent)) {
      return;
    }
    this.#lastAddress = homeAddress;
    this.#lastSelectionMillis = nowMillis;
    const { urls } = endpoint.options;
    const index = (typeof urls === "function" ? urls() : urls).findIndex(
      (url) => findAddress(url) === homeAddress.toLowerCase(),
    );
    if (index >= 0) {
      endpoint.urlIndex = index;
    }
  }
}
