# A person's retry adds to what another device had set later

Open. One coded fix dropped confirmed work, and was reverted.

- **Found by:** a second model's testing of [the fix for retries without a receipt](inbox-retry-overtakes-follower.md), on real processes (`scenarios.py ts matrix-acked-foreign`).
- **Symptom:** an order adds 1 and commits. Another device then sets the field to 100. After a restore the order waits, and the `set` is resent.
  A retry in the inbox or with a redirect gives 101, without a conflict. So does the automatic retry of SDK 0.2.0. That of a current SDK gives 100.
- **Cause:** these retries present no receipt, so they are no resends. The rule for followers covers only work of the order's own store.
- **Options:** the inbox could first try an unchanged retry with the receipt, but that is bound to the author, and covers no redirect.
- **Failed attempt:** `QueueOrder` read the signed receipt in the first attempt's verdict. A resent `set` with a later signed receipt of that epoch superseded a replayed write, except on the target of a redirect.
  In a scripted simulation, the redirected retry then gave 100. But if a person amends the retry to add 5 more, and that attempt fails and is retried, both additions are replayed.
  The rule dropped both, and gave 100 instead of 105. Without it the result is 106.
- **Not tried:** that rule, only for additions that equal one of the first attempt. It needs that attempt's operations, which only its home shard can read, and a change of the contract and the checker.
- **Test:** `RestoreFollowerTest.inboxRetryHasNoEffectOnWhatAnotherDeviceHadSetLater` is expected to fail.
