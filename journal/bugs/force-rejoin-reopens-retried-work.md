# A forced rejoin reopened work whose retry had committed

`override_reopens_retried_work` and `rejoin_retry_applies_twice`. Found by a model's testing of the core and of the operator's tools.

**How it showed.** The refusal was in the inbox again, and the same retry debited the stock a second time.

**Cause.** Only the work's home stored its resolution. The surviving effects did not name it.

**Fix.** Each record of a commit carries the commit's first resolution, which for a retry is that of its first attempt. The recovery stores it again.
If the refusal is lost too, it stores a failed verdict without operations, so that no resend commits.

That left a transaction that resolves several others by hand: only the first stayed resolved, so a second repair of the second refusal
committed, and left a stock of 81 instead of 88. Now, on each shard, the commit's first record that changes the tree carries all resolutions.
A shard keeps or loses its records of a commit together. Copying all resolutions into each record was rejected without a trial: a commit would
grow with the product of its partitions and its resolutions. Field 12 of `PartitionWrite` became repeated, which encodes one resolution as before.

The first record was the wrong choice, as a model's reading suspected and the simulator then showed. A shard split after such a commit, and its lower half lost
the split and the commit. The new shard had only the first resolution, and the stock was 81 again. The record with the highest key now carries them.

A second model's testing ran the trigger on real processes (`several_resolutions`): 8 commits resolved 40 failed transactions, and after the override
all 40 second repairs were refused. It then found that the highest key does not survive two splits (`resolutions_across_two_splits`). A shard split twice after
a commit with three resolutions, and only the middle shard kept the commit. Two second repairs committed, and left a stock of 95 instead of 97.
Any record can be the only survivor, so each then carried the first 16 resolutions, without redirects. Unbounded copies had
[exhausted the heap](redirected-retry-exhausts-heap.md). With 17 resolutions, the stock was 81 again.

Three corrections showed that a partition's record is the wrong location. Each shard whose tree the commit changes now stores all resolutions once,
under a key without a placement key (`CommitResolutions`), so both shards of a split keep them. The recovery looks them up from each surviving record.
A shard that has the copy but no effect of the commit therefore resolves nothing. `Pruner` deletes the copies below the horizon.

**What remains.** A lost dismissal returns to the inbox.

**Cost.** One key on each shard whose tree such a commit changes, in place of a copy in each record. The copies count towards the 47 MiB of the log entry.
The unreleased data format 5 gains the key prefix 37, and loses field 12 of `PartitionWrite`.

**Test.** The three cases of `ForcedRejoinScriptTest.keepsWorkResolvedIfItsRetryHasKeptEffects` failed before the first fix, and
`appliesNoWorkTwiceThatOneTransactionHadResolvedWithOtherWork` before the second. Its case with a split failed before the third, and that with two splits before the fourth.
`appliesNoWorkTwiceThatOneTransactionHadResolvedWithSixteenOthers` with two splits failed before the fifth, and so did
`keepsTheRedirectsOfARetryThatSurvivesOnlyOnTheMiddleShardOfTwoSplits`. `CommitResolutionsTest` covers the pruning.

A second model's testing ran the fifth fix on real processes. With 17 resolutions and two splits, all 17 second repairs were refused.
478 retries during two splits, pruning and a backup applied once, also when they were repeated after a restore.
