import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { NomadtreeError } from "../src/model/errors.js";
import type { Call } from "../src/sync/connection.js";
import { createEndpoint, Failover } from "../src/sync/failover.js";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

/** Returns the request's result after 60 s. Each call of the token function takes one of `tokens`. */
async function runRequest(tokens: (string | Promise<string> | Error)[], timeoutMillis: number) {
  const token = () => {
    const result = tokens.shift() ?? createPendingToken();
    return result instanceof Error ? Promise.reject(result) : result;
  };
  const authenticate = (call: Call) =>
    call.token === "valid"
      ? Promise.resolve("complete")
      : Promise.reject(new NomadtreeError("UNAUTHENTICATED", "the token has expired"));
  let state = "pending";
  void new Failover(createEndpoint({ urls: ["unused"], token }))
    .run(authenticate, { timeoutMillis })
    .then((result) => (state = result ?? "timeout"))
    .catch(() => (state = "failed"));
  await vi.advanceTimersByTimeAsync(60_000);
  return { state, timerCount: vi.getTimerCount() };
}

function createPendingToken(): Promise<string> {
  return new Promise(() => undefined);
}

test("the timeout ends the wait for a rejected token's replacement", async () => {
  expect(await runRequest(["expired"], 1000)).toEqual({ state: "timeout", timerCount: 0 });
});

test.for([{ earlier: [] }, { earlier: ["expired"] }])(
  "repeats a call that never resolves, after $earlier",
  async ({ earlier }) => {
    const tokens = [...earlier, createPendingToken(), "valid", "valid"];

    expect(await runRequest(tokens, Infinity)).toEqual({ state: "complete", timerCount: 0 });
  },
);

test("accepts a token that arrives after its call was repeated", async () => {
  const slowToken = new Promise<string>((resolve) => setTimeout(() => resolve("valid"), 45_000));

  expect(await runRequest([slowToken], Infinity)).toEqual({ state: "complete", timerCount: 0 });
});

test("accepts a slow token although the function rejects overlapping calls", async () => {
  const slowToken = new Promise<string>((resolve) => setTimeout(() => resolve("valid"), 45_000));
  const tokens = [slowToken, new Error("a sign-in is in progress")];

  expect(await runRequest(tokens, Infinity)).toEqual({ state: "complete", timerCount: 0 });
});

test("fails if the first call rejects", async () => {
  const tokens = [new Error("the user has signed out"), "valid"];

  expect(await runRequest(tokens, Infinity)).toEqual({ state: "failed", timerCount: 0 });
});
