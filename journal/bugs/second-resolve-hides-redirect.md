# A retry that also resolved other work credited the old account

- **Found by:** a third model's testing of [the fix for retries of SDK 0.1.0](old-sdk-retry-misses-redirect.md), on real processes (`scenarios.py ts2 legacy-resolve`).
- **Symptom:** an amendment put a raw `resolve` of newer failed work behind the retry's own. The refund of a redirected order then committed on the old account.
  With a `resolve` of older work, a retry that had seen the redirect was refused.
- **Cause:** since b6e7e645, `RedirectGuard` took the target of the last leading `resolve` for the first attempt.
- **Fix:** it takes the first target that is no retry itself. The checker had the same mistake.
- **Rejected without code:** preferring `first_attempt`. It names a retry if a current SDK or the inbox repeats a retry of SDK 0.1.0, and that SDK's own amendments lack it.
- **Elsewhere:** the feed's `firstAttempt` was that of the other work. It now ignores such an amendment (`TransactionFinderTest.onlyAReplayedResolveLeadsPastTheNamedFirstAttempt`, which failed before).
  The feed reads no other transaction. So for an amendment by SDK 0.1.0, or an earlier SDK's retry of an amended retry, it still names the last of the works that the commit resolves.
- **Cost:** `TransactionFact` has one more field.
- **Tests:** `RedirectScriptTest.retryThatAlsoResolvesNewerWorkIsRefused`, `retryOfWorkThatHasSeenTheRedirectCanAlsoResolveOlderWork` and
  `ForgedLegacyRetryTest.reportsCommitOfARetryThatAlsoResolvesNewerWork`. All five cases failed without the fix.
- **A second model's testing** reran the script with the TypeScript SDKs of all three releases. No refund reached the old account.
  It reproduced both remaining cases of `firstAttempt`. The key then differs between two attempts, so a consumer that stored a lost commit would store its retry too.
- **Fix of the repeated retry:** the replay had marked the amendment's `resolve` as replayed, like that of an earlier attempt. Both SDKs and the inbox now leave it unmarked.
  Tests: `InboxRetryTest.feedReportsFirstAttemptOfARepeatedRetryThatAlsoResolvesOtherWork`, which was expected to fail, and `retry.test.ts`.
  A second model's testing reran the script with the TypeScript SDK. `firstAttempt` was also right after a third retry, on the device and in the inbox, and after the device's resend.

## Open: earlier SDKs

SDK 0.1.0 has neither `first_attempt` nor `is_replayed`. Its second retry begins with `resolve A, resolve B` and has the first attempt B. Its amended first retry begins alike, and has A.
So no function of the commit alone is right for both. A fix must read whether A is a retry, possibly on another shard, and store the result with the verdict. That was not coded.
`InboxRetryTest.feedReportsFirstAttemptOfAnAmendedRetryOfAnEarlierSdk` is expected to fail.
