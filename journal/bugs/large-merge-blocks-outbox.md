# A merge that copies too much got no verdict

`office/large_merge_blocks_outbox`. Found by a model's testing of the office area.

## How it showed

A `mergeWithChildren` of 40 ensured children of 1 MB, and the order behind it, stayed pending.

## Cause

Only the facts of subtrees had a limit; see
[fact-reply-exceeds-message-limit.md](fact-reply-exceeds-message-limit.md).

## Fix

As there. The merge is `invalid`, because its copies exceed the 30 MiB of effects.

## Cost

Speed was not measured.

## Test

`LargeFactsTest.mergeThatCopiesTooMuchIsInvalidAndBlocksNoOrder`.
