# A forced rejoin from a log older than the history hid losses and repeated commits

Found by a model's reading of the [recovery](force-rejoin-hides-lost-part.md), and by a model's testing (`rejoin_after_pruning`, `override_misses_pruned_commits`).

**How it showed.** With the home on a sound shard, an order that had lost a part stayed `committed`. With the home on the overridden
shard, its resend debited the stock again.

**Cause.** The recovery finds losses in two places, and pruning removed both: a commit's list of partitions, and the partitions' records.

**Fix.** Pruning keeps the list. The records cannot be kept, so the shard stores the highest horizon that it meets above its own
complete history. `PrunedCommits` gives `PARTLY_LOST` to a resend that can have committed up to there, and to a retry of a refusal that old.
That verdict has no receipt: with one, the SDK retried it by itself, and the first version of the fix still debited twice.

A wrong guess: the first run ended in `HISTORY_PRUNED`, so the resend seemed safe. That depended on which shard had begun the last epoch.

**The feed.** A consumer has to reread from the survivor's last entry, which is pruned, so each got `HISTORY_PRUNED` and no further order. Those events are gone from
every disk. But a forced rejoin adds none below the horizon, so a consumer that had read past it misses nothing by continuing there. It now does, and is told
with `prunedThrough` which records no event will confirm. Any other still gets the error.

A named consumer also held the history only from its stored position, so pruning could pass the point of the rejoin before it returned. It now holds it from that point.

**Cost.** Eight bytes for each changed partition now stay with each verdict. After such an override, old work goes to the inbox even if nothing of it remains.

**Test.** Both cases of `PrunedRejoinScriptTest` failed before the fix. The rule for retries has no test.
The feed has `FeedAfterForceRejoinTest` and `retainsTheEventsThatAConsumerHasToReread`. They replace an expected failure that asked a shard for the pruned events themselves.

A second model's testing ran the feed on six processes (`feed_horizon`). A named consumer and a cursor past the horizon got `prunedThrough` and all 20 later orders.
An older cursor got `HISTORY_PRUNED`.
