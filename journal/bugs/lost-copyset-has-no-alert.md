# `ShardWithoutLeader` missed a shard whose replicas were all down

- **Found by:** a model's testing of the operator's tools, with `lost_copyset_has_no_alert`.
- **How it showed:** the alert's expression matched with two of three replicas down, and no longer with all three.
- **Cause:** only replicas exported `shard_leader`, so the shard had no series.
- **Fix:** every node exports it for every shard of its map. The alert rule is unchanged.
- **Cost:** one series for each node and shard.
- **Tests:** `MembershipCommandsTest.exportsTheLeaderGaugeOfAShardWithoutARunningReplica`.

A second model's testing reran the script, which passed. After a split, a node without a replica of the new shard exported its series too.
