# A damaged log of changes gave a wrong total

Found before the release by a model, testing the stored totals.

## Symptom

One changed bit in a Java store's table `query_changes` made a stored total miss a change.

## Cause

Triggers write that table, and its rows had no check.

## Fix

Each row has its IDs twice, and the log must have as many rows after the snapshot as SQLite's sequence has numbers. Otherwise the query is computed again.

A first fix required only consecutive numbers. A model's review found that a log without its last rows still gave the wrong total, as after a change of a page's count of cells.
The TypeScript SDK compares the last version of its file with the store's state at each open, and has a checksum for each list.

## Cost

The log takes twice the space.

## Test

`StoredTotalsTest.ignoresASnapshotWhoseLogOfChangesIsDamaged`.
