# A resolve missed a failure with an earlier timestamp

K48, found by the deterministic simulation.

## How it showed

A `resolve` was `invalid` with `NOT_FOUND`, although its target had failed before it in timestamp order.

## Cause

The `resolve` locked its target's resolution and read that it had no verdict. The target failed without that lock. The contract and the checker had
been changed to accept the result.

## Fix

A failing transaction locks its own resolution. The exception is gone from the contract and the checker.

The stricter checker then found a second cause: a clone uploaded a transaction and its retry in one chunk, and the `resolve` read only stored verdicts.
It now also sees the failures of its own chunk.

## Cost

A chunk with a failure can need one more round, on its home shard. Speed was not measured.

## Test

`ResolveOrderScriptTest`.
