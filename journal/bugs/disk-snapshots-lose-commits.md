# Two nodes that booted from disk snapshots lost commits unnoticed

`review-recovery/disk_snapshots_lose_commits`. Found by a model's testing of the [K4 fix](k4-stale-copy.md).

## How it showed

Nodes 1 and 2 booted from snapshots that were taken while they ran. Node 3 had seen later states of both, but had missed
the last order. The shard continued without that order and without a new epoch, so its device never resent it.

## Cause

The stamps revealed a copy only if its node had restarted since the copy was made:

- A reboot dropped the disk's history of runs, so a later stamp of the copied run proved nothing.
- The first message of the new run replaced the peer's stamp before the peer had shown it.
- One stale node could finish its round with an answer that the other had given before it saw the proof.

## Fix

The history is dropped only after a known loss. A node sends its stamp to a peer only after it has checked a message
from that peer. A round counts the answer of a rejoining member only once that member has heard from all others.
The shard now waits, and after `force-rejoin` the device resends the order.

## What remains

The first script had one shard, and still showed the loss: node 3 had never heard from the other follower. Followers have
[exchanged stamps](k4-stale-copy.md) since.

## Cost

`MemberState` has a new field. After a power loss on all replicas, a round can take one more exchange, and needs a route
between every two members. Speed was not measured.

## Test

`RejoinTest.waitsIfTwoNodesBootFromSnapshotsOfTheirLastRun`.
