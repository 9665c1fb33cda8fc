# A copied store invalidated an order that was saved during a sync

Found by a model's testing of the fix in copy-invalidates-queued-order.md.

## Symptom

A rep saved an order during a download. Its account was reassigned, and a copy of the store synced twice. The order got `NOT_AUTHORIZED`.

## Cause

The original's cursor took the pin back only to its watermark. The order's base was the watermark before.

## Fix

A cursor records the device's pin at its download, and restores that.

## Cost

A cursor has up to 9 more bytes. Older cursors stay valid.

## Test

`CloneGrantScriptTest.commitsOrderQueuedDuringSyncAfterCloneAdvancedThePin`.
