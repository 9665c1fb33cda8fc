# One damaged replica page failed every read and save

Script: `sdk/damaged_page_blocks_all_saves`. Found by a model's testing of the sdk area.

## Symptom

With a pending transaction on a damaged page, reading the root and saving under another account gave
`STORE_FAILED`.

## Cause

Building the view replays the outbox, and one failed read aborted it.

## Fix

`LocalView` rolls back and omits the one effect that needs an unreadable node. The transaction is
uploaded whole, and the next sync replaces the replica.

## Cost

Until that sync, the view lacks the omitted effect. Speed was not measured.

## Test

`DamagedStoreTest.savesWhilePendingWorkNeedsADamagedNode`.
