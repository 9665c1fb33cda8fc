# A revert did not reach a node that another revert had created again

- **Found by:** a model's reading of the plan, reproduced by the tests below.
- **Symptom:** a period repriced a product and then deleted it. Its revert brought the product back with the wrong price, and listed the repricing as spared.
- **Cause:** the copy has another ID, and the plan looked only at the IDs of the reverted commit.
- **Fix:** the snapshots around the commit give each ended node the ID of its live copy (`RevertCopies`, `PastTree`), so the plan itself is unchanged. The writers of a copy's fact continue with those of its original, where the delete and its revert cancel like any such pair.
- **Left out:** the copy of an erased node. The erased history shows no former value, so the revert would clear the copy's field. The change is spared.
- **Cost:** a revert that meets ended nodes makes three more rounds of reads for each generation of copies. Not measured.
- **Tests:** `RevertScriptTest.periodReachesTheNodesThatItsOwnRevertsHaveCreatedAgain`, `sparesAFieldThatHasChangedOnTheOriginalOrOnItsCopy` and `doesNotApplyTheErasedHistoryOfAnOriginalToItsCopy`.
