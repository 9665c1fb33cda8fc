# Former members founded a shard again

`known/k1_removed_nodes_found_again`, K1. Found by a model's testing of the known area.

## How it showed

Drained founding nodes started with empty disks, and committed transactions that the real cluster never had.
`RandomMovesTest` had shown two leaders in one term at the seeds 1301 and 5253.

## Cause

A node without a map uses the founding one, and a rejoining replica asked only the voters in it. Nothing told
an empty directory from a first start.

## Fix

If at least half of the voters are unverified, none of them need remember a move. The round then also asks the
other nodes of the map, which answer from their own maps if they have no replica. Only as many may be silent
as a shard can lose, so one of the answers comes from a current voter. A majority of all nodes, as [first
proposed](../peer-packets.md), is not enough: the two former members of a cluster of three are one.

The founding map does not have the added nodes, so that does not cover a cluster whose founders have all been
replaced. A node therefore creates a file beside its configuration at its first write, and takes an empty
directory for a loss from then on.

The first version used only the committed configuration in such an answer, and lost entries at seed 25302. A group of
two had added a third voter, which alone had that change, as a pending one, when the leader lost its disk.
A replica also stopped asking the other nodes after its first round, and not only once it had caught up.
`MoveTest` now scripts that case.

That left founders that are deployed again from unused copies of their configuration directories. We had rejected a delay
before each founding, because it depends on timing. But without it the second cluster is certain, and with it that also takes a
network fault. So the metadata group's hosts now send a notice to the removed founders, and a founder with an empty disk waits 5 s for
one (`FoundingGuard`). A map ends the wait, so a replaced disk in a running cluster waits for one round trip.

The notice is not the map. A node that gets the map deletes its replicas, and after a partition those would hold the second
cluster's only copy of its commits. The notice has its own channel without acks, because the relay would probe a silent address for ever.
A local cluster has no delay, because `cluster start` never starts a removed node.

A model's testing of that fix (`late_notice`) found that a notice after the 5 s changed nothing: the second cluster kept acknowledging commits. A founder now
stores the notice, stops its replicas if they serve, and starts none after a restart. It keeps their data. On real processes, the first version still answered `/ready` with 200.

## What remains

Founders that no current node reaches have exactly the input of a first start: the same files, and no message from outside. So
have the founders of a cluster that has no other nodes, and old disks whose map names none of the current nodes. No rule on the founders
can refuse that founding and allow the first. A first start has to serve after some finite time, and a partition can outlast it. Only a founding command, given once by the operator, would separate the two. That changes how
every cluster is installed.

## Cost

After a power loss, a shard of three replicas waits while two or more other nodes are down. With one or two
replicas, a rebooted node waits for all nodes that are not yet dead. Speed was not measured.

A deployed cluster first serves 5 s later. Once a shard's founders are all removed, each host of the metadata group tries to connect to each
removed founder once a second, without end.

## Test

`MoveTest.formerMembersDoNotContinueTheGroupFromEmptyOrOldDisks`, and
`DiskFaultTest.clusterWaitsForItsVolumesAfterAllMachinesRebootWithoutThem` on real processes.

`ScalingScriptTest.removedFoundersThatAreDeployedAgainFoundNoSecondCluster` was expected to fail, and is unchanged.
`ClusterCommandsTest.removedFounderThatIsDeployedAgainStartsNoReplica` does the same on real processes, and fails without the delay.
`removedFoundersStopTheirSecondClusterForGoodAtTheFirstNotice` failed before the notice was stored.
`removedFoundersThatNoCurrentNodeReachesFoundNoSecondCluster` is expected to fail.

A second model's review found that the argument under "What remains" holds only while a cluster founds itself at its first start. A founding command would be an exact fix.

## The attempt with a founding step

[The patch](../../experiments/explicit-founding/README.md) adds `server --bootstrap`. Without it, a founder with an empty disk waits for a map for ever.
In the simulator, the expected failure then passed. `removedFoundersStopTheirSecondClusterForGoodAtTheFirstNotice` failed, because it had no second cluster's data to find.
One real node, from `cluster init`, gave this after 20 s:

| Start | Serves |
|---|---|
| The first, with the documented command | No |
| With `--bootstrap` | Yes |
| A restart without it | Yes |
| From an unused copy of its directory, without its marker | No, as intended |
| The same with `--bootstrap` | Yes, a second cluster |

It was not kept. The deployment in the manual of 0.2.0 never serves, and `known/k1_removed_nodes_found_again` timed out in its setup.
The systemd unit has the same command. A supervisor uses one command for every start, so adding the option there restores the bug, as the last row shows.

A file from `cluster init` that the first start consumes cannot replace the option, because the unused copy has it too. A separate command against
the running nodes would avoid the last row, but not the first. By the argument above, any exact fix makes the documented first start wait.

Release 0.4.0 [has that separate command](../lost-majority.md#founding-tokens-and-clocks), and the expected failure passes.
