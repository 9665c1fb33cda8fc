# A summary of changes counted only operands

`core/summary_of_relative_writes_exhausts_heap`. Found by a model's testing of the core area.

## How it showed

After a `max` with a short operand on each of 560 texts of 1 MB, one sync ended two nodes.

## Cause

See [pruning-out-of-memory.md](pruning-out-of-memory.md).

## Fix

As there.

## Cost

Speed was not measured.

## Test

`TreeStoreTest.summaryCountsResultsOfRelativeWrites`.
