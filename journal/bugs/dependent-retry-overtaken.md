# The retry of a waiting dependent was applied on top of its device's later edit

- **Found by:** a second model's testing of [the rule for followers](retry-overwrites-own-edit.md), on real processes.
- **Symptom:** an order was saved during the first download after a restore, and waited for its account. A line of that order added 1 to a field, and a later order set the field to 100.
  After the retries of the SDK, or of `retry-base-lost`, it had 101. It had 100 if the account returned first.
- **Cause:** the rule applied only to work with a pending base. The line was made in the new epoch, so it waited without one.
- **Fix:** the rule also applies to a retry that presents the receipt of a waiting attempt.
- **Cost:** such a retry reads the same versions as that of other waiting work. Speed was not measured.
- **Test:** `SuccessorScriptTest.dependentOfAWaitingOrderHasNoEffectOnWhatALaterOrderOverwrote`, which failed without the fix.

In a second model's testing on real processes, the fix held for devices and `retry-base-lost`, but [not for a retry in the inbox](inbox-retry-overtakes-follower.md).
