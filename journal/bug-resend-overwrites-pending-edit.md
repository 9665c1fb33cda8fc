# A resend overwrote a pending edit that had seen it

Found by a model's testing of the restore fixes, with real processes.

## How it showed

After a backup, two devices set a flag to true and back to false. A third saw both, and set it to true while offline.
After a restore the third returned first. All three committed, the inbox was empty, and the flag was false.

## Cause

Pending work has no receipt, so it is unrelated to the resends that its view had shown. The second resend finds the value
that it had observed, and overwrites it.

## Fix

The versions of work with a lost base store that base. A resent `set` or `repoint` at or below it fails if it would change
the value. The value stays right, but that resend needs a person. Moves and renames have no such check.

Counting the pending write as possibly later would send acknowledged orders to the inbox whenever both set a field to the
same value. Counting it as later needs no person, but lets an unsigned base supersede another's resend.

## Test

`RestoreScriptTest.resendDoesNotOverwriteAPendingEditThatHadSeenIt`

## Open

The same history with moves or renames still loses the pending one in the simulation; no fix has been tried. Three tests in
`RestoreGapScriptTest` are expected to fail: for the move, for the rename, and for the resend that needs a person.

A model's second reading found that a pending `set` is still lost if it commits as an automatic retry, and showed that on real processes in 3 of 3 runs.
`Resend.findOriginalCommit` takes the lost base from the committing attempt, and a retry has a new base. The checker's `hasSuccessor` has the same gap.
`resendDoesNotOverwriteTheRetryOfAPendingEditThatHadSeenIt` is expected to fail.
