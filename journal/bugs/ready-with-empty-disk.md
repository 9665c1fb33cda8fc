# An added node with an empty disk was ready

`cluster/ready_with_empty_disk`. Found by a model's testing of the cluster area.

## How it showed

`/ready` was 200 on a node that had no data and reached no peer.

## Cause

The founding map gives an added node no replica, and every condition holds for an empty list. The replica of
the metadata group was ignored.

## Fix

A node without replicas is ready only with a committed map. Its metadata replica must vote, but needs no
leader.

## Cost

None.

## Test

`ApiServerTest.isNotReadyWithoutAMapOrWhileItsMetadataReplicaWaits`.
