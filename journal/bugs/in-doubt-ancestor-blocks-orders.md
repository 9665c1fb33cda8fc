# A commit in doubt near the root stopped the orders below it

Found by a model's testing of the fixes in k8-stale-ancestor-bypasses-seal.md and recorded-grants-misses-commit.md, which caused it.

## Symptom

The office's home shard died during a rename in a territory's partition. Orders in the territory's accounts, which have their own partitions,
then got `UNAVAILABLE`, also without rules. An `add` on the root in doubt delayed each upload by 3 s. A dead root shard stalled all uploads for 2.5 s.
Release 0.2.0 had none of these delays.

## Cause

Rules and the label of recorded grants lock an ancestor's whole partition. The read that confirms a top-level node waits for every writer of the root's partition.

## Fix

After a lock in doubt, the upload is attempted again as if that shard were down: rules lock the ancestor's edge under its parent, and otherwise the commit
is labelled. A move, rename or ending of the ancestor itself needs that edge, so rules still wait for it. The root's shard gets 50 ms, and then the
node's own shard is asked.

## Cost

While an exclusive lock on an ancestor's partition is over 1 s old, `transactions find --recorded-grants` can list commits that the token allowed.

## Test

`DeadShardScriptTest.commitsBelowAncestorWhosePartitionHasACommitInDoubt` and `waitsUnderRulesWhileThePositionOfAnAncestorIsInDoubt`.
