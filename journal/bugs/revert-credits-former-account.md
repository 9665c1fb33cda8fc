# A revert credited the former account of a moved order

- **Found by:** a model, testing the changed reverts on real processes, with the script `revert_credits_former_account`.
- **Symptom:** an order, or its container, had moved to another account together with its amount. The revert of the order deleted it there, and took the amount from the former account.
- **Cause:** the plan checked the parent only of a node whose field the commit had overwritten, and of the top of an inserted subtree. It checked none for an addition, and no higher ancestor.
- **Fix:** `RevertMoves` replaces that check. A commit with an addition is spared if a commit with an addition has moved one of its nodes or their ancestors, or if two of its nodes have another nearest common ancestor. So it is if a reference between those nodes has another target. Those references and the parents of all ancestors are guards of the revert.
- **Rejected by reasoning:** sparing after any move of an ancestor would stop the reverts of all orders of a reassigned account. The first condition alone misses a move of amounts that sum to 0, and the second alone a sum in another subtree.
- **Cost:** such a revert reads and locks the ancestors of its nodes. It is spared needlessly if a move had an unrelated addition, or separated an account from its warehouse. Not measured.
- **Tests:** `RevertScriptTest`, and `OfficeSimulationTest.revertsKeepTheSumsOfConcurrentWork`, whose amendments now also add.
