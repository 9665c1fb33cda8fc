# Two retries that miss the order of their device's work

Open. Found by a third model's testing of the fixes for [waiting dependents](bug-dependent-retry-overtaken.md) and
[retries of SDK 0.1.0](bug-old-sdk-retry-misses-redirect.md), on real processes. No fix has been tried.

**A retry in the inbox.** After a restore, a waiting order adds 1, and its device's later order sets 100. A person's unchanged retry gives 101, without a
conflict. A retry on the device and `retry-base-lost` end at 100. The likely cause is that the inbox presents no receipt, so `QueueOrder` is skipped.
`RestoreFollowerTest.inboxRetryDoesNotAddToWhatALaterOrderHasSet` is expected to fail.
