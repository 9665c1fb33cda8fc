import type { DeviceState } from "../generated/nomadtree/client/store_pb.js";
import type { SyncEnd } from "../generated/nomadtree/v1/api_pb.js";
import { NomadtreeError } from "../model/errors.js";
import { parseKey, toTimestamp } from "../model/ids.js";
import type { DecidedEntry, OutboxEntry } from "../store/outbox-entry.js";
import type { Outbox } from "./outbox.js";

/**
 * Returns the epoch of a sync request, and the timestamps that are valid in it. After a restore,
 * the replica, the verdicts and the pending transactions each move to the new epoch at their own
 * time, and a timestamp of another epoch means nothing to the server.
 */
export async function getRequestPosition(state: DeviceState, outbox: Outbox) {
  const epoch = state.serverEpoch || (outbox.uncovered.at(-1)?.verdictMessage.epoch ?? state.epoch);
  const keepIfValid = (timestamp: bigint, itsEpoch: number) =>
    itsEpoch === 0 || epoch === 0 || itsEpoch === epoch ? timestamp : 0n;
  const watermark = keepIfValid(state.watermark, state.epoch);
  const getBase = (entry: OutboxEntry) =>
    keepIfValid(parseKey(entry.transaction.base), entry.epoch);
  const getEffectiveBase = (entry: DecidedEntry) => {
    const { effectiveBase, epoch: verdictEpoch } = entry.verdictMessage;
    return effectiveBase === undefined ? getBase(entry) : keepIfValid(effectiveBase, verdictEpoch);
  };
  // The pin covers each effective base. That of a transaction saved during this request can be the
  // effective base of any one in the view, also of one in this request.
  const bases = [
    ...outbox.pending.map(getBase),
    ...(await outbox.readDecidedInViews()).map(getEffectiveBase),
  ];
  return {
    epoch,
    epochOrigins: state.epochOrigins,
    oldestBase: bases.reduce(
      (lowest, base) => (base < lowest ? base : lowest),
      state.resendSequence ? 0n : watermark,
    ),
    minimumWatermark: outbox.uncovered
      .map(({ verdictMessage }) => keepIfValid(verdictMessage.timestamp, verdictMessage.epoch))
      .reduce((highest, timestamp) => (timestamp > highest ? timestamp : highest), watermark),
  };
}

/** Returns how the state changes with the download that `end` completes. */
export function advanceState(
  state: DeviceState,
  outbox: Outbox,
  end: SyncEnd,
): Partial<DeviceState> {
  const { watermark, epoch, cursor, scope } = end;
  const isNewEpoch = state.watermark !== 0n && epoch !== state.epoch;
  if (!isNewEpoch && watermark < state.watermark) {
    throw new NomadtreeError(
      "INTERNAL",
      `download has watermark ${toTimestamp(watermark)}, below the replica's ${toTimestamp(state.watermark)}`,
    );
  }
  const knownEpochs = new Set(state.epochOrigins.map((origin) => origin.epoch));
  const newOrigins = end.epochOrigins.filter((origin) => !knownEpochs.has(origin.epoch));
  const needsResend = isNewEpoch && epoch !== state.serverEpoch;
  return {
    watermark,
    epoch,
    cursor,
    pinProof: end.pinProof,
    scope,
    timeCorrections: end.timeCorrections,
    homeAddress: end.homeAddress,
    resumeToken: new Uint8Array(),
    coveredSequence: outbox.getCoveredSequence(watermark),
    epochOrigins: [...state.epochOrigins, ...newOrigins],
    ...(needsResend && { serverEpoch: epoch, resendSequence: outbox.fullResendSequence }),
  };
}
