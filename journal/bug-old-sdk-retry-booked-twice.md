# A consumer booked an old SDK's retry as another order

`tools/old_sdk_retry_booked_twice`, found by a model's testing of the tools area.

## How it showed

After a restore, a device with SDK 0.1.0 retried its order. The event had another `firstAttempt` than the commit that the restore had lost.

## Cause

Retries of 0.1.0 have no `first_attempt`, so the event showed the retry's own ID.

## Fix

An event takes it from the last of the leading `resolve` operations. A history, and a listing of a pruned commit, still show the retry's own ID.

## Cost

None known; speed was not measured.

## Test

`InboxRetryTest.feedReportsFirstAttemptOfARetryThatOnlyResolvesIt`.

`historyReportsFirstAttemptOfARetryThatOnlyResolvesIt` is expected to fail. The listing of a pruned commit has no test.
A history reads `TransactionLocation.first_attempt`, which uploads also read, so it was not changed without a review.
