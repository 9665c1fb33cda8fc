# A retry without a receipt was applied on top of its device's later edit

**Found by** a third model's testing of [the fix for waiting dependents](dependent-retry-overtaken.md), on real processes (`scenarios.py ts chained-set-inbox`).

**How it showed.** After a restore, a waiting order adds 1, and its device's later order sets 100. A person's retry in the inbox gave 101, without a
conflict. So did the automatic retry of SDK 0.2.0, and a redirected retry on the device. An unchanged retry by a current SDK gave 100.

**Cause.** `QueueOrder` recognized waiting work only by its pending base or its receipt. These three retries present neither.

**Fix.** After a restore, it also asks the stored first attempt. The inbox's retry has the device's home key but not its chain, so it loads the later work's own chain to see
whether that is a follower. Later work that had downloaded the lost commit is a follower too, which covers the inbox's retry of acknowledged work.
A changed retry can write other facts than the view showed, so the waiting attempt must have named the fact. Another store cannot read that chain, so its retry fails with `BASE_LOST`.

**Rejected without code.** Having the inbox present the receipt, as `retry-base-lost` does. Any later edit would then fail the retry, and nobody could commit the whole order of a lost device.
For the same reason, the inbox still commits an `add` behind a follower's `max`.

**Cost.** After a restore, a retry reads its first attempt. If that has waited or is older than the restore, the retry reads the versions of what it writes.
Behind a follower's `max`, an `add` in a changed retry or by SDK 0.2.0 now waits for the inbox too. Speed was not measured.

**Tests.** `RestoreFollowerTest.inboxRetryHasNoEffectOnWhatAFollowerHasSet` and `FollowerScriptTest`, which sends the requests without receipts, as SDK 0.2.0 does. Six cases failed without the fix.

**A second model's testing** ran 32 combinations of pending or acknowledged work, later `set` and retry on real processes, and 16 with the TypeScript SDK of 0.2.0. An addition that the `set` had not seen was kept, as was that of an ordinary refusal.
It found [a dropped redirected addition](follower-drops-redirected-addition.md), and the old symptom [behind another device's `set`](inbox-retry-overtakes-other-device.md).

## Open: acknowledged work of SDK 0.2.0

That SDK does not say that a resent order had committed. These two histories give the restored cluster the same transactions, with the same bases, epochs and counts of pending predecessors:

| The order | The view of the later `set` | Right value |
|---|---|---|
| Commits, and is downloaded before the restore | Has the addition | 100 |
| Is saved during that download, and fails in an upload after the restore, with no download | Lacks the addition | 101 |

So no rule on those transactions is right for both, and one that gives 100 drops an addition that nobody has overwritten.
`FollowerScriptTest.acknowledgedOrderOfAnEarlierSdkHasNoEffectOnWhatItsDeviceHasSetLater` is expected to fail.
