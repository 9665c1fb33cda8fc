# A backup mixed pages from before and after a restore

Found by a model's testing of the tools area, with the script `tools/backup_across_restore`.

**How it showed.** It exited with 0, and held verdicts without their orders.

**Cause.** Its requests named no epoch.

**Fix.** Each page request names the epoch in which the command began, and a shard in another one refuses it.

**Cost.** None.

**Test.** `InterruptedRestoreTest.continuesOnlyWithItsEpoch`, for the check that all actions share.
