# An automatic retry overwrote the user's later edit

Found by [a model's testing of the restore fixes](bug-pending-work-before-seen-resends.md).

**How it showed.** After a restore, an order waited for its account, and set a field from 10 to 7. The view showed 7 while the order was queued, and the user set
it back to 10. That edit committed. The order's automatic retry then found the 10 that it had observed, and wrote 7.

**Cause.** An edit commits if the fact equals its new value or is unchanged. Both assume that a failed predecessor stays failed.

**Fix.** An edit that does not find its observed value depends on a waiting predecessor that was to write the fact. Both are retried automatically, and their observed values
order them. Work with a lost view always behaved so. The rule also covers moves, renames, and a `set` behind a waiting `add`.

**Not built.** Leaving the retry's write without effect needs the store's chain, which `retry-base-lost` does not have.

**Open.** The waiting work may never commit, and must not take a day of orders with it. So a transaction with an `insert` waits only if the fact already has its new value.
If it writes a third value, it commits, and a further edit back to the first value lets the retry pass, as equality does after any writer.

**Cost.** Such an edit needs a person if the waiting work is dismissed.

**Test.** `SuccessorScriptTest`, of which five tests failed without this fix. `orderThatSetsAnotherValueDoesNotWait` holds the exception.
