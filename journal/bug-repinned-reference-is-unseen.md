# Pinning the same target again counted as no change

`clients/repinned_reference_is_unseen`, found by a model's testing of the clients area.

## How it showed

The office renewed an account's terms by pinning the repriced list again. A rep's offline `expect` and `repoint` both
committed, and the agreed price went back from 20 to 10. The diff and the field's history omitted the renewal.

## Cause

Equality and hashes left out the pinned timestamp, in the contract too. So the checker agreed with the server.

## Fix

Guards, causes, consents, diffs and hashes compare the timestamp. `import --update` and the rules still compare
only the target, because an input row or a copy has no timestamp of its own.

| Work of 0.2.0 | How it is judged |
|---|---|
| `set`, `repoint` | Its observed value already had the timestamp |
| `expect` | It has the base in place of the displayed timestamp, and accepts any timestamp up to that base |
| A hash | It matches while no discarded reference is pinned above the base |

So a 0.2.0 `expect` or delete still misses a renewal that pins at or below its base. That rule alone would have needed no
protocol change, but two devices with one base would not see each other's pins. New SDKs record the displayed timestamp.

## Cost

`Reference.is_observed` is new in the protocol. Two devices that pin one field at different bases now conflict.
Speed was not measured.

## Test

`PinnedReferenceScriptTest`, `HistoryAndDiffTest.pinningTheSameTargetAgainIsAChange`, and for both SDKs
`conformance/conflicts.json` and `hashes.json`.
`renewalThatPinsNoLaterThanTheBaseRefusesTheExpectOfAnEarlierSdk` shows the renewal that 0.2.0 work misses, and is expected to fail.
