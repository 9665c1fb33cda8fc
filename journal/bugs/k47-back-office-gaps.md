# Three gaps in back-office replies

`known/k47_back_office_gaps` (K47), found by reading.

## How it showed

A failed retry from a store on another shard showed no resolution. A resend of `/v1/transact` had empty `nodes` after pruning. Feed paths were null below 256 levels.

## Cause

A shard looked for the resolution only in its own store. Pruning removed the operations from which the IDs derive. The bound on a path counted levels.

## Fix

`RetryResolutions` asks the first attempt's shard. Pruning keeps the created IDs of a transaction of `/v1/transact`. The bound is now 65,536 characters,
which 256 levels could already have. A longer path was still null, which in a `move` also means "outside the subtree". Without a bound, the event of one deep chain would take
quadratic space. So an event now has 16 million characters of longer paths in full, and further ones relative to the parent's ID.

What an earlier release had pruned still had empty `nodes`. An ID needs the placement key of the parent that the request's path selected at its base, and both
that snapshot and the operations are gone. `PrunedCreations` now derives a candidate from the node that has or last had the path, and accepts it if its header names
this operation as its creator. That misses an unnamed node with a random placement key, one whose parent's path another node has taken, and an `ensure` of an existing node
below a path. No index leads from a transaction to its nodes, and the last case wrote nothing. Those labels are null, and no longer missing.

## Cost

22 bytes for each node that `/v1/transact` creates, for ever, and one call for each such retry in a listing. Speed was not measured.

## Test

`InboxRetryTest.showsResolutionOnFailedRetriesOfStoresOnOtherShards`, `PrunedResendTest`,
`ChangeFeedTest.reportsThePathOfAnOperationAtAnyDepth` and `ReleasedFormatsTest.resendReturnsTheNodesOfATransactionThatTheSecondReleaseHasPruned`.
`resendReturnsAPrunedUnnamedNodeWithSpreadPlacement` is expected to fail, for the null label.

A second model's testing resent a request with four labels that a cluster of 0.2.0 had pruned. Three had their IDs, and that of an unnamed `spread` node was null.

## In 0.4.0

The null label is impossible to fill: two requests that differ only in a random placement key, or in which node a path selected, leave the same pruned record. The reply lists it in `unknownLabels`.

Every `/v1/transact` also looked up the ID that releases before 0.1.0 derived without the secret, usually on another shard, and failed while that shard was down. Deleting the look-up would commit
a stored key twice. Those transactions cannot be migrated or even recognized, because their keys are not stored. But the releases that made them indexed the root's partition, so a root without an
index proves that none exists, and a marker keeps that proof. A cluster whose root partition had grown an index before the upgrade keeps the look-up.

A pruned retry of SDK 0.1.0 had no link to another store's work. Asking all shards at each read would scan all resolutions for any pruned commit, so each shard sends its resolutions once.
Until that pass has ended, a listing can still have the old answer.
