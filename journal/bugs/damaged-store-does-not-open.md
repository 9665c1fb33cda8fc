# Damaged metadata kept a store's intact orders from the server

Found by a model's review of the device stores.

## Symptom

A store did not open if the first page of `device.sqlite`, LevelDB's manifest or a table's index was damaged.
A TypeScript store could also lose its subscriptions.

## Cause

The earlier repairs found records through that metadata. The state and the identity can be in one damaged table.

## Fix

Java writes an empty first page, scans the other pages for rows, and recreates the tables in one transaction.
A truncated file now gets this repair too. TypeScript finds a table's blocks by their checksums, appends an index,
and writes a manifest with all tables in level 0. It keeps a copy of the identity in a file outside LevelDB.

LevelDB's own repair was rejected by reading: it drops a log that it cannot convert, as on a full disk.

Damage that raised only SQLite's `user_version` looked like a newer format. `application_id` now holds a copy of the
version, and a newer format must raise both. If the newest orders are lost together with the state, their count is unknown, and they get one report.

A model's test of the fix found that a changed byte could turn on auto-vacuum, which failed later writes
(`java_header_byte_blocks_store`). That now counts as a damaged first page.

## Cost

The dependency `snappyjs`, for the compressed tables of formats 1 and 2. A file write when the identity changes.
`DirectoryStorage.read` uses an iterator. A repaired SQLite file keeps its former pages. No time was measured.

## Test

`DamagedStoreTest`, `StoreUpgradeTest.opensAndExtendsTheStoreOfRelease020` and `damaged-store.test.ts`.
Without the fix, 6 Java cases and 9 TypeScript cases fail.
