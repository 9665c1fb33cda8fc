# A failed backup advanced the backup horizon

Found by a model's testing of the backup area, with the script `backup/failed_backup_advances_horizon`.

**How it showed.** A shard stopped at the end of a backup, and the operator deleted that backup. A restore of
the older of the two good ones lost 3 of 5 orders.

**Cause.** Each shard recorded the backup by itself, so the command could fail after some had.

**Fix.** Only the root's shard records a backup, and it tells the others, repeatedly. Once the manifest is
durable, the command fails only if that shard has certainly refused. A backup that the operator counts and the
cluster does not is safe; the reverse is not.

**Cost.** One message to each shard at each check of retention. Speed was not measured.

**Test.** `BackupHorizonScriptTest.oneShardDecidesForAllWhetherABackupCounts`.
