# A repeated revert was answered before all shards had its effects

- **Found by:** a model, testing the area of the core, with the script `revert_resend_precedes_apply`.
- **Symptom:** a second copy of the request reported `alreadyReverted`, and a sync after that lacked the revert.
- **Cause:** it read the verdict from the home shard, which stores it first.
- **Fix:** as [for a retry](repeated-retry-answers-before-apply.md), the request uploads the stored transaction again, and that reply waits for the participants.
- **Cost:** one more call for each commit that is already reverted.
- **Test:** `RevertScriptTest.repeatedRequestWaitsUntilTheParticipantsHaveAppliedTheRevert`.
