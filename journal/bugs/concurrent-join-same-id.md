# Two joining nodes got one ID

`cluster/concurrent_join_same_id`. Found by a model's testing of the cluster area.

## How it showed

Two `server --join` processes on one host both became node 4, with the same ports.

## Cause

Both chose ports from the same map, and the second request passed for a repetition of the first.

## Fix

A request carries a random registration ID, which the map keeps. A caller that gets another's node chooses
ports again.

## Cost

`AddNodeRequest` and `ClusterNode` have a new field.

## Test

`MembershipCommandsTest.givesConcurrentRegistrationsTheirOwnIdsAndPorts`.
