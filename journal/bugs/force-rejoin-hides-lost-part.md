# A commit that a forced rejoin had partly lost still showed as committed

Found by a model's testing of the recovery fixes.

## How it showed

After `force-rejoin`, about 6% of the orders of one run were applied on some shards only. Their verdicts said
`committed`, and the inbox did not have them.

## Cause

The [recovery](force-rejoin-applies-twice.md) compared the other shards' effects with the overridden shard's
verdicts, but not their verdicts with its effects.

## Fix

A commit now stores the partitions that it changed. Before it begins the epoch, the overridden shard lists the recent
commits of every home, and reports those of which its change log has no record. The home replaces their verdicts.

| What is lost | New verdict |
|---|---|
| All effects | `BASE_LOST`, which the device retries by itself |
| Some effects, or those of a retry | `PARTLY_LOST`, in the inbox with the operations |

## What remains

Unless its resend [completes it](force-rejoin-leaves-half-an-order.md), a `PARTLY_LOST` transaction stays applied in part until a person enters the rest. These options were weighed, and not built:

| Option | Why not |
|---|---|
| Undo the surviving effects | Later commits on sound shards have read them, and would have to be undone too |
| Store each commit's effects on all of its shards | It doubles the writes, and the effects can rest on commits that only the lost shard had |

No design makes every such transaction atomic while the other shards lose nothing. Take three acknowledged JSON transactions, which no
device holds. A creates an account, wholly on the lost shard. B inserts an order below it, and debits the stock on a sound shard. C,
wholly on the sound shard, expects that stock. B cannot be completed, whatever is stored of it, because its parent is lost: two executions in which A gives the
account different positions leave the same bytes. Undoing B falsifies the guard of C, so the sound shard would lose C.

Commits from before the upgrade to 0.3.0 have no list of partitions, and are not checked.

## Cost

Eight bytes for each changed partition in each stored commit. After an override, listings of verdicts look up each
later commit once more. Speed was not measured.

## Test

`ForcedRejoinScriptTest.reportsTheCommitsOfASurvivingHomeThatHaveLostAPart`, `reportsARetryThatHasLostAPart` and
`retriesACommitOfASurvivingHomeThatHasLostAllEffects`.
