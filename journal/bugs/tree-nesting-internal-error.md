# A deep tree was an internal error

`review/tree_nesting_internal_error`. Found by a model's testing of the review area.

## How it showed

`/v1/tree` answered 500 for 500 levels.

## Cause

See [depth-limit-across-partitions.md](depth-limit-across-partitions.md).

## Fix

As there.

## Cost

A nested read of 451 to 498 levels, which succeeded, now needs `depth` or pages.

## Test

`LargeNodeTest.treeOfThousandsOfLevelsIsReadableAndDeletable`.
