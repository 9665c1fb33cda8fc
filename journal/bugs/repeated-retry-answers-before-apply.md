# A repeated inbox retry was answered before all shards had its effects

- **Found by:** a model's reading of [the same fault in `/v1/transact`](resend-acknowledged-before-apply.md), reproduced by the test below.
- **Symptom:** while the decision had reached no participant, a second copy of `/v1/inbox/retry` reported the resolution.
- **Cause:** it read the resolution from the home shard, which stores it first.
- **Fix:** if the caller's own transaction is the resolution, the request uploads it again, and that reply waits for the participants.
- **Cost:** two more calls for such a request, which waits while a participant that has not applied it is down.
- **Test:** `CommitCrashTest.answersNoRepeatedInboxRetryBeforeTheParticipantsHaveApplied`.
