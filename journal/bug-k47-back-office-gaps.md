# Three gaps in back-office replies

`known/k47_back_office_gaps` (K47), found by reading.

## How it showed

A failed retry from a store on another shard showed no resolution. A resend of `/v1/transact` had empty `nodes` after pruning. Feed paths were null below 256 levels.

## Cause

A shard looked for the resolution only in its own store. Pruning removed the operations from which the IDs derive. The bound on a path counted levels.

## Fix

`RetryResolutions` asks the first attempt's shard. Pruning keeps the created IDs of a transaction of `/v1/transact`. The bound is now 65,536 characters,
which 256 levels could already have. A longer path is still null: without a bound, the event of one deep chain would take quadratic space.
What an earlier release has pruned stays without `nodes`. That is a known issue: an ID needs the placement key of the parent that the
request's path selected at its base, and both that snapshot and the operations are gone.
`ReleasedFormatsTest.resendReturnsTheNodesOfATransactionThatTheSecondReleaseHasPruned` shows it on a backup that 0.2.0 wrote.

## Cost

22 bytes for each node that `/v1/transact` creates, for ever, and one call for each such retry in a listing. Speed was not measured.

## Test

`InboxRetryTest.showsResolutionOnFailedRetriesOfStoresOnOtherShards`, `PrunedResendTest`, and `ChangeFeedTest.reportsAnOperationUnderPathThatIsTooDeepToShow`.
`ChangeFeedTest.reportsThePathOfAnOperationAtAnyDepth` is expected to fail, for the null path.
