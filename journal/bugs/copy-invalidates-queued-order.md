# A copy of a store invalidated the original's order

Script: `stores/copy_invalidates_queued_order`. Found by a model's testing of the stores area.

## Symptom

An order for a reassigned account was `NOT_AUTHORIZED` after a copy of its store had synced twice.

## Cause

Both stores share one pin, and the copy advanced it past the order's base.

## Fix

A signed cursor that names recorded grants lowers the pin to its watermark. Replaced grants stay until the horizon passes them, up to 16 sets.
This gives a subject nothing new: one that keeps an old cursor could have kept a second store with its own pin. A retired pin has no grants for a cursor
to name. Once the horizon has passed the base, the verdict is `HISTORY_PRUNED`: the server cannot know of an original that does not sync.

## Cost

Device records can be larger. It was not measured.

## Test

`CloneGrantScriptTest.commitsOrderForReassignedAccountAfterCloneAdvancedThePin`.
