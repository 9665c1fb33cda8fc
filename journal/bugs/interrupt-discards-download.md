# An interrupt discarded a download

Script: `sdk/interrupt_discards_download`. Found by a model's testing of the sdk area.

## Symptom

An interrupt while a first download was applied threw `NO_SPACE`, and deleted the download.

## Cause

An interrupt closes a `FileChannel`, and the store used one for its directory and its reserve.

## Fix

The directory is synced with an `AsynchronousFileChannel`, and the reserve is a `RandomAccessFile`.
Neither is interruptible.

## Cost

None is expected. It was not measured.

## Test

`SqliteStoreTest.appliesAFirstDownloadOnAnInterruptedThread`.
