/** What an upload says about work that a restore can have affected, as the Java SDK's `Claims`. */
import { clone, create } from "@bufbuild/protobuf";
import { ClaimSchema, type Claim } from "../generated/nomadtree/v1/transaction_pb.js";
import { isWaiting } from "../model/transaction.js";
import { isDecided, type DecidedEntry, type OutboxEntry } from "../store/outbox-entry.js";

const MAX_REDIRECT_COUNT = 256;

/** Returns the claim of `entry` in an upload to `serverEpoch`, or undefined if it has none. */
export function findClaim(entry: OutboxEntry, serverEpoch: number): Claim | undefined {
  if (!isDecided(entry)) {
    return entry.epoch === 0 || entry.epoch === serverEpoch ? undefined : create(ClaimSchema);
  }
  const claim = clone(
    ClaimSchema,
    convertReceipt(entry) ?? entry.verdictMessage.claim ?? create(ClaimSchema),
  );
  const { timestamp, fallbackIndexes, redirects, stamp } = entry.verdictMessage;
  const origin = stamp?.origin ?? 0n;
  // The clocks of a restored cluster can be behind the lost commits. The claim must then precede
  // whatever has followed the work in any epoch, and the origin follow whatever has preceded it.
  if (claim.timestamp !== 0n) {
    claim.timestamp = timestamp < claim.timestamp ? timestamp : claim.timestamp;
  } else if (entry.verdict.status === "committed") {
    claim.timestamp = timestamp;
    claim.fallbackIndexes = fallbackIndexes;
    claim.redirects = redirects.slice(0, MAX_REDIRECT_COUNT);
  } else if (origin > timestamp) {
    claim.timestamp = timestamp;
  } else {
    return isWaiting(entry.verdict) ? claim : undefined;
  }
  claim.origin = origin > claim.timestamp ? origin : 0n;
  return claim;
}

/** Returns the first commit in the receipt of a verdict from a release before 0.4.0. */
function convertReceipt({ transaction, verdict, verdictMessage }: DecidedEntry): Claim | undefined {
  const { receipt } = verdictMessage;
  // The indexes of a receipt do not count the resolve that begins a retry.
  const offset = transaction.firstAttempt ? 1 : 0;
  return (
    receipt &&
    create(ClaimSchema, {
      timestamp: receipt.timestamp,
      fallbackIndexes:
        verdict.status === "committed"
          ? verdictMessage.fallbackIndexes
          : receipt.fallbackIndexes.map((index) => index + offset),
    })
  );
}
