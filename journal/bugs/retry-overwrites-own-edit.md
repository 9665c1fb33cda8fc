# An automatic retry overwrote the user's later edit

Found by [a model's testing of the restore fixes](pending-work-before-seen-resends.md).

**How it showed.** After a restore, an order waited for its account, and set a field from 10 to 7. The view showed 7 while the order was queued, and the user set
it back to 10. That edit committed. The order's automatic retry then found the 10 that it had observed, and wrote 7.

**Cause.** An edit commits if the fact equals its new value or is unchanged. Both assume that a failed predecessor stays failed.

**Fix.** An edit that does not find its observed value depends on a waiting predecessor that was to write the fact. Both are retried automatically, and their observed values
order them. Work with a lost view always behaved so. The rule also covers moves, renames, and a `set` behind a waiting `add`.

**Orders.** The waiting work may never commit, and must not take a day of orders with it. So a transaction with an `insert` waits only if the fact already has its new value.
If it writes a third value, it commits, and a further edit back to the first value let the retry pass. A waiting `add` was also applied to the order's value.
So the retry checks it too. `QueueOrder` finds the *followers* that have written the fact: later work of the store that had the waiting work in its view. Behind a follower's overwrite, the retry's write has no effect. The SDKs still send no retry whose `set` conflicts with their view, so that one waits for a person as before.
Its receipt lists that in the new `superseded_indexes`, or else a second restore would apply it. `retry-base-lost` has no chain that shows what later work had seen, so it leaves such work to the device.
A retry reads the versions of each fact that it overwrites, and those of a counter that has another kind of write since the restore. It omits the check if they exceed a commit's limits. Speed was not measured.

**Cost.** Such an edit needs a person if the waiting work is dismissed.

**Test.** `SuccessorScriptTest`, of which five tests failed without this fix. `orderThatSetsAnotherValueDoesNotWait` holds the exception.
`automaticRetryDoesNotOverwriteAValueThatWasChangedBackAfterAnOrder` failed without `QueueOrder`. `waitingOrderHasNoEffectOnWhatALaterOrderOverwroteAlsoAfterASecondRestore` covers the `add` and the receipt.

**A second model's testing** ran additions, moves and renames with both SDKs and `retry-base-lost` on real processes. It found that the rule [missed dependents](dependent-retry-overtaken.md),
and added `waitingMoveOrRenameHasNoEffectBehindAFollowerThatUndidIt` and `RestoreFollowerTest`. Behind a follower's `max`, `transactions retry` commits a waiting `add`, and an unchanged retry on the device does not.
Retries without a receipt were [corrected later](inbox-retry-overtakes-follower.md).
