# A second restore ended the automatic retries

Found by a model's testing of the restore area, with the script `restore/second_restore_base_lost`.

**How it showed.** A waiting order became `FAILED_BEFORE_RESTORE` for good.

**Cause.** The new verdict did not say that the work had committed.

**Fix.** The device presents the receipt again, and the verdict keeps it.

**Cost.** See [resend-order.md](../resend-order.md).

**Test.** `RestoreScriptTest.waitingOrderSurvivesASecondRestore`.
