# A revert reversed one half of an order or a merge

- **Found by:** a model, testing the area workweek and connectors, with the scripts `revert_merge_loses_balance`, `revert_refunds_amended_order` and `revert_skips_replaced_node`.
- **Symptom:** a survivor lost the balance of a duplicate that was not created again, an amended order lost its balance, and a replaced subtree was not restored.
- **Cause:** only additions were tied to other steps, and only to deletes. Ensured nodes were deleted in a phase of their own, after the other steps had been given up.
- **Fix:** a commit with an addition, a merge or a guard, or one that replaces nodes, is reverted or spared as a whole. The deletes of ensured nodes are steps like the others.
- **Cost:** more commits are spared whole, such as an order whose stock has been counted since. They can be reverted later, because nothing is stored.
- **Test:** `RevertTest.sparesAWholeMergeUntilItsDuplicateCanReturn`, `keepsTheNewCounterNodeOfAnAmendedOrder` and `restoresANodeThatAnEnsuredOneHasReplaced`, and the model in `RevertScenario`.
