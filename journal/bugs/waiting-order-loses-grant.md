# A waiting order lost its grant after a merge, or a rename and a move

Found by [a model's testing of the restore fixes](pending-work-before-seen-resends.md).

| How it showed | Cause | Fix |
|---|---|---|
| An offline order for a new account stayed in the inbox if the account was then merged into another territory | The merge counted as seen, because it was below the retry's base | Compare it with the base that authorizes the retry |
| The same if one device had renamed the account, and another's later reassignment was resent first | The rename's header repeats the later parent, and gave the position at the lost base | A resend changes only the parent or name that it wrote |

**Cost.** None known.

**Test.** `SuccessorScriptTest.waitingOrderFollowsAMergeIntoAnotherTerritory` and `orderKeepsItsGrantIfARenameIsResentAfterTheReassignment`, which failed without the fixes.
