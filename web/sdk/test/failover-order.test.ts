import { expect, test } from "vitest";
import { computeStride } from "../src/sync/failover.js";

test.each([3, 9, 12, 24, 48])(
  "tries each of %i nodes, and never two of one zone in succession",
  (nodeCount) => {
    const stride = computeStride(nodeCount);
    const indexes = Array.from({ length: nodeCount }, (_, step) => (step * stride) % nodeCount);

    expect(new Set(indexes).size).toBe(nodeCount);
    for (const index of indexes) {
      const nextIndex = (index + stride) % nodeCount;
      expect(Math.floor((3 * nextIndex) / nodeCount)).not.toBe(Math.floor((3 * index) / nodeCount));
      expect(nextIndex % 3).not.toBe(index % 3);
    }
  },
);
