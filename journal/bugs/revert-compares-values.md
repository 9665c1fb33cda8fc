# A revert took an equal value for an unchanged field

- **Found by:** a model, testing the area faults and connectors, with the scripts `revert_ignores_stock_count` and `revert_period_keeps_inserted_node`, and the console row C14.
- **Symptom:** it refunded a sale after a stock count, and overwrote a later edit to the same value. It also kept an order because the revert of a later addition had left a 0 in it.
- **Cause:** "changed since" compared the present value with the commit's.
- **Fix:** `ChangeDetector` reads the writers of each fact from its versions. A later commit counts unless its own revert has written the fact too. The dry run's `plan` hash binds a confirmation to its operations.
- **Cost:** one more batched read for each commit, and a lookup of first attempts for each fact that a revert has written since. A revert also reverses writes that had no effect.
- **Test:** `RevertTest.sparesALaterWriteOfTheSameValue`, `reversesAPeriodThroughItsOwnLaterWritesAndWhateverItsLabels` and `commitsOnlyTheConfirmedPlan`, and the console's test of a changed plan.
