# A node that had missed a split could not vote in the new shard

`cluster/split_missed_by_killed_node`. Found by a model's testing of the cluster area.

## How it showed

Node 3 was killed just before a split. When it returned while node 1 was down, the new shard had no leader.

## Cause

The node got the map before its parent replica had passed the fork, and so started an empty replica that
nothing verified.

## Fix

As in [the restart during a split](restart-during-split-stops-shard.md). The empty replica votes once its
parent has passed the fork, and gets a snapshot.

## Cost

None beyond that fix.

## Test

`ForkTest.countsTheVoteOfAReplicaThatStartedBeforeItsParentPassedTheFork`.
