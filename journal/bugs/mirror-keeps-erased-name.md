# A mirror that was behind left an order under an erased account

- **Found by:** a model, testing the area connectors, with the script `mirror_keeps_erased_name`.
- **Symptom:** an order moved to an account and on to another, and the first was erased. The order's row stayed under the erased account, with its name.
- **Cause:** the subtrees that awaited their copy at the end of a transaction were tracked by path. Its pages came from before and after the erasure's rewrite, so the second move did not cancel the first.
- **Fix:** a moved subtree is copied at the end of its own event, so no path is compared across events.
- **Rejected by reasoning:** cancelling by the node's ID too. That misses the move of an ancestor.
- **Cost:** a subtree that moves several times in one transaction is copied each time, and each such event writes a batch. Not measured.
- **Test:** `MirrorWriterTest.followsMovesBetweenWhichAnErasureHasRewrittenAName`.
