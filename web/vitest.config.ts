import { availableParallelism } from "node:os";
import { defineConfig } from "vitest/config";

export default defineConfig({
  resolve: { tsconfigPaths: true },
  test: {
    globalSetup: "test-support/global-setup.ts",
    // These only end a test that hangs. CI shares two cores with the Maven build.
    testTimeout: 300_000,
    hookTimeout: 300_000,
    expect: { poll: { timeout: 120_000 } },
    maxWorkers: Math.max(2, Math.floor(availableParallelism() / 8)),
  },
});
