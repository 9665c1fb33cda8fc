# A stale restore command finished another restore

Found by a model's testing of the tools area, with the script `tools/stale_restore_finishes_other_restore`.

**How it showed.** Both exited with 0, and the cluster had half of the orders.

**Cause.** Its requests named no epoch.

**Fix.** As for [a backup across a restore](backup-across-restore.md).

**Cost.** None.

**Test.** `InterruptedRestoreTest.continuesOnlyWithItsEpoch`.
