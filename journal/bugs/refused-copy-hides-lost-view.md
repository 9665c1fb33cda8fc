# A delete discarded a child after a copy of its store had been refused

- **Found by:** seed 80021370 of `ConflictScenario` (N13), as a wrong reason. A model's script for its cause then showed the loss.
- **Symptom:** a rep moved a contact out of an account, uploaded that without a download, and deleted the account. A restore lost the move. A copy of the store, which still had the move pending, uploaded it first, and it was refused. The rep's delete then committed, and discarded the contact. In the seed, work on the node of such an `ensure` failed with `GUARD_FALSE_AT_BASE`.
- **Cause:** the rep's view showed the move as committed, so the delete did not count it as pending. The copy's upload had no claim, so the refusal did not make that view lost either.
- **Fix:** a view is lost if a predecessor that was not pending has failed above the cut, unless its device knew it as failed before the restore. The delete then needs its hash, and waits.
- **Rejected by reasoning:** telling the two stores apart by the claim that the rep presents for the move. The delete can come in a later upload, which has no such claim.
- **Cost:** a device that has received an ordinary refusal after a restore, and has not downloaded since, uploads the same bytes. Its further work is also recovered work, so a failure waits as `BASE_LOST` instead of being refused, and cannot be amended. That ends with its next download.
- **Tests:** `RefusedCopyScriptTest`. Both scripts failed before, and the seed passes.
