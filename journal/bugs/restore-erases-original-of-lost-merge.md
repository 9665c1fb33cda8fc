# A restore lost the survivor's values if the merged duplicate was erased

- **Found by:** a model, testing the area back office, with `replay_loses_survivor_values`.
- **Symptom:** a merge had copied the duplicate's ensured child to the survivor, and the duplicate was erased. After a restore to a cut before the merge, its replay gave the survivor that child without fields.
- **Cause:** the restore repeats the erasure at the cut, where the duplicate's child has the only copy.
- **Fix:** an erasure stores each such member with the timestamp of its merge. A restore that loses the merge takes it out of the erasure, and the report lists it as not covered (`LostMerges`).
- **Failed attempt:** listing only the ensured members that were merged directly into a survivor. A model's test lost the values behind two merges (`replay_of_merge_chain_loses_values`), and showed that a merge misplaces orders if the child that it had combined has lost its name (`replay_after_erasure_discards_orders`).
- **Still open:** a replayed merge does not combine two children if only one of them was erased. A value that the child got after the cut, from a device that has since redacted its own copy, is lost. An erasure that 0.4.0 made has no such list.
- **Cost:** after such a restore, the child's history stays until a person erases it. Each erasure reads its members' copies once more. Not measured.
- **Tests:** `ErasureRestoreScriptTest.keepsTheOriginalOfASurvivorsCopyOnlyIfItsMergeIsLost`, `keepsTheFirstOriginalOfTwoLostMerges` and `keepsOnlyTheNameByWhichALostMergeHadCombinedTwoChildren`.
