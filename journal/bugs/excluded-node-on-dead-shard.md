# A download waited for the dead shard of an excluded node

Script: `core/excluded_node_on_dead_shard_blocks_download`. Found by a model's testing of the core server.

**How it showed.** A subscription excluded a child with its own partition. While that child's shard was down, no download completed.

**Cause.** `DeltaScanner` and `SubtreeWalker` added a task for each child in another partition, also if the device had only its stub.

**Fix.** They add none if the child is a stub at both watermarks, under the same parent and name. Nothing else of such a stub can change.

**Cost.** None.

**Test.** `DeadShardScriptTest.downloadsWithoutShardOfExcludedNode`.

A second model's testing reran the script. With random exclusions, depths and 724 edits, and no outage, 300 incremental downloads equalled fresh ones.

## A stub that is new to the device (N56)

**Cause.** A stub has `validFrom`, which only the child's shard stored.

**Fix.** `LinkedStubs` reads it from the record that wrote the edge. If the child's ID has that record's nonce, the record is its insert. Any other edge across partitions now has the timestamp.
A node of 0.4.0 skips that field. Putting it into the stored links was rejected: replicas derive those, so both releases would have to agree.

**What remains.** The download still asks the child's shard if 0.4.0 moved the node there, if the edge is not in the first parts of a very large commit, or if the device had the node under another name.

**Cost.** 10 bytes in the record of a move or rename across partitions. A new stub takes a read of one record in place of a scan on another shard. Not measured.

**Test.** `downloadsWithoutShardOfExcludedNodeThatIsNewToTheDevice`, whose first case was expected to fail.
