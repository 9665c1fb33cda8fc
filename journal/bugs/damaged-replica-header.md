# A flipped bit in a replica's first page failed every sync

Found by a model's review of the device stores. It damaged stores at random.

## Symptom

A changed version byte made the Java replica read-only, and a changed column name made it unreadable. Every sync
then failed.

## Cause

SQLite reports both as generic errors, and only its errors for corruption led to a new download.

## Fix

Any failure of a replica other than a lack of space counts as damage, as it already did when the file was opened.

## Cost

A failure with another cause costs a download of the whole scope.

## Test

`DamagedStoreTest.replacesAReplicaWithADamagedFirstPage`.
