# After a forced rejoin, a node had no edge or two

`rejoin_orphans_account` and `rejoin_wrong_tree`. Found by a model's testing of the operator's tools.

## How it showed

An inserted account was in no listing, and orders committed into it. A moved account was under both territories, and `/v1/tree` returned
it as the top node. A deleted one kept its name.

## Cause

A change of position has three parts, on up to three shards: the old edge, the header and the new edge. The recovery only added
new edges, and only for headers outside blocks.

## Fix

If the header has survived, the shard's edges follow it. A move also copies its header into the records of both edges, so
a shard that has lost the header writes it again. Removing the surviving edges instead would write to shards that are serving,
past their locks. The scan runs twice, first for removals, because two nodes can exchange their names.

## What remains

| Case | Why |
|---|---|
| The parent is lost, and [no device resends it](force-rejoin-orphans-subtree.md) | Its position is unknown |
| A tombstone is lost, and the edge's removal has survived | Writing it again would also delete children whose move out of the subtree is lost |
| The records are pruned | Nothing lists the change |

## Cost

Up to two copies of the header for each move across partitions, and a second scan after an override. Speed was not measured.

## Test

`ForcedRejoinScriptTest.keepsAnInsertedSubtreeWhoseEdgeWasLost`, `freesTheNameOfADeletedNodeWhoseEdgeHasSurvived` and the six cases of
`completesMovesThatHaveLostAPart` failed before the fix. `keepsASubtreeWhoseParentNeverReturns` is expected to fail.
