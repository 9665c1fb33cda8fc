# Zones dissolved the copysets of a new cluster

`cluster/copysets_mixed_by_zones`. Found by a model's testing of the cluster area.

## How it showed

With eight nodes in three zones, shards moved across the two copysets within seconds. Two failed nodes of
different sets then stopped a shard.

## Cause

The founding map rotates a set of four without regard to zones. The planner repaired that with the emptiest
node of any set, and then evened out the counts across sets too.

## Fix

The planner prefers a destination that shared shards connect to the shard. It moves no single replica into or
out of a set whose zones differ in size. The founding map stays, because existing clusters derive it from
their configuration.

Two broader rules failed the test that grows 48 nodes to 100. Without any move of a single replica between
sets, the counts differed by 2. With such moves only between sets that were even at that moment, it took 947
moves where 936 suffice.

## Cost

In such a set, two nodes of one zone each hold half as many replicas as the others. Speed was not measured.

## Test

`PlacementPlannerTest.keepsEachShardInItsFoundingCopysetWhileItSpreadsThemOverZones`.
