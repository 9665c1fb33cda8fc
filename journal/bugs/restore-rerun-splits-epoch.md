# A repeated restore gave the shards different epochs

Found by a model's testing of the tools area, with the script `tools/restore_rerun_splits_epoch`.

**How it showed.** The first shard had lost its disks between the runs. New edits then failed with
`BASE_LOST`.

**Cause.** The first shard always chose the epoch.

**Fix.** A shard on which the restore has begun chooses it.

**Cost.** None.

**Test.** `InterruptedRestoreTest.continuesOnlyWithItsEpoch`.
