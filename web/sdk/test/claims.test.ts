import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { expect, test } from "vitest";
import { ErrorCode } from "../src/generated/nomadtree/v1/error_pb.js";
import { VerdictSchema, VerdictStatus } from "../src/generated/nomadtree/v1/transaction_pb.js";
import { findClaim } from "../src/state/claims.js";
import { attachVerdict, type OutboxEntry } from "../src/store/outbox-entry.js";

const WAITING = { status: VerdictStatus.INVALID, error: { code: ErrorCode.BASE_LOST } };
const COMMITTED = { status: VerdictStatus.COMMITTED };

/** Returns the timestamp and the origin that a device claims for a lost verdict at timestamp 20. */
function claimVerdict(
  outcome: Pick<MessageInitShape<typeof VerdictSchema>, "status">,
  claimed: bigint,
  origin: bigint,
) {
  const verdict = create(VerdictSchema, {
    ...outcome,
    transaction: { homeKey: 1n, nonce: 1n },
    timestamp: 20n,
    claim: { timestamp: claimed },
    stamp: { origin },
  });
  const claim = findClaim(attachVerdict({ transaction: {} } as OutboxEntry, verdict), 3);
  return [claim?.timestamp, claim?.origin];
}

test("a claim keeps the first commit if later verdicts are above it", () => {
  expect(claimVerdict(COMMITTED, 10n, 10n)).toEqual([10n, 0n]);
  expect(claimVerdict(COMMITTED, 0n, 10n)).toEqual([20n, 0n]);
  expect(claimVerdict(WAITING, 0n, 10n)).toEqual([0n, 0n]);
});

test("a claim spans the verdicts of an epoch whose clocks were behind", () => {
  expect(claimVerdict(COMMITTED, 100n, 100n)).toEqual([20n, 100n]);
  expect(claimVerdict(COMMITTED, 0n, 100n)).toEqual([20n, 100n]);
  expect(claimVerdict(WAITING, 0n, 100n)).toEqual([20n, 100n]);
});

test("a claim has the first 256 redirects of the first commit", () => {
  const verdict = create(VerdictSchema, {
    ...COMMITTED,
    transaction: { homeKey: 1n, nonce: 1n },
    timestamp: 20n,
    redirects: Array.from({ length: 300 }, (_, operationIndex) => ({
      operationIndex,
      from: new Uint8Array(20).fill(1),
      to: new Uint8Array(20).fill(2),
    })),
  });
  const claim = findClaim(attachVerdict({ transaction: {} } as OutboxEntry, verdict), 3);
  expect(claim?.redirects).toEqual(verdict.redirects.slice(0, 256));
});
