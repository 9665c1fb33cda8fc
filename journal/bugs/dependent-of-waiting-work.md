# Work that was built on a waiting order was never retried

Found by a model's load test of a restore, with 5 `HISTORY_PRUNED` verdicts. A model's reading gave this cause, and a script reproduced the verdict.

**How it showed.** An order was saved during the first download after a restore, and amended after it. The order waited for its account,
and then committed. The amendment stayed in the inbox as `HISTORY_PRUNED`.

**Cause.** The amendment has the new epoch, so its view did not count as lost. It inherits the effective base 0, and the search
for its cause needs pruned history. Only the error `BASE_LOST` made such work eligible for automatic retries.

**Fix.** Work that depends on a waiting predecessor, or that is `HISTORY_PRUNED` behind one, gets a receipt too. So does each further attempt
that presents one.

**Cost.** None known.

**Test.** `PendingWorkScriptTest.amendmentOfAWaitingOrderCommitsAlthoughOlderHistoryIsPruned`, which fails without the fix.
