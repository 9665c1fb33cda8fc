# A bulk dry run judged each entry by itself, with a second copy of the guards

- **Found by:** a model, testing the area connectors and the console, with the rows C11 and C12 and the script `bulk_reports_committed_as_unresolved`. A model's review found four inputs on which the copy differed.
- **Symptom:** the dry run said that three orders would commit where one did, and one where three did. An order that another retry had committed was `unresolved`, because its own name was taken.
- **Cause:** `GuardTrial` imitated the guards on a snapshot, and ran before the evaluator could report the resolution.
- **Fix:** `GuardTrial` is deleted. A dry run is one upload that stores nothing, in which the evaluator gives each transaction its author's grants, and leaves out conflicting writes itself. A single retry lists its failures by evaluations that leave out one failed operation after the other.
- **Cost:** a dry run holds the locks of up to 4,096 operations for one evaluation, as a sync does. A single retry takes one more evaluation, and one for each failing operation. A later page of a dry run does not see the earlier ones.
- **Test:** `BulkActionsTest.dryRunJudgesEachEntryAfterTheEarlierOnes` and `dryRunGivesEachEntryTheGrantsOfItsAuthor`, and the console's test of a bulk dry run.
