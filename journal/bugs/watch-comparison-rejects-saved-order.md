# A live query's cyclic result failed a durable save

Script: `stores/watch_comparison_rejects_saved_order`. Found by a model's testing of the stores area.

## Symptom

`transact` rejected with a `RangeError`, although the order was durable and committed later.

## Cause

The deep comparison of results recursed without end, outside the query's error handling.

## Fix

`ResultSnapshot` flattens a result, with references for cycles. It is made inside the query's error
handling.

## Cost

A live query keeps a flat copy of its result. It was not measured.

## Test

"a live query can return a result with a cycle" in `listeners.test.ts`.
