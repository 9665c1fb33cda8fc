# A lost child blocked outboxes

`cluster/force_rejoin_blocks_outbox`. Found by a model's testing of the cluster area.

## How it showed

A forced rejoin lost an inserted node, whose parent kept the edge. An insert of that name, or a delete of the
parent, then failed every sync with `INTERNAL`.

## Cause

The evaluation took an edge without a header for a bug, and gave no verdict.

## Fix

After a forced rejoin, such an edge counts as absent, as it does in reads. Any other inconsistency that the
evaluation meets gives the verdict `PARTLY_LOST`.

## What remains

A run with moves showed a second effect: an old account that had moved below the shard vanished with its edge.
`LostEdges` recreates such edges from the children's headers (`keepsSubtreesWhoseNewEdgesWereLost`). It cannot if the
new parent is lost too. [The other parts of a move](force-rejoin-breaks-edges.md) came later.

## Cost

After a forced rejoin, the use of a name can need one more round, to the child's shard. Speed was not
measured.

## Test

`ForcedRejoinScriptTest.reusesTheNameOfALostChildAndDeletesItsParent`.
