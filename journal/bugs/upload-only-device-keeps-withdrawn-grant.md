# A device that never downloads keeps a withdrawn grant (K29)

Found by a model's reading.

## Symptom

A device that only uploads still adds data under a withdrawn grant, and through a merge into another territory, until its pin ends.

## Cause

Its new work has the old base, for which the pin has recorded the grant.

## Proof that no fix exists

An order that was saved under a grant must commit while its pin lasts, also if the outbox is uploaded in parts and every download fails.

1. In run A, a device saves orders 1 and 2, and loses the grant. It uploads order 1, and the link fails before the download ends. Later it uploads order 2.
2. In run B, a device that ignores downloads saves order 2 only after that first upload, with the base, nonce and device time of A. It chooses all three, and the server signs nothing at a save.
3. The server gets the same bytes at the same times in both runs, so order 2 gets the same verdict.
4. In A it must commit. So it commits in B. The same holds for any number of orders, and any delay within the pin's lifetime.

A count of the pending work, or a mark on the last request, is the
device's own claim: a dishonest one overstates it, and an honest one that has not downloaded still sells to an account that it is shown.

A hash of the whole outbox in the first request would bind a device from then on. But SDK 0.2.0 sends none and its orders must commit,
so a dishonest device would send none either. It was not built.

## Test

`WithdrawnGrantScriptTest.commitsOrderThatWasSavedBeforeAnyReplyWithoutTheGrant` has the two uploads of run A, from a device that could not know of the withdrawal.

A second model's review found that the proof holds. A limit on the count or age of such work would refuse the orders of run A.

## The report of 0.4.0

`OldGrantDetector` reports a commit under recorded grants whose base is over a week old. It reads the existing index, so a commit costs nothing more. A tablet that really was offline for a week raises it too.

| Option, not built | Why not |
|---|---|
| Report stores that upload without downloading | A device can download, ignore the result, and keep its old base |
| Record in the device's record when it first used such a grant, and report after a day | The record must be reset for an honest rep's next reassignment, and a device can cause each such reset itself |
