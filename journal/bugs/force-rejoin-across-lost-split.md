# A forced rejoin that lost a split left its shards stopped

`review-recovery/force_rejoin_across_lost_split`. Found by a model's testing of the recovery fixes.

## How it showed

Node 4 failed just before shard 2 split, and nodes 2 and 3 later lost their disks. After `force-rejoin` of every
shard, the new shard waited for a copy of its data, and the other overridden shards waited for its leader.

## Cause

The map has the split, but the only surviving log ends before the fork. Nothing forked again. An overridden shard
[begins an epoch on all shards](force-rejoin-applies-twice.md) before it serves, so it waited too.

## Fix

A replica that an override has left without data copies the store of the shard that it was split from, once that
shard has applied an entry of its overridden term and still has the new shard's keys. It continues in the next range of
terms, so it recovers like any overridden shard. Both leaders take their ranges from the map, and delete the other
keys only after their recovery, when every shard has a leader. A chain of lost splits is copied link by link.

A survivor can also have logged the fork without learning of its commit. It then applies it after the override, when
the new shard's replica has already started empty, so that replica now takes the fork's state.

The first version copied the store when the operator overrode the old shard. That failed because a survivor that never
stopped does not wait, and so takes no part in the override. It also depended on the order of the commands.

## What remains

The copy is local, so some node must have replicas of both shards.

`ForcedRejoinScriptTest.servesAfterAnOverrideThatLostASplitWhoseShardsShareNoNode` is expected to fail. On nine nodes, the new shard moves to
three others, which all lose their disks. It then waits for a copy of its data, although the old shard's survivor has its keys, and the other overridden
shards wait for its leader. A fix needs a transfer of one group's store to another group's node. That changes the peer protocol, and was not attempted.

## Cost

One checkpoint for each lost split, and a field in `GroupPlacement`. Speed was not measured.

## Test

`ForcedRejoinScriptTest.servesAfterAnOverrideThatLostASplit`, `keepsTheDataOfAnOverrideThatLostAChainOfSplits` and
`servesAfterAnOverrideThatCommitsASplit`. The fix had replaced the body of the first, whose overrides are 20 s apart, with that of
the second. The original body is back, and passed without another change.
