# A follower superseded an addition that it had never seen

- **Found by:** a second model's testing of [the fix for retries without a receipt](inbox-retry-overtakes-follower.md), which caused it, on real processes (`scenarios.py ts twice`).
- **Symptom:** after a restore, a waiting order adds 1 to `acme` and 2 to `bolt`, and its device's later work sets `bolt` to 100. A person redirects `acme` to `bolt`.
  The retry committed and left 100 instead of 101, also if it skipped the addition of 2.
- **Cause:** `Chain.wasWaitingInView` asked whether any operation of the waiting attempt had named the fact, not whether this one had.
- **Fix:** no follower decides a fact to which the retry redirects an operation of the waiting attempt. The contract and the checker changed with it.
- **Cost:** a write that has a follower scans the retry's redirects. SDK 0.2.0 records no redirects, so the fix does not cover its own redirected retries.
- **Test:** `FollowerScriptTest.followerDoesNotSupersedeAnAdditionThatIsRedirectedToASkippedOne`, which failed without the fix.
- **A third model's testing** ran ten kinds of redirect on real processes, in the inbox and on a device. The case with the skip now gives 101. The fix causes one wrong result:
  a retry that skips the redirected addition gives 102 instead of 100. With the TypeScript SDK 0.2.0, the redirected addition is still dropped.

## Open: the retry keeps both additions

Both are now applied, which gives 103. A retry does not record which operation each of its own replays, and amendments shift the indexes.
`FollowerScriptTest.followerSupersedesOnlyTheAdditionThatWasNotRedirected` is expected to fail.
So are three variants with a skipped or an equal addition.

- **Failed attempt:** `QueueOrder` matched operations by index if all were replayed and their count was unchanged. But a failed retry that skips one operation and appends another
  shifts the indexes of the next retry. In a scripted simulation, that dropped the redirected addition, and gave 100 instead of 101. It was reverted.
- **No rule of the server fixes every case.** If both deltas are equal, skipping either addition gives the same retry. The right value is 100 for one and 101 for the other.
- **Second attempt:** [matching by delta](follower-drops-amended-addition.md).
