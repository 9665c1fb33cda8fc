# An emptied outbox file opened as a new store

Script: `known/truncated_outbox_file`. Found by a model's testing of the known area.

## Symptom

A `device.sqlite` of 0 bytes opened without an error, and the saved order never reached the server.

## Cause

`user_version` 0 was taken for a new store.

## Fix

An empty marker file, or a replica file, proves an earlier database. The open that finds it lost creates
the tables, queues a [placeholder](k16-changed-byte.md) and throws `StoreException`. The next open
works, so the intact stores of other subjects stay reachable.

## Cost

None is expected. It was not measured.

## Test

`DamagedStoreTest.reportsAnEmptiedOutboxFileAndKeepsTheWorkOfOtherSubjects`.
