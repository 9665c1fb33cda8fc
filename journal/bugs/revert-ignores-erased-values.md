# After an erasure, a revert reversed half of a commit

- **Found by:** a model, testing the area back office, with `revert_splits_commit_after_erasure` and `revert_of_merge_after_erasure`.
- **Symptom:** the revert of a transfer whose payer was erased took the amount from the payee, and gave it to nobody. That of a merge whose duplicate was erased subtracted the carried balance, deleted the copied children, and created an empty duplicate.
- **Cause:** the plan comes from the commit's effects and its snapshots, and an erasure removes its values from both. So the plan had no step for them, and met no obstacle.
- **Fix:** `ErasedValues` lists them. An erased write is a step that is always spared. An indivisible commit does not create an erased node again, nor one that has lost a field whose name the commit writes.
- **Rejected by reasoning:** sparing a merge after any erasure of a field. Two customers that were merged by mistake could not be separated once a phone number was erased.
- **Still open:** a merge that has carried an erased field into one of another name.
- **Cost:** up to two more rounds of reads for a revert. Not measured.
- **Tests:** `RevertScriptTest.sparesATransferWhosePayerIsErased` and `sparesAMergeThatHasCarriedAnErasedValue`.
