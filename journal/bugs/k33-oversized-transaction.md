# A transaction above a proxy's limit blocked its device (K33)

Script: `known/k33_oversized_transaction`. Found by a model's testing of the known area.

## Symptom

Each sync failed with `LIMIT_EXCEEDED`. Later orders stayed pending, and no download arrived.

## Cause

One transaction cannot be divided, and its successors need its verdict.

## Fix

After a 413 for a single transaction above 16 KiB, both SDKs send a
[placeholder](k16-changed-byte.md) under its ID. The verdict is invalid with `LIMIT_EXCEEDED`. The
device keeps the whole transaction as a refusal, and can retry it in part, or after the limit is raised.

A transaction that needs longer than the sync's timeout, or more bytes than any connection carries, cannot
be told from a link that will improve. It now [goes in pieces](large-transaction-blocks-outbox.md).

## Cost

The office sees the entry without its operations, and cannot retry it.

## Test

`LinkFaultTest` and `link.test.ts`. Both had asserted that the transaction stays pending.
