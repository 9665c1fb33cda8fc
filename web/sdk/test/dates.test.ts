import { create } from "@bufbuild/protobuf";
import { expect, test } from "vitest";
import { TimeCorrectionsSchema } from "../src/generated/nomadtree/v1/time_pb.js";
import { toDate, toTimestamp } from "../src/model/ids.js";

function toTimestampDifference(millis: number): bigint {
  return BigInt(millis) << 22n;
}

function createUncorrected(instant: string): bigint {
  return toTimestampDifference(Date.parse(instant) - Date.UTC(2025, 0, 1));
}

test("dates timestamps before, within and after a range that ran ahead", () => {
  const firstTimestamp = createUncorrected("2092-01-01T00:00:00Z");
  const unixMillis = BigInt(Date.parse("2027-01-08T12:00:00Z"));
  const corrections = create(TimeCorrectionsSchema, {
    corrections: [{ firstTimestamp, unixMillis, scaleShift: 5 }],
  });
  const timestamps = [
    createUncorrected("2027-01-07T08:00:00Z"),
    firstTimestamp - 1n,
    firstTimestamp + toTimestampDifference(1000),
  ];
  expect(timestamps.map((value) => toDate(toTimestamp(value), corrections).toISOString())).toEqual([
    "2027-01-07T08:00:00.000Z",
    "2027-01-08T12:00:00.000Z",
    "2027-01-08T12:00:32.000Z",
  ]);
});
