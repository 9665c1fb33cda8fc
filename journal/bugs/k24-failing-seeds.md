# Three seeds of a million failed

K24, found by the deterministic simulation.

## How it showed

All three replay at `6cee6fea`. Conflict seeds 90278476 and 90317387 report a lost value. Full seed 90137943 reports a wrong cause.

## Cause

In both conflict seeds, one transaction adds to an ensured node that a merge has ended, ensures it again, and sets the field.
By "Forwarding", the addition goes to the survivor, and the verdicts list that redirect. So the field was absent, as the `set` had
observed, and nothing was lost. The checker's `DisplayedTree` kept the sum on the ended node.

In the full seed, the search missed a concurrent addition. The contract allowed that, and the checker did not list this result of it.

## Fix

The contract now says that no view shows such an addition, and `DisplayedTree` skips it. With that change alone on `6cee6fea`, both
conflict seeds pass. For the third, the checker was not widened again: [K21](k21-shared-lock-cause.md) removes the allowance.
With its change of `Escrow` on `6cee6fea`, that seed passes too.

The first version skipped the addition in reconstructed views too. Conflict seed 616002470 then reported a loss where a `set` overwrote only
its author's addition, on a node that another device had ensured. So only the recorded view skips it.

## Cost

None in the product.

## Test

`ReopenedCounterScriptTest` and `ConcurrentSaleScriptTest`.
