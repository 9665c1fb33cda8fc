# After a restore, work without a real conflict waited for a person

- **Found by:** a model's review of the promises of 0.4.0 (N65), with `backup/same_value_edit_never_restored`.
- **Symptom:** two offline reps each saved an order that also set an account's status to `active`. After a restore, the one that returned second waited, in either order.
- **Cause:** a replayed edit passed only by its observed value, and conflicted with every successor's write.
- **Fix:** an edit also passes if the fact already has its new value from a concurrent edit: one of another store, whose origin is above the edit's base. It changes nothing, and still stores its stamp.
- **Rejected by reasoning:** accepting any equal value. An edit that set a field back would then commit before the edit that it had undone, which would wait for a person. Today both commit without one. `editThatHadSeenAnEqualOneWaitsForTheEditBetweenThem` holds that.
- **Cost:** one case is worse than in 0.4.0, as a model's test of the fix found. A sets a value, B sets it back, and C, who saw neither, sets it again. If they return as A, C, B, then C passes, and B waits for a skip; before, all three committed.
  In that model's 1,080 random histories, 367 had waiting work with the fix and 457 with 0.4.0, and two needed a person only with the fix. So it stays. A verdict that reports an edit without effect, and a claim that repeats this, would tell the cases apart; that was not built. `editBetweenTwoConcurrentEqualOnesCommits` is expected to fail.
- **Test:** `ResendScriptTest.equalEditsCommitInAnyOrder`, whose six cases failed before.

## What still waits

No code was tried for these. In the first three, the server sees the same upload and the same tree in two histories, and a commit is wrong in one.
A second model's review found that this leaves the first two open for resends: a verdict could give a hash of what the first commit discarded, and of the references that it found, for the claim to repeat. It holds for pending work, and for the third.

| Work | The history in which a commit is wrong |
|---|---|
| A delete of a partly carried subtree, with a base above the cut | A lost move had taken a child out, and has not returned. The delete would discard it |
| A delete or merge of a referenced node, likewise | A lost `repoint` had removed the reference, so the author's view lacked it |
| An `expect` behind a successor's write | The successor closed a period, and new work has read the totals since. The order would enter the period although its guard is false |
| An edit that observed nothing: of an uncarried field, or by SDK 0.1.0 | None. But if a lost order had added to the field before, the order would wait in place of the edit. `editOfAnUncarriedFieldCommitsIfNothingElseHasWrittenIt` is expected to fail |
| The second of two deletes of one node | A delete without effect stores no stamp, so a lost `ensure` between the two would reopen the node unnoticed. For an inserted node it looks safe. `secondOfTwoEqualDeletesWaits` accepts it |
