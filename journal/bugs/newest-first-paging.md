# Paging with `newest_first` repeated the first page

Script: `clients/newest_first_paging`. Found by a model's testing of the clients area.

## Symptom

Java's `findTransactions` returned the newest 10 of 25 records, nine of them twice.

## Cause

It always continued with `after_timestamp`.

## Fix

With `newest_first` it continues with `before_timestamp`. The TypeScript SDK has no such order.

## Cost

None is expected. It was not measured.

## Test

`TransactionPagingTest`.
