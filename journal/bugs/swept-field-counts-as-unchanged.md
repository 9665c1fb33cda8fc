# A swept field of a reopened node counted as unchanged

- **Found by:** seed 702242 of the conflict simulation, in which a refusal named another cause than the checker did.
- **Cause:** a sweep drops the fields of a node whose delete is below the horizon. If work with an older base ensured that node again, the search found no version of the field, and took that
  for no change. So an edit could also commit which the delete should have refused. It overwrote nothing, because the value was already deleted.
- **Fix:** for an ensured node, each delete between the base and the horizon counts as a version of the field whose previous value is pruned (`FactHistory.findSweptRemoval`).
- **Cost:** such work gets `HISTORY_PRUNED` also if the field never existed, unless it observed the field as it is now.
- **Test:** `RetentionScriptTest.doesNotTakeASweptFieldOfAReopenedNodeForUnchanged`, which fails without the fix. The seed itself was not repeated on its commit.
