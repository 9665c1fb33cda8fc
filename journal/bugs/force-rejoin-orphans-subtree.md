# A resent node lacked its children on other shards, or had two parents

`completion_load`. The first was a known issue. A model's reading of the [repair of edges](force-rejoin-breaks-edges.md) found the second.

## How it showed

A region was lost and resent. Its eight accounts on the other shard stayed in no listing. In the simulation, a lost account that had moved to
another shard's territory was under both territories after its resend.

## Cause

The recovery runs before any resend, and skipped each edge of which it lacked one node.

## Fix

The shard stores the headers whose parent is lost. Once that parent is live again, `PositionRepairer` uploads a move of the child to the same parent,
which writes the edge. Such a move now checks the name after an override. An edge written in advance was rejected: the insert of the parent checks no
names below it, and a download sends no link that is older than the device's watermark.

The surviving edge to a lost node is removed during the recovery, so the resend inserts the node at its first position. The move is in the inbox.

The first attempt completed that move after the resend instead. The listings were right, but a device lost the node: it got the removal from the first
parent, and nothing for the second, whose edge had not changed.

## What remains

A parent that no device resends cannot be restored. Take two executions in which a JSON transaction inserts it, with one ID, below A or below B, wholly on the
lost shard. The child's header names only that ID, so all surviving bytes are equal, and any position is wrong in one of them. A wrong one would give
another territory's reps access.

## Cost

While parents are missing, the leader looks for them about once a second, without end. A shard stores up to 10,000 headers. The feed has the moves, by the author `force-rejoin`.

## Test

`ForcedRejoinScriptTest.keepsASubtreeWhoseParentIsLostAndResent` was expected to fail, and now waits 2 s for the move. It, `reattachesSubtreesAfterARestartUnlessTheirNameIsTaken` and
`listsANodeOnceIfItsInsertIsResentAndItsNewEdgeHasSurvived` failed before the fix. `keepsASubtreeWhoseParentNeverReturns` is expected to fail.
