# A moved archive's former location looked idle

Found by a model, testing the area archive (a run of `archive/standby_skips_commits_after_move`).

## Symptom

A standby that kept the former location was promoted with exit code 0, and lacked all orders since the move. A restore from there did the same.

## Cause

An idle cluster writes nothing, and a move left nothing behind.

## Fix

Each node records its archive's location. When it starts with another, it writes its own marker to the former one, and repeats that until it succeeds. The restore's plan counts a marker of the newest epoch's cluster as a loss,
and a standby stops at it. 

That missed a cluster whose nodes are replaced instead of restarted. So the root's leader announces each archive that is new to it before its first round there, and a node whose store has another archive of the cluster writes its marker.
Each node also compares the two once a minute. It deletes its marker only once the cluster has completed the archive in its store again. The first fix deleted it at the node's start, when that store still lacked the commits of the other one.

The announcement also covers a node that still has the former location and comes to lead all shards (`stale_node_resumes_former_archive`): the other nodes then mark the new one.

## What cannot be fixed

Take a former location that is down from the move on, and returns for a restore. In one history, the cluster was lost when the location went down. In another, it has moved and archived elsewhere.
The location has the same bytes in both, and the restore gets no other input. It must succeed in the first, so it succeeds in the second. The same holds for a move that release 0.4.0 has made, which recorded nothing.

The only way out is a cluster that confirms nothing in the new location until it has marked the former one. The loss of a store would then end the archive for good. An option that gives the former location up brings the case back, with one more step in an emergency.
A periodic write of an idle cluster would show since when a location is silent, but the loss of the cluster looks the same. Neither was built.

## Rejected

- `cluster set-archive` writes the marker: its machine need not reach the archive, and an edit of `node.json` bypasses it.
- The root's leader writes one marker, and a leader in the former location deletes it: during the rolling restart, the last action can be the deletion.

## Cost

Each node calls the root's shard, reads the header and lists one directory of the store a minute, and an idle standby lists it with each poll. The first round in a new archive waits up to 5 s for a node that is down. A node's data directory has a copy of the S3 credentials. Nothing was measured.

## Test

`ArchiveLocationsTest`, `ArchiveLocationScriptTest.replacedNodeMarksTheFormerLocationUntilTheClusterHasCompletedItAgain`, `StandbyScriptTest.refusesTheFormerLocationOfAMovedArchive` and `ArchiveLocationTest.refusesTheFormerLocationAfterAMove`.
