import { expect, test } from "vitest";
import { drawPlacementKey, parseNodeId } from "../src/model/ids.js";

const PARENT = parseNodeId("1".repeat(40));

test.each([
  ["near", 8],
  ["regional", 4],
] as const)("%s placement keeps %i digits of the parent's key", (placement, digitCount) => {
  const keys = Array.from({ length: 20 }, () => drawPlacementKey(PARENT, placement) ?? "");

  expect(new Set(keys.map((key) => key.slice(0, digitCount)))).toEqual(
    new Set([PARENT.slice(0, digitCount)]),
  );
  expect(new Set(keys.map((key) => key.charAt(digitCount))).size).toBeGreaterThan(1);
});
