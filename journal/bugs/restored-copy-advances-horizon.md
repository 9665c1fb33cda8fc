# A restored copy counted as a backup

Found by a model's testing of the backup area, with the script `backup/restored_copy_advances_horizon`.

**How it showed.** After a move through `--copy-only` and one more backup, a restore of the older regular
backup lost an order.

**Cause.** A restore recorded its backup as the last one.

**Fix.** A restored cluster begins without a last backup. That also holds for manifests that do not say how
they were made.

**Cost.** After a restore, devices retain their commits for one more backup.

**Test.** `RestoreTest.restoredCopyDoesNotCountAsABackup`.
