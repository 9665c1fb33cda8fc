# A device kept commits that a forced rejoin had lost

`known/force_rejoin_stale_replica`. Found by a model's testing of the known area.

## How it showed

After three complete syncs, a device showed a price and a product that the cluster did not have.

## Cause

No epoch began, so its cursor stayed valid. By reading, the same held for feed cursors, for the nodes' caches
of history, and for the batch numbers of live updates.

## Fix

The shard [begins an epoch](force-rejoin-applies-twice.md). Each response of a shard carries the count of
epochs, so a node clears its caches before it uses one of a new epoch. A feed request fails if the epoch
changes while it runs.

## Cost

As in that fix.

## Test

`ForcedRejoinScriptTest.removesLostCommitsFromReplicasUntilTheirAuthorResendsThem` and
`tellsARunningNodeOfTheNewEpoch`.
