# A cluster without its backup was reported as serving

Found by a model's testing of the backup area, with the script `backup/unfinished_restore_reported_serving`.

**How it showed.** `cluster start` printed "All shards serve", and `cluster status` exited with 0.

**Cause.** Neither read `awaits_restore`.

**Fix.** Both take it from the leaders' status.

**Cost.** None.

**Test.** `RestoreTest.nodeThatJoinsBeforeTheRestoreAwaitsIt`.
