# A broken bound named an older write

K21, found by the deterministic simulation.

## How it showed

While two uploads added to one counter, a refusal named an older addition or a merge, or the verdict was `invalid`.

## Cause

`Escrow.canShare` let a holder whose guards always fail share the lock with holders that write. Its outcome was certain, but it
could not read their additions, although they could get lower timestamps.

## Fix

Holders share only if all guards pass or all fail. In the second case nobody writes, so each search is exact. The contract and the
checker have lost their allowance.

The first plan was to upgrade to an exclusive lock after a failure, and read the field again. It was not built: all refusals on a
sold-out product would have queued behind each other, after a deadlock of their upgrades.

## Cost

An order that the remaining stock cannot cover now waits for one that it can, and the reverse. Ample and sold-out stock are shared as
before. Speed was not measured.

## Test

`ConcurrentSaleScriptTest` and `EscrowTest`. Five tests of the checker that accepted a missed addition now reject it.
