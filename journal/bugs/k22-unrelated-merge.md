# An order was refused in the name of an unrelated merge

K22, found by reading. It is fixed in part.

## How it showed

A rep who carries only `/east` queued a `mergeWithChildren` there, and then sold 11 of the 10 units of `/west/acme`. The verdict was
`refused` and named the merge. It should be `invalid` with `GUARD_FALSE_AT_BASE`.

## Cause

Step 4 applied behind any own `mergeWithChildren`. A test of ancestry had been dropped, because the view's ancestors are not the
tree's behind a refused move.

## Fix

An insert, ensure, addition or `expect` observes nothing. A predecessor's merge can change its outcome on the view only by a write,
which steps 2 and 3 find, or by showing an ensured copy that the server did not make. So step 4 now needs an ensured node that has not
been live since the effective base, or a merge of the same transaction.

In seeds 1 to 4,000 of [the model](../../experiments/validation-model), bounds and predicates that were false at their base and not `invalid`
fell from 28 to 4 (rule `unrelated_merge`), with no violation.

## What remains

An order that ensures a new, uncarried node and breaks a bound on it still names the merge. The server gets the same operations from a
device whose view showed that node as a copy with enough stock, and there the merge is the cause. Telling them apart needs each addition
to record what it saw.

## Cost

None known; speed was not measured.

## Second fix

A copy lies below a node that the merge names. The search now follows every parent that a node has had or that own work requested, which includes the
view's ancestors behind a refused move (`merge_ancestry` in the model). The case above remains only where one of those paths reaches such a node.

## Third fix

A node that own work was not to place has only its parent at the base, because no view shows another chain's later move. The model has no violation in seeds 1 to 2,000. The case remains for a node
that does lie below a merged node, or that own work can have put there.

## Fourth fix (N19)

The source of a copy directly below the target has a derived ID: the duplicate's ensured child of that name. If that has never existed, and no own work can have made it, the view had no copy.

Deeper down, the source's parent can be any namesake in the view, which own and failed work can have renamed or moved. Finding it means rebuilding the view, which [has failed before](../validation.md).
So that case remains. The order fails either way, and only its status and cause are wrong.

## Test

`UnrelatedMergeScriptTest`. Its `brokenBoundOfANewEnsuredGrandchildOfTheTargetIsInvalid` is expected to fail.
