# A download waited for the dead shard of an excluded node

Script: `core/excluded_node_on_dead_shard_blocks_download`. Found by a model's testing of the core server.

**How it showed.** A subscription excluded a child with its own partition. While that child's shard was down, no download completed.

**Cause.** `DeltaScanner` and `SubtreeWalker` added a task for each child in another partition, also if the device had only its stub.

**Fix.** They add none if the child is a stub at both watermarks, under the same parent and name. Nothing else of such a stub can change.

**Cost.** None.

**Test.** `DeadShardScriptTest.downloadsWithoutShardOfExcludedNode`.

**Open.** If the node took its excluded path after the device's last download, the download still waits. A new stub has `validFrom`, which
only the child's shard stores. A fix needs that timestamp in the stored link, also for existing links; there was no time to attempt it.
`downloadsWithoutShardOfExcludedNodeThatIsNewToTheDevice` is expected to fail.

A second model's testing reran the script. With random exclusions, depths and 724 edits, and no outage, 300 incremental downloads equalled fresh ones.
