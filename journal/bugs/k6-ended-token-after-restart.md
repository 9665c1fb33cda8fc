# An ended token worked during an outage (K6)

Script: `access/k6_ended_token_after_restart`. Found by a model's testing of the access area.

## Symptom

A node that restarted without a majority accepted an ended administrator token on four routes, one of which is `/v1/force-rejoin`.

## Cause

Those routes must work without a shard, so they use the node's last copy of the endings. That was in memory, and only a request refreshed it.

## Fix

`TokenEndingReplicator` refreshes the copy every 500 ms, and stores each change in the file `token-endings` of the data directory. While no shard
answers, it asks the other nodes for a newer copy. That covers a node with an empty disk, which is where `force-rejoin` is used. A copy never
drops an ending.

A node that has reached no informed node since the ending still accepts the token on the four routes. It cannot tell it from a valid one, and refusing
both would keep the operator from repairing the cluster.

## Cost

Two confirmed reads a second for each node, also when idle; the load was not measured. A new peer channel, and a new file. In a node's first second,
the four routes wait for the rest of it unless a shard answers or fails.

## Test

`RevocationTest.rejectsBothWithoutMajorityAfterRestartAndWithEmptyDisk`.
