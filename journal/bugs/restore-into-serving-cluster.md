# A restore loaded one emptied shard of a serving cluster

Found by a model's testing of the tools area, with the script `tools/restore_into_serving_cluster`.

**How it showed.** It exited with 0, the epoch stayed, and no device resent its orders.

**Cause.** The command refused only if no shard was restoring.

**Fix.** It first reads the state of all shards, and refuses if one has finished while another has not begun.

**Cost.** One more request to each shard.

**Test.** `InterruptedRestoreTest.refusesAClusterThatHasServed`.
