# A restore dropped an amount that a merge had forwarded

Found by a model, testing the area erasure, with the script `restore_drops_forwarded_amount`.

**How it showed.** A merge, the cut, an order whose `add` the merge forwarded, and then the duplicate's erasure. After the restore the order committed on the survivor without its amount, and nothing entered the inbox.

**Cause.** A restore that had lost the erasure's commit cleared all forwarded nodes, because it could have lost their merges too.

**Fix.** Each forwarded node has the timestamp of its newest merge. A restore removes only those above the cut.

**Left.** If the cut precedes the merge, the amount is still dropped, also when the merge is replayed. Keeping it would write an erased amount to the duplicate whenever the merge does not return.
That needs a decision at the commit instead of at the upload, which was not built. `ErasureLaterValueScriptTest.replayOfAMergeKeepsAForwardedAmount` is expected to fail.

**Cost.** 12 more bytes for each forwarded node of an erasure.

**Test.** `ErasureLaterValueScriptTest.restoreToAfterAMergeKeepsAForwardedAmount`.
