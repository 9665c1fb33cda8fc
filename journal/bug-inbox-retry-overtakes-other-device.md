# A person's retry adds to what another device had set later

Open. No fix has been coded.

- **Found by:** a second model's testing of [the fix for retries without a receipt](bug-inbox-retry-overtakes-follower.md), on real processes (`scenarios.py ts matrix-acked-foreign`).
- **Symptom:** an order adds 1 and commits. Another device then sets the field to 100. After a restore the order waits, and the `set` is resent.
  A retry in the inbox or with a redirect gives 101, without a conflict. So does the automatic retry of SDK 0.2.0. That of a current SDK gives 100.
- **Cause:** these retries present no receipt, so they are no resends. The rule for followers covers only work of the order's own store.
- **Options:** the inbox could first try an unchanged retry with the receipt, but that is bound to the author, and covers no redirect.
  Or `QueueOrder` could compare the stored receipt of the first attempt with those of the field's versions. That is a new rule which discards writes, and there was no time to test it.
- **Test:** `RestoreFollowerTest.inboxRetryHasNoEffectOnWhatAnotherDeviceHadSetLater` is expected to fail.
