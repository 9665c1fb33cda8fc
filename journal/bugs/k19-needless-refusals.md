# Deletes and merges are refused without a true conflict

K19, found by the deterministic simulation. It is fixed in part.

## How it shows

A rep queues a delete of `acme`. The office deletes its contact, changes its phone, and changes it back. The delete is refused, although it
would discard only what the rep saw.

## Cause

The hash proves only that the facts equal the view's, and the history only that they are unchanged. Here one fact breaks the first proof,
and another the second.

## Attempts

In seeds 1 to 4,000 of [the model](../../experiments/validation-model):

| Rule | Needless failures on complete replicas | On partial replicas | Losses |
|---|---|---|---|
| The contract | 20 | 66 | 0 |
| `no_listing_clause`: no clause (c) | 22 | 42 | 5, the first in seed 2787 |
| `ending_by_subset`: the discarded facts are among the observed ones | 0 | 62 | 0 |

The first trades refusals for losses: a node that the view showed elsewhere ends. The second is safe, but each delete would have to send
every fact of its subtree in place of 16 bytes, and 62 of the 86 failures stay. It was not built.

## Fix

Clause (a) accepts a field that others have changed and changed back. The model's rule `reverted_fields` has no violation, but removes none of
its 86 failures. A field that own work also wrote stays refused: an own `add -10` and another's `add 10` restore a value that the view did not show.
Speed was not measured.

## Test

`NeedlessRefusalScriptTest.deleteCommitsIfItDiscardsOnlyDisplayedData`. Its `deleteCommitsIfAnotherWriteEqualsAnOwnMaximum` was expected to fail.

## The limit on observed nodes in `/v1/transact`

On real processes, a JSON delete of 21,000 nodes was refused because a child had been renamed and renamed back since its `base`. The request
had hashed only 10,000 nodes, so the history decided, which accepts only reverted fields.

A request now observes whole subtrees until it has read 100,000 nodes, which is the limit of a retry, and then 10,000 of each, as before.
The budget is for the request: with 100,000 for each subtree, ten deletes would hold a million nodes in the heap. The guard is unchanged,
so the delete commits only if it discards exactly the facts at its base.

The cost is a read of up to 90,000 more nodes, with their heap. It was not timed; [an earlier measurement](../indexed-requests.md#the-json-delete)
has both limits.

Larger subtrees stay refused. To accept reverted positions in the history would cover every size, but was rejected without code. An own delete
of an ensured ancestor hides a node from the view. If others move the node's parent out before that delete and back after the next `ensure`, all its facts
are as at the base, and a second delete would end what the view did not show.

`LargeNodeTest.deleteOfLargeSubtreeCommitsAfterARevertedRename` fails without the change. `deleteOfPartlyObservedSubtreeCommitsAfterARevertedRename`,
with 111,000 nodes, was expected to fail.

A second model's testing deleted four subtrees of 30,000 to 80,000 nodes on real processes. Each was refused after a change, and committed once that was undone.
It also measured the cost, once, on a busy machine with a heap of 768 MB. One delete of 99,900 nodes took 1 to 2 s. 32 concurrent requests for eight such deletes took 44 s and got `OVERLOADED` 425 times;
0.2.0 took 2.2 s and rejected none. With 256 MB, 26 of them still got `OVERLOADED` after 60 s. No node exited.

## Displayed values (N17, N18, N20)

Clause (a) now accepts each fact that has the value which the server can derive for the view.

- **A name or a parent that others have changed back.** The counterexample above needs an own delete in the view, so only that excludes a parent.
  `deleteIsRefusedIfARevertedMoveHasKeptANodeFromAnOwnDelete` is that history. The history decides at every size, so the delete of 111,000 nodes commits.
- **A field that own work wrote too.** The server applies the chain's writes to the value at the base. That is far less than [rebuilding the view](../validation.md), because it gives up
  at a failed or unpredicted write. Such a field no longer counts as changed, so [no refusal names it](k20-displayed-cause.md) either.

These shapes are rare in random work. In conflict seeds 5100001 to 5103000, with 25,000 refusals, `deletesAndMergesFailedOnDisplayedData` fell only from 116 to 114, and
`conflictsWithDisplayedResult` from 101 to 100. No seed had a violation. Of the 74 such failures in seeds 6100001 to 6102000, 25 had a node that own work placed and the operation did not list,
23 an unpredicted write, 16 a failed predecessor, and 10 a lowered base or a node that was created above it.

**What remains.**

| Case | Why it stays |
|---|---|
| An own `max` or `min` of a text | The facts can hold a digest in place of the text at the base, and a digest has no order. `deleteCommitsIfAnotherWriteEqualsAnOwnMaximumOfTexts` is expected to fail |
| A node that own work placed, behind a failed or unpredicted operation | Clauses (b) and (c). The two attempts above apply: one loses data, and the other sends every fact |
| A field with over 200 versions above the base | Without a limit, the refusal of a delete would read the whole history of a busy counter |

**Cost.** A delete that finds a changed field which own work wrote reads up to 200 of its versions. Not measured.

**Test.** The two expected failures of `NeedlessRefusalScriptTest` and that of `LargeNodeTest` pass, and `deleteCommitsAfterARevertedRenameAndMove` is new.
