# A pending order followed a merge that its author had seen undone

Found by [a model's testing of the restore fixes](pending-work-before-seen-resends.md).

**How it showed.** An ensured node was merged away and ensured again, and a rep saved an order in it. After a restore the order returned between the two, and landed in the merge's target.
The same happened if the backup held the merge.

**Cause.** Forwarding follows any merge. Only a signed receipt said where an operation belongs, and pending work has none.

**Fix.** A view that showed the merge of an ensured node can have had that node only after a reopening. So the work gets `BASE_LOST` until the node is live.
A merge above the pending base forwards it as before.

**Cost.** If the `ensure` never returns, or a program used the ID of the merged node without ensuring it, the work needs a person or a later `ensure`.
An insert does not record whether the view had its parent, so the server cannot tell the two apart.

**Test.** `SuccessorScriptTest.orderStaysInAnEnsuredNodeThatWasReopenedAfterAMerge` and `orderWaitsForTheReopeningOfANodeWhoseMergeIsInTheBackup`, which failed without the fix.
