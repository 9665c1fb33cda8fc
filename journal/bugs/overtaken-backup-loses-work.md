# An overtaken backup reported success

Found by a model's testing of the backup area, with the script `backup/overtaken_backup_loses_work`.

**How it showed.** A backup stalled while two others finished, and exited with 0. Its restore lost an order.

**Cause.** A `complete` below the horizon was ignored.

**Fix.** A backup fails if a newer one has finished first.

**Cost.** Of two overlapping regular backups, the older one fails if it finishes last.

**Test.** `BackupHorizonScriptTest.overtakenBackupFails`.
