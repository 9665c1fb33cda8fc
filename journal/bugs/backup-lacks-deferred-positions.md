# A backup lacked the subtrees that `force-rejoin` had yet to put back

Found by a model's review, and reproduced in the simulation.

## How it showed

`force-rejoin` lost a territory whose accounts were on another shard. A backup was taken and restored, and then the territory's author resent it.
The territory returned, but its accounts stayed in no listing.

## Cause

The headers that `PositionRepairer` waits with are under shard key 35, which no section of a backup copied.
Key 34, the `LossRecord`, is not needed: a shard answers no request of a backup until it has recovered.

## Fix

The section `DEVICES` has one record for each position, placed with its parent, because the restored cluster can have other shards. That section is read before
the backup's timestamp is chosen, so the backup has the position, its move, or both. A repeated move has the same ID.
The leader loads these records when the restore finishes or its term begins, and its next save replaces them with the single record.

## Cost

A new kind of key in backup format 4 and data directory format 5, which are both unreleased.

## Test

`ForcedRejoinScriptTest.keepsSubtreesWhoseLostParentIsResentAfterARestore` failed before the fix.

A second model's testing ran a `force-rejoin` twice on real processes, each followed by restores into 5, 1 and 3 shards, with a split and a restart between them.
All 269 subtrees returned once their parents were resent. A subtree that a person had moved meanwhile stayed there. A horizon above the lost commits was not tested.
