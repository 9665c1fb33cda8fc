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

That rule alone would have needed no protocol change, but two devices with one base would not see each other's pins. New SDKs record the displayed timestamp.

## Second fix

A 0.2.0 `expect` or delete still missed a renewal that pins at or below its base. The history now decides that: the field must be unchanged or
changed back, and the last own write of it must not have failed. The validation model has no pinned references, so the rule was tried in the
deterministic simulation, on a client that was changed to record no timestamps. In conflict seeds 4000001 to 4002000, runs that discarded an unseen
pin fell from 48 to 3, and those 3 had a retry or a lost view.

Those runs showed two more faults. A delete that passed by its 0.2.0 hash got no hash in its receipt, so its resend failed if the pin was above the backup.
And for a lost base, the checker left out the timestamps up to that base, and the server only those up to the backup. The contract now has the server's rule,
because the other can miss a renewal that was made after the restore.

## What remains

A replayed operation has no such history: a retry has a new base, and can come from another store. Its preview runs on a replica, which has no
history at all. So it still misses that renewal, although the first attempt is now refused in its name. Requiring consent for each such replay would be safe.
It was rejected, because it keeps dependents out of their retry (`retryIncludesTheDependentDeleteOfAnEarlierSdk`), and sends work to the inbox after a restore.

## Cost

`Reference.is_observed` is new in the protocol. Two devices that pin one field at different bases now conflict.
An `expect` of a pinned reference that the device does not carry now also fails if another chain has changed that field since the base.
Speed was not measured.

## Test

`PinnedReferenceScriptTest`, `HistoryAndDiffTest.pinningTheSameTargetAgainIsAChange`, and for both SDKs
`conformance/conflicts.json` and `hashes.json`.
`retryOfTheDeleteOfAnEarlierSdkListsARenewalThatPinsNoLaterThanTheBase` is expected to fail.

A second model's testing ran an `expect` and a delete of a real device of 0.2.0 in five cases each. Only another device's renewal refused them, and a restore kept the result.
