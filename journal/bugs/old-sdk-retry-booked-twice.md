# A consumer booked an old SDK's retry as another order

`tools/old_sdk_retry_booked_twice`, found by a model's testing of the tools area.

## How it showed

After a restore, a device with SDK 0.1.0 retried its order. The event had another `firstAttempt` than the commit that the restore had lost.

## Cause

Retries of 0.1.0 have no `first_attempt`, so the event showed the retry's own ID.

## Fix

An event takes it from the last of the leading `resolve` operations. A history reads the stored transaction for the same, and pruning keeps the result as `oldest_attempt`.

Writing it to `TransactionLocation` was rejected: uploads read that field too, and the retries that earlier servers have stored would lack it.
For a retry that an earlier release has already pruned, the resolutions under its home key give the first attempt.
That scan does not find the work of another store, whose resolution can be on any shard. Its retry still shows its own ID. No release prunes a failed retry.

## Cost

A history reads the chunk of each transaction on its page, unless that is a retry of a current SDK. `StoredTransaction` has one more field. A page with pruned transactions reads the resolutions of their stores. Speed was not measured.

## Test

`InboxRetryTest.feedReportsFirstAttemptOfARetryThatOnlyResolvesIt`, `historyReportsFirstAttemptOfARetryThatOnlyResolvesIt`, and `TransactionFinderTest`, whose case of another store is expected to fail.

A second model's testing retried an order with the TypeScript SDKs 0.1.0 and 0.2.0 on real processes. Both histories had the first attempt.

`TransactionFinderTest.retryThatAnEarlierReleaseHasPrunedKeepsItsFirstAttempt` is expected to fail.

A second model's testing let real servers of 0.1.0 and 0.2.0 prune the work of Java SDK 0.1.0, and upgraded them. A first and a second retry had their first attempt only with the scan of resolutions.
A failed retry, a dismissal and a plain commit were right with and without it.
