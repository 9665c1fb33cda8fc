import { availableParallelism } from "node:os";
import { configDefaults, defineConfig } from "vitest/config";

/** These need neither a cluster nor a browser. */
const UNIT_TEST_FILES = [
  "console/test/node-pages.test.ts",
  "sdk/test/conformance/hashes.test.ts",
  "sdk/test/{damaged-keys,dates,decimal,ended-requests,placement,probe,token-function}.test.ts",
];

export default defineConfig({
  resolve: { tsconfigPaths: true },
  test: {
    // These only end a test that hangs.
    testTimeout: 300_000,
    hookTimeout: 300_000,
    expect: { poll: { timeout: 120_000 } },
    maxWorkers: Math.max(2, Math.floor(availableParallelism() / 8)),
    projects: [
      { extends: true, test: { name: "unit", include: UNIT_TEST_FILES } },
      {
        extends: true,
        test: {
          name: "cluster",
          exclude: [...configDefaults.exclude, ...UNIT_TEST_FILES],
          globalSetup: "test-support/global-setup.ts",
        },
      },
    ],
  },
});
