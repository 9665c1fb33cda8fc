# A resend overwrote a pending edit that had seen it

Found by a model's testing of the restore fixes, with real processes.

## How it showed

After a backup, two devices set a flag to true and back to false. A third saw both, and set it to true while offline.
After a restore the third returned first. All three committed, the inbox was empty, and the flag was false.

## Cause

Pending work has no receipt, so it is unrelated to the resends that its view had shown. The second resend finds the value
that it had observed, and overwrites it.

## Fix

The versions of work that was pending at a restore store its base. A resend at or below that base, or from the same store, fails if it
would change such a field, parent or name, or end such an ensured subtree. The value stays right, but that resend needs a person.

The first fix covered only a `set` that committed in its first attempt. A model's second reading showed on real processes that an automatic
retry was still overwritten, because a retry has a new base, and the simulation lost moves and renames. A failed attempt now gets a receipt with
`pending_base`, which its retries present. A packed writer with an original commit stores one more number.

Counting every write of the resend's own store failed 13 of 400 seeds of `RestoreScenario`: a write that the backup holds can have been pending at an earlier restore.

Counting the pending write as possibly later would send acknowledged orders to the inbox whenever both set a field to the
same value. Counting it as later needs no person, but lets an unsigned base supersede another's resend.

## Test

`RestoreScriptTest.resendDoesNotOverwriteAPendingEditThatHadSeenIt`, and the tests with pending work in `ResendOrderScriptTest`.

## Open

`RestoreGapScriptTest.resendCommitsBehindAPendingEditThatHadSeenIt` is expected to fail, because the resend needs a person.

A prototype let a successor's `set` supersede the resend. That case then ended with the right value and an empty inbox. It was not kept: the base is only the
device's claim, so any token that may write the field could make another's acknowledged edit vanish without a refusal. A proof needs a signed watermark
that both SDKs keep across the restore.
