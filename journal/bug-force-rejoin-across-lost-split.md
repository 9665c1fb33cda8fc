# A forced rejoin that loses a split leaves its shards stopped

`review-recovery/force_rejoin_across_lost_split`. Found by a model's testing of the recovery fixes. Open.

## How it showed

Node 4 failed just before shard 2 split, and nodes 2 and 3 later lost their disks. After `force-rejoin` of every
shard, the new shard waited for a copy of its data, and the other overridden shards waited for its leader.

## Cause

The map has the split, but the only surviving log ends before the fork. Nothing forks again. An overridden shard
[begins an epoch on all shards](bug-force-rejoin-applies-twice.md) before it serves, so it waits too.

## A possible fix

None was attempted. A leader whose range exceeds the one in the map would have to log the split again, and that fork
would have to replace the new shard's empty replicas. Until then, only a restore helps.

## Test

`ForcedRejoinScriptTest.servesAfterAnOverrideThatLostASplit`, which is expected to fail.
