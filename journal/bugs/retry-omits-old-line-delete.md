# A retry booked a line that SDK 0.2.0 had deleted

`validation/retry_omits_old_line_delete`, found by a model's testing of the
[fix for renewed pins](repinned-reference-is-unseen.md), which caused it.

## How it showed

SDK 0.2.0 saved an order with pinned products, and then deleted one line. The order was refused for its stock. After the
upgrade, the inbox's and the device's retry each booked both lines, and left out the delete although nothing had changed.
Release 0.2.0 books one line, and so did the new code with live references.

## Cause

The commit accepted the hash without pinned timestamps, but the trial of a retry compared only the new hash.

## Fix

The trial also accepts the hash without the timestamps up to the original's base. A reference that is pinned above that base
still needs consent.

## Cost

A trial hashes twice if the first hash differs. Like the commit, it misses a renewal that pins at or below the base of
0.2.0 work. Speed was not measured.

## Test

`PinnedReferenceScriptTest.retryIncludesTheDependentDeleteOfAnEarlierSdk`, and `web/sdk/test/retry.test.ts`.
