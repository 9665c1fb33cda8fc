# `cluster start` started a removed node

`cluster/removed_node_restarted`. Found by a model's testing of the cluster area.

## How it showed

After `drain --no-wait` and `add-node`, the removed node and its replacement were started on the same ports.

## Cause

Only a drain that waited took its node out of `cluster.json`.

## Fix

An added node replaces the entry that has its URL. `cluster start` stops and forgets each node that the map
lists as removed.

## Cost

None.

## Test

`MembershipCommandsTest.forgetsNodesWhoseDrainNobodyHasAwaited`.
