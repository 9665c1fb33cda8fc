# A damaged log of changes gave a wrong total

Found before the release by a model, testing the stored totals.

## Symptom

One changed bit in a Java store's table `query_changes` made a stored total miss a change.

## Cause

Triggers write that table, and its rows had no check.

## Fix

Each row has its IDs twice, and the numbers must be consecutive. Otherwise the query is computed again.

## Cost

The log takes twice the space.

## Test

`StoredTotalsTest.ignoresASnapshotWhoseLogOfChangesIsDamaged`.
