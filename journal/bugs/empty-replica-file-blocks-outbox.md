# An emptied replica file blocked the outbox

Script: `sdk/empty_replica_file_blocks_outbox`. Found by a model's testing of the sdk area.

## Symptom

Every open failed with "no such table: state", so the intact outbox was never uploaded.

## Cause

SQLite accepts an empty file, and only its corruption codes counted as damage.

## Fix

A replica file whose state row cannot be read, for any reason but a lack of space, is dropped and
downloaded again.

## Cost

None is expected. It was not measured.

## Test

`DamagedStoreTest.uploadsTheOutboxBesideAnEmptiedReplicaFile`.
