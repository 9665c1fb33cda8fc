# A resent delete ended a child that had been moved out

Found by a model's runs of `ReorderScenario`, seeds 46140 and 52769.

## How it showed

After a backup, one device moved an order out of an account. Another, which did not carry the order and had not synced since the backup, deleted the account.
After a restore the delete returned first and ended the order. The move then had no effect, and the inbox was empty.

## Cause

The backup held the base of the delete, so the history proved the subtree unchanged, and the hash was never compared.

## Fix

A signed resend must discard what its first commit had discarded. It reads its whole subtree for that. It now needs a person if work that
does not return, or work since the restore, has changed the subtree. So does a subtree that is too large to compare. A first fix judged that one by its
history, which would have kept the loss for the delete of a region.

## Test

`ResendOrderScriptTest.deleteWaitsForTheMoveOfAChildThatItsDeviceDoesNotCarry`

`RestoreGapScriptTest.deleteCommitsWithoutALostChildThatItHadDiscarded` is expected to fail: the resend is `BASE_LOST`, although it would discard
only a part of what its author saw. It passes without the lost insert. For a large subtree, see [the large delete](region-delete-after-backup.md).
