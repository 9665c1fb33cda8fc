# One failed `stat` during a repair lost intact orders

Found by a model, with the sweep of system calls that is now the test.

## Symptom

A Java store with a damaged first page, or a damaged page of its outbox, recovers its rows by a scan of the file. If one `stat` or `fstat` failed during that scan,
the open succeeded, and a saved order never reached the server. 22 of the 803 injected faults of the two repairs showed it.

## Cause

The scan took its end from `File.length`, which returns 0 for any failure. A failure of the second call, for the size limit of a cell, skipped that row as damaged.
The repair then committed the tables without those rows. The earlier sweep failed the calls of `DeviceStore`, above this code, and swept no repair.

## Fix

The scan reads the size once, and a failure fails the open, which the next open repeats. Three other calls took a failure for absence:
the listing that tells a lost database from a new one, the deletion of an attachment, and the sync of the log after an erasure. Each now reports it.

## Cost

None. The scan makes fewer system calls.

## Test

`SystemCallSweepTest` fails each call of the C library on the store's files in turn, with ENOENT, EIO and ENOSPC, during an open, both repairs, a save and an upload.
It does not reach the three other calls with a harmful effect, which takes a second fault or an erasure.
