/**
 * Fails each request of a browser's store in turn, once, as a missing file, a read error and an exceeded
 * quota do. Afterwards every saved order and attachment must reach the server.
 */
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, inject, test } from "vitest";
import { launchChromium, openPageWithModule } from "../../test-support/chromium.js";
import type * as browserFaults from "./browser-faults.js";
import { PHASES } from "./sweep-workload.js";

declare const faults: typeof browserFaults;

const ERROR_NAMES = ["NotReadableError", "UnknownError", "QuotaExceededError"];

test.concurrent.for(
  PHASES.flatMap((phase) => ERROR_NAMES.map((errorName) => ({ phase, errorName }))),
)(
  "loses nothing if a request of one $phase fails with $errorName",
  { timeout: 900_000 },
  async ({ phase, errorName }, { onTestFinished }) => {
    const profile = await mkdtemp(join(tmpdir(), "browser-sweep-"));
    onTestFinished(() => rm(profile, { recursive: true, maxRetries: 5 }));
    const context = await launchChromium(profile);
    onTestFinished(() => context.close());
    const module = new URL("browser-faults.ts", import.meta.url);
    const page = await openPageWithModule(context, inject("cluster").urls[0], module, "faults");

    const result = await page.evaluate((values) => faults.sweepBrowser(...values), [
      phase,
      errorName,
    ] as const);

    expect(result.failures).toEqual([]);
    expect(result.callCount).toBeGreaterThan(0);
  },
);
