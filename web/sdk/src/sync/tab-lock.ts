import { NomadtreeError } from "../model/errors.js";

const PING_INTERVAL_MILLIS = 1000;
const MAX_UNANSWERED_PING_COUNT = 3;

/**
 * As `Storage.runPreemptible`, with a Web Lock. A suspended tab keeps its locks, so a waiter pings
 * the holder, and steals the lock if that stays silent. Browsers throttle the timers of a hidden
 * tab but not its messages, so a holder that still runs always answers.
 */
export async function runWithTabLock<T>(
  name: string,
  action: (lostSignal: AbortSignal) => Promise<T>,
  signal: AbortSignal,
): Promise<T> {
  const channel = new BroadcastChannel(name);
  const holderSilence = new AbortController();
  const loss = new AbortController();
  let running: Promise<T> | undefined;
  let unansweredCount = 0;
  channel.onmessage = ({ data }) => {
    if (data === "pong") {
      unansweredCount = 0;
    } else if (running && !loss.signal.aborted) {
      channel.postMessage("pong");
    }
  };
  const timer = setInterval(() => {
    if (unansweredCount++ < MAX_UNANSWERED_PING_COUNT) {
      channel.postMessage("ping");
    } else {
      holderSilence.abort();
    }
  }, PING_INTERVAL_MILLIS);
  const startAction = () => {
    clearInterval(timer);
    return (running = action(loss.signal));
  };
  const waitSignal = AbortSignal.any([signal, holderSilence.signal]);
  try {
    return await navigator.locks
      .request(name, { signal: waitSignal }, startAction)
      .catch((error: unknown) => {
        if (running || signal.aborted || !holderSilence.signal.aborted) {
          throw error;
        }
        return navigator.locks.request(name, { steal: true }, startAction);
      });
  } catch (error) {
    if (!running) {
      throw error;
    }
    // Either the action has failed, or it still runs and its lock was stolen.
    loss.abort(
      new NomadtreeError("UNAVAILABLE", "another tab took over while this one was silent"),
    );
    return await running;
  } finally {
    clearInterval(timer);
    channel.close();
  }
}
