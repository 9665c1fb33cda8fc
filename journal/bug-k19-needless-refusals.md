# Deletes and merges are refused without a true conflict

K19, found by the deterministic simulation. It is fixed in part.

## How it shows

A rep queues a delete of `acme`. The office deletes its contact, changes its phone, and changes it back. The delete is refused, although it
would discard only what the rep saw.

## Cause

The hash proves only that the facts equal the view's, and the history only that they are unchanged. Here one fact breaks the first proof,
and another the second.

## Attempts

In seeds 1 to 4,000 of [the model](../experiments/validation-model):

| Rule | Needless failures on complete replicas | On partial replicas | Losses |
|---|---|---|---|
| The contract | 20 | 66 | 0 |
| `no_listing_clause`: no clause (c) | 22 | 42 | 5, the first in seed 2787 |
| `ending_by_subset`: the discarded facts are among the observed ones | 0 | 62 | 0 |

The first trades refusals for losses: a node that the view showed elsewhere ends. The second is safe, but each delete would have to send
every fact of its subtree in place of 16 bytes, and 62 of the 86 failures stay. It was not built. The limit of 10,000 observed nodes in
`/v1/transact` was not worked on.

## Fix

Clause (a) accepts a field that others have changed and changed back. The model's rule `reverted_fields` has no violation, but removes none of
its 86 failures. A field that own work also wrote stays refused: an own `add -10` and another's `add 10` restore a value that the view did not show.
Speed was not measured.

## Test

`NeedlessRefusalScriptTest.deleteCommitsIfItDiscardsOnlyDisplayedData`. Its `deleteCommitsIfAnotherWriteEqualsAnOwnMaximum` is expected to fail.
