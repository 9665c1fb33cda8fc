# A forced rejoin reopened work whose retry had committed

`override_reopens_retried_work` and `rejoin_retry_applies_twice`. Found by a model's testing of the core and of the operator's tools.

**How it showed.** The refusal was in the inbox again, and the same retry debited the stock a second time.

**Cause.** Only the work's home stored its resolution. The surviving effects did not name it.

**Fix.** Each record of a commit carries the commit's first resolution, which for a retry is that of its first attempt. The recovery stores it again.
If the refusal is lost too, it stores a failed verdict without operations, so that no resend commits.

**What remains.** Of a transaction that resolves several others by hand, only the first stays resolved. A lost dismissal returns to the inbox.
`ForcedRejoinScriptTest.appliesNoWorkTwiceThatOneTransactionHadResolvedWithOtherWork` is expected to fail: a second repair of the second refusal
commits, and leaves a stock of 81 instead of 88. It passes if the transaction resolves only that refusal. A fix is possible, and was not attempted.
Each record would have to carry all resolutions, so a commit would grow with the product of its partitions and its resolutions.

**Cost.** One resolution in each record of a retry.

**Test.** The three cases of `ForcedRejoinScriptTest.keepsWorkResolvedIfItsRetryHasKeptEffects` failed before the fix.
