# A node that joined before a restore served an empty tree

Found by a model's testing of the cluster area, with the script `cluster/restore_added_node`.

**How it showed.** As leader it acknowledged a commit, and the restore was then refused.

**Cause.** Only the founding nodes' configuration said that the cluster awaits a restore.

**Fix.** The first leader of each shard logs that.

**Cost.** One log entry for each shard.

**Test.** `RestoreTest.nodeThatJoinsBeforeTheRestoreAwaitsIt`.
